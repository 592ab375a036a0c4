package catalogue_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/catalogue"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// buildUpdate starts a set of itemCount items, of which the first is the action "close tie" with members.
func buildUpdate(base uint32, itemCount int, members ...fleet.StationID) *feed.EquipmentUpdate {
	items := []feed.Item{{ItemKey: feed.ItemKey{Kind: feed.ItemAction, Name: "close tie"}, Members: members}}
	for len(items) < itemCount {
		items = append(items, feed.Item{ItemKey: feed.ItemKey{Name: fmt.Sprint("Q", len(items))}})
	}
	return &feed.EquipmentUpdate{Process: 1, Base: base, To: base, IsLast: true, Items: items}
}

func TestFullCatalogueRefusesAStationAndFillsInNoGroup(t *testing.T) {
	const itemLimit = 3000
	stations := newFleet(t)
	findGroup := func(c *catalogue.Catalogue) string {
		return fmt.Sprint(catalogue.FindGroup("close tie", c.ListActions(stations, client.CatalogueRequest{Action: "close tie", Limit: 10})))
	}
	for _, isLast := range []bool{true, false} {
		c := catalogue.NewWithLimit(itemLimit)
		// A restarted station sends everything again, which needs no further room.
		for base := range uint32(2) {
			c.ApplyUpdate(1, buildUpdate(base+1, 1500, 1, 2))
			c.ApplyUpdate(2, buildUpdate(base+1, 1500, 1, 2))
			require.Equal(t, "[a b] <nil>", findGroup(c))
		}
		refused := buildUpdate(1, 10, 3, 4)
		refused.IsLast = isLast
		require.False(t, c.ApplyUpdate(3, refused), "request to send again")
		require.False(t, c.ApplyUpdate(3, &feed.EquipmentUpdate{Process: 1, Base: 1, From: 1, To: 2, IsLast: true, Items: refused.Items[1:2]}), "request to send again")
		require.Contains(t, findGroup(c), "lacks the equipment of c")
		faults, _ := c.DescribeFaults(3)
		require.Contains(t, faults, "catalogue is full")
		_, isFound := c.GetReport(stations, 3)
		require.False(t, isFound, "report of the refused station")
		require.Len(t, c.ListActions(stations, client.CatalogueRequest{Limit: 10}).Actions, 1)

		stored, restarted := map[fleet.StationID][]feed.Item{}, catalogue.NewWithLimit(itemLimit)
		require.NoError(t, c.SaveActions(func(changed map[fleet.StationID][]feed.Item) error { maps.Copy(stored, changed); return nil }))
		for station, actions := range stored {
			restarted.RestoreActions(station, actions)
		}
		require.Contains(t, findGroup(restarted), "lacks the equipment of c", "after a restart")

		c.ApplyUpdate(1, buildUpdate(3, 1, 1, 2))
		c.ApplyUpdate(2, buildUpdate(3, 1, 1, 2))
		require.True(t, c.ApplyUpdate(3, nil), "request to send again, once there is room")
		c.ApplyUpdate(3, buildUpdate(1, 10, 3, 4))
		require.Contains(t, findGroup(c), "several groups: (a,b), (c,d)")
		faults, _ = c.DescribeFaults(3)
		require.Empty(t, faults)
	}
}

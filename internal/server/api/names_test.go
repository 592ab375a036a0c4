package api

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// namesBackend is a Backend with only a fleet, and a NameHistory with one past name for each station.
type namesBackend struct {
	Backend
	NameHistory
	stations  *fleet.Fleet
	pastNames []string
}

func (b namesBackend) GetFleet() *fleet.Fleet { return b.stations }

func (b namesBackend) GetStationNames(decision.ID) func(fleet.StationID) string {
	return func(id fleet.StationID) string { return b.pastNames[id-1] }
}

func TestMembersThatWouldShareAPastNameHaveTheirCurrentNames(t *testing.T) {
	t.Parallel()
	var rows []fleet.Station
	for id := fleet.StationID(1); id <= 2; id++ {
		rows = append(rows, fleet.Station{
			ID: id, Name: fmt.Sprint("n", id), Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(id)),
			PublicKey: fleet.PrivateKey{1: byte(id)}.DerivePublicKey(), Link: fleet.Link{Rate: fleet.Mbit},
		})
	}
	stations, err := fleet.New(rows)
	require.NoError(t, err)
	spec := decision.Spec{Members: []fleet.StationID{1, 2, 3}}
	for _, test := range []struct{ past, expected []string }{
		{[]string{"n2", "n1", "removed"}, []string{"n2", "n1", "removed"}},
		{[]string{"n2", "n2", "removed"}, []string{"n1", "n2", "removed"}},
	} {
		backend := namesBackend{stations: stations, pastNames: test.past}
		c := &viewConverter{backend: backend, history: backend}
		require.Equal(t, test.expected, c.getGroupNames(&spec).formatStations(spec.Members), "names")
	}
}

package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const testTowerSize = 10

var wiredLink = fleet.Link{Rate: 1_000_000_000, Delay: 5 * time.Millisecond}

// makeWiredFleet puts towerCount towers on a line, and appends relayCount wired relays.
func makeWiredFleet(t *testing.T, towerCount, relayCount int, memberLink, relayLink fleet.Link) *fleet.Fleet {
	return makeFleet(t, towerCount*testTowerSize+relayCount, func(index int, s *fleet.Station) {
		s.Link, s.Tower.Name = memberLink, fmt.Sprint("t", index/testTowerSize)
		if index >= towerCount*testTowerSize {
			s.RelayOnly, s.Link, s.Tower = true, relayLink, fleet.Tower{}
		}
	})
}

func TestNeighboringTowersShareAWiredRelayAndTheOthersBackItUp(t *testing.T) {
	const towerCount, relayCount = 24, 4
	f := makeWiredFleet(t, towerCount, relayCount, fastLink, wiredLink)
	p, relays, pairCounts := Get(f), listWiredRelays(f), map[[2]fleet.StationID]int{}
	for tower := range towerCount {
		cell := p.FindAreaCell(fleet.StationID(tower*testTowerSize + 3))
		require.Len(t, cell.Members, testTowerSize)
		require.Equal(t, relays[tower*relayCount/towerCount], cell.Relay.ID.GetProcess(), "the wired relay of tower %d", tower)
		require.Same(t, cell, p.FindServedCell(cell.Relay.ID))
		require.Same(t, cell, p.FindAreaCell(cell.SecondaryRelay.ID))
		require.Nil(t, p.FindServedCell(cell.SecondaryRelay.ID))
		for _, node := range []*fleet.Station{cell.Relay, cell.SecondaryRelay} {
			require.Contains(t, p.ListCellRelays(node.ID.GetProcess()), node)
			require.Equal(t, cell.Capacity, p.GetCapacity(node))
		}
		pairCounts[[2]fleet.StationID{cell.Relay.ID.GetProcess(), cell.SecondaryRelay.ID.GetProcess()}]++
	}
	require.Len(t, pairCounts, relayCount*(relayCount-1))
	for pair, count := range pairCounts {
		require.NotEqual(t, pair[0], pair[1])
		require.Equal(t, towerCount/len(pairCounts), count, "the towers of the pair %v", pair)
	}
}

func TestTowerFallsToItsSecondaryAndThenToItsFieldRelay(t *testing.T) {
	f := makeWiredFleet(t, 6, 3, fastLink, wiredLink)
	const member, remoteMember = 3, 25
	cell := Get(f).FindAreaCell(member)
	primary, secondary := cell.Relay.ID.GetProcess(), cell.SecondaryRelay.ID.GetProcess()

	p := Get(f).WithLostRelays([]fleet.StationID{primary})
	require.Equal(t, []*fleet.Station{cell.SecondaryRelay, cell.Relay}, []*fleet.Station{p.FindAreaCell(member).Relay, p.FindAreaCell(member).SecondaryRelay})
	require.Nil(t, p.FindServedCell(cell.Relay.ID))

	p = p.WithLostRelays([]fleet.StationID{secondary, primary})
	require.Same(t, p.FindFieldCell(member), p.FindAreaCell(member))
	require.False(t, p.FindAreaCell(member).IsWired())
	require.Nil(t, p.FindServedCell(cell.Relay.ID))
	require.True(t, p.FindAreaCell(remoteMember).IsWired(), "a tower that the third wired relay backs up")
}

func TestChoiceBetweenWiredAndFieldRelays(t *testing.T) {
	fibre := fleet.Link{Rate: 100_000_000, Delay: time.Millisecond}
	meteredFibre := fibre
	meteredFibre.Metered = true
	for _, test := range []struct {
		name                   string
		towerCount, relayCount int
		memberLink, relayLink  fleet.Link
		expectedNodeCount      int
	}{
		{"two relays", 4, 2, fastLink, wiredLink, 2},
		{"one relay", 4, 1, fastLink, wiredLink, 1},
		{"more relays than towers", 1, 5, fastLink, wiredLink, 2},
		{"equal delays", 4, 2, wiredLink, wiredLink, 2},
		{"faster field links", 4, 2, fibre, wiredLink, 0},
		{"faster metered field links", 4, 2, meteredFibre, wiredLink, 2},
		{"a wired link that is too narrow for its towers", 40, 2, fastLink, fleet.Link{Rate: 2_000_000, Delay: time.Millisecond}, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			p := Get(makeWiredFleet(t, test.towerCount, test.relayCount, test.memberLink, test.relayLink))
			require.Len(t, p.ListWiredCells(1), test.expectedNodeCount)
			require.Equal(t, test.expectedNodeCount > 0, p.FindAreaCell(1).IsWired())
			require.Equal(t, test.expectedNodeCount == 2, p.FindAreaCell(1).IsWired() && p.FindAreaCell(1).SecondaryRelay != nil)
		})
	}
}

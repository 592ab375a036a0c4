package placement

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

var (
	slowLink = fleet.Link{Rate: 256_000, Delay: 60 * time.Millisecond}
	fastLink = fleet.Link{Rate: 2_000_000, Delay: 20 * time.Millisecond}
)

// makeFleet puts count stations with slow links on a line and on one tower, and lets edit change each.
func makeFleet(t testing.TB, count int, edit func(index int, station *fleet.Station)) *fleet.Fleet {
	stations := make([]fleet.Station, count)
	for index := range stations {
		stations[index] = fleet.Station{
			ID: fleet.StationID(index + 1), Name: fmt.Sprint("s", index), Link: slowLink, Tower: fleet.Tower{Name: "t", Rate: 100_000_000},
			PublicKey: fleet.PrivateKey{1: byte(index), 2: byte(index >> 8)}.DerivePublicKey(),
			Address:   netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1)),
			Location:  fleet.Location{X: float64(index)}, HasLocation: true,
		}
		edit(index, &stations[index])
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	return f
}

func listRelays(p *Placement) (relays []*fleet.Station) {
	for _, s := range p.sites {
		for _, cell := range p.listCells(s) {
			relays = append(relays, cell.Relay)
		}
	}
	return relays
}

func listWiredRelays(f *fleet.Fleet) (ids []fleet.StationID) {
	for _, station := range f.Stations() {
		if station.RelayOnly {
			ids = append(ids, station.ID)
		}
	}
	return ids
}

func TestEveryMemberHasOneFieldCellOnItsOwnTower(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		towerCount, meteredShare := 1+random.IntN(6), random.Float64()
		f := makeFleet(t, 2+random.IntN(300), func(index int, s *fleet.Station) {
			s.Location, s.Tower = fleet.Location{X: random.Float64(), Y: random.Float64()}, fleet.Tower{}
			s.Link.Class, s.Link.Metered = fmt.Sprint("class", index%20), random.Float64() < meteredShare
			switch tower := random.IntN(towerCount); {
			case index%50 == 10:
				s.IsCentre, s.Link = true, fastLink
			case index%50 == 20:
				s.RelayOnly, s.Link = true, fastLink
			case tower > 0:
				s.Tower = fleet.Tower{Name: fmt.Sprint("t", tower), Rate: fleet.BitRate(tower) * 1_000_000}
			}
		})
		p, towerShares, relayCount := Get(f).WithLostRelays(listWiredRelays(f)), map[fleet.Tower]float64{}, 0
		for index := range f.Stations() {
			s := &f.Stations()[index]
			cell, served := p.FindAreaCell(s.ID), p.FindServedCell(s.ID)
			switch {
			case p.GetClass(s) >= p.CountClasses() || p.CountClasses() > wire.MaxClasses:
				t.Fatalf("seed %d: class %d of %d", seed, p.GetClass(s), p.CountClasses())
			case !s.CanBeMember():
				if cell != nil || served != nil {
					t.Fatalf("seed %d: %+v has the cells %v and %v", seed, s, cell, served)
				}
			case !slices.Contains(cell.Members, s) || cell.Relay.Tower != s.Tower || p.FindAreaCell(cell.Relay.ID) != cell || len(cell.Members) > 3*maxCellSize/2:
				t.Fatalf("seed %d: %+v has the area cell %+v", seed, s, cell)
			case served != nil:
				towerShares[s.Tower] += served.Capacity.TowerShare
				relayCount++
			}
		}
		require.Equal(t, relayCount, p.CountAreaRelays(), "the number of area relays")
		delete(towerShares, fleet.Tower{})
		for tower, share := range towerShares {
			require.InDelta(t, scheduler.GetUsableRate(tower.Rate), share, 1e-3, "the sum of a tower's shares")
		}
	}
}

func TestCellsAreCompactAndTheBestLinkRelays(t *testing.T) {
	p := Get(makeFleet(t, 4*minCellSize, func(index int, s *fleet.Station) {
		// The order of IDs is unrelated to the locations.
		s.Location = fleet.Location{Y: float64(index%4*1000 + index)}
		if index/4 == 5 {
			s.Link = fastLink
		}
	}))
	require.Equal(t, 4, p.CountAreaRelays(), "the number of area relays")
	for _, relay := range listRelays(p) {
		require.Equal(t, fastLink.Rate, relay.Link.Rate, "a relay's link rate")
		for _, member := range p.FindServedCell(relay.ID).Members {
			require.InDelta(t, relay.Location.Y, member.Location.Y, 100, "a member's location")
		}
	}
}

func TestMeteredStationRelaysOnlyIfNoOtherWillDo(t *testing.T) {
	const stationCount = 3 * maxCellSize
	// The unmetered stations are the slower ones, and are all at one end of the line.
	for _, unmeteredCount := range []int{0, 1, 3, 4, 20} {
		p := Get(makeFleet(t, stationCount, func(index int, s *fleet.Station) {
			if index >= unmeteredCount {
				s.Link = fastLink
				s.Link.Metered = true
			}
		}))
		expected := max(stationCount/maxCellSize-unmeteredCount, 0)
		if unmeteredCount == 0 {
			expected = p.CountAreaRelays()
		}
		require.Equal(t, expected, len(listRelays(p))-countUnmetered(listRelays(p)), fmt.Sprintf("the number of metered relays beside %d unmetered stations", unmeteredCount))
	}
}

func TestNearestListsSkipTheStationItselfAndCentres(t *testing.T) {
	f := makeFleet(t, 3*minCellSize+2, func(index int, s *fleet.Station) {
		if s.IsCentre, s.RelayOnly = index == 1, index == 2; !s.CanBeMember() {
			s.Tower = fleet.Tower{}
		}
	})
	p, first := Get(f).WithLostRelays(listWiredRelays(f)), f.FindByID(1)
	require.Equal(t, []fleet.StationID{4, 5, 6}, p.ListNeighbors(first, 3), "the neighbours")
	require.Zero(t, len(p.ListNeighbors(first, 0)), "the number of no neighbours")
	require.Equal(t, listRelays(p)[1:], p.ListNearestRelays(first, 5), "the nearest relays")
	require.Equal(t, listRelays(p)[2:], p.ListNearestRelays(f.FindByID(3*minCellSize), 1), "the nearest relay")
}

func TestFleetOfOnlyACentreHasNoCells(t *testing.T) {
	p := Get(makeFleet(t, 1, func(_ int, s *fleet.Station) { s.IsCentre, s.Tower = true, fleet.Tower{} }))
	require.Equal(t, []int{0, 1}, []int{p.CountAreaRelays(), p.CountClasses()}, "the numbers of relays and classes")
}

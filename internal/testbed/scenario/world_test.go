package scenario

import (
	"cmp"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func getDistance(a, b fleet.Location) float64 { return math.Hypot(a.X-b.X, a.Y-b.Y) }

// sortByDistance is the brute-force reference for grid.findNearest.
func sortByDistance(w *World, center int) []int {
	order := make([]int, w.Scenario.Fleet.Stations)
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int {
		origin := w.Stations[center].Location
		return cmp.Compare(getDistance(origin, w.Stations[a].Location), getDistance(origin, w.Stations[b].Location))
	})
	return order
}

func TestExpansionDependsOnlyOnSeed(t *testing.T) {
	const text = "faults: [{kind: kill, every: 7s}]"
	first := mustParse(t, text).Expand()
	if !reflect.DeepEqual(first, mustParse(t, text).Expand()) {
		t.Error("one seed gave two worlds")
	}
	if other := mustParse(t, text, "seed=2").Expand(); reflect.DeepEqual(first.Decisions, other.Decisions) || first.Stations[0] == other.Stations[0] {
		t.Error("two seeds gave one world")
	}
	if !reflect.DeepEqual(first.Decisions, mustParse(t, "{}").Expand().Decisions) {
		t.Error("a fault changed the decisions")
	}
}

func TestFleetHasEqualCompactTowers(t *testing.T) {
	w := mustParse(t, "duration: 0s\nfleet: {stations: 2003, towers: 50, wired_relays: 2}").Expand()
	for _, tower := range w.Towers {
		require.InDelta(t, 40.5, float64(len(tower.Stations)), 0.5, tower.Name+" station count")
		for _, index := range tower.Stations {
			require.InDelta(t, 0, getDistance(w.Stations[index].Location, tower.Center), 0.2, "distance to "+tower.Name)
		}
	}
	declared, err := w.BuildFleet(func(station int) netip.AddrPort {
		return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1000+station))
	})
	if err != nil {
		t.Fatal(err)
	}
	radioCount := 0
	for _, station := range declared.Stations() {
		if station.Link == (fleet.Link{Class: "radio", Rate: 256_000, Delay: 45 * time.Millisecond}) {
			radioCount++
		}
	}
	require.InDelta(t, 0.3, float64(radioCount)/2003, 0.03, "radio share")
	if relay := declared.FindByName("w01"); relay == nil || !relay.RelayOnly || relay.Tower != (fleet.Tower{}) {
		t.Errorf("wired relay is %+v", relay)
	}
}

func TestDecisionsFollowLoad(t *testing.T) {
	w := mustParse(t, "duration: 20s\nfleet: {wired_relays: 1}\n"+
		"load: {rate: [{at: 5s, rate: 100}, {at: 10s, rate: 300}], no_vote: 0.2, missing_vote: 0.1}").Expand()
	var earlyCount, noCount, silentCount, memberCount float64
	for index := range w.Decisions {
		d := &w.Decisions[index]
		pool := sortByDistance(w, d.Initiator)[:2*len(d.Members)+1]
		votes := map[protocol.Vote]float64{}
		for _, member := range d.Members {
			vote, delay := w.GetVote(d, member)
			votes[vote]++
			if !slices.Contains(pool, member) || delay < 0 || delay > d.MaxVoteDelay {
				t.Fatalf("decision %+v: member %d is outside the pool %v, or its delay %v is out of range", d, member, pool, delay)
			}
		}
		if len(slices.Compact(slices.Clone(d.Members))) != len(d.Members) || !slices.Contains(d.Members, d.Initiator) ||
			d.At < 5*time.Second || d.At >= 20*time.Second || w.FindDecision(w.BuildRequest(d).Action) != d {
			t.Fatalf("invalid decision %+v", d)
		}
		if d.At < 10*time.Second {
			earlyCount++
		}
		noCount, silentCount, memberCount = noCount+votes[protocol.VoteNo], silentCount+votes[protocol.VoteNone], memberCount+float64(len(d.Members))
	}
	total := float64(len(w.Decisions))
	require.InDelta(t, 500, earlyCount, 80, "decisions of the first step")
	require.InDelta(t, 3500, total, 200, "decisions")
	require.InDelta(t, 0.2, noCount/total, 0.03, "NO share")
	require.InDelta(t, 0.1, silentCount/total, 0.02, "silent share")
	require.InDelta(t, 22.5, memberCount/total, 0.7, "mean group size")
}

func TestHotspotAndZipfSkewInitiators(t *testing.T) {
	getTopShare := func(load string, topCount int) float64 {
		w := mustParse(t, "load: "+load, "load.rate=200", "load.spread=0").Expand()
		counts := make([]float64, len(w.Stations))
		for _, d := range w.Decisions {
			counts[d.Initiator]++
		}
		slices.Sort(counts)
		var sum float64
		for _, count := range counts[len(counts)-topCount:] {
			sum += count
		}
		return sum / float64(len(w.Decisions))
	}
	require.InDelta(t, 0.5, getTopShare("{hotspot: {area: 0.1, share: 0.5}}", 20), 0.02, "hotspot share")
	const harmonic200 = 5.878
	require.InDelta(t, 1/harmonic200, getTopShare("{zipf: 1}", 1), 0.015, "share of the first rank")
}

func TestFaultTargets(t *testing.T) {
	w := mustParse(t, `duration: 10s
load: {deadline: 5s, hotspot: {area: 0.005, share: 1}, spread: 0}
faults:
  - {kind: pause, at: 0s, count: 1, select: busiest}
  - {kind: station_outage, at: 1s, count: 10, select: adjacent}
  - {kind: partition, at: 2s, share: 0.25}
  - {kind: link_cut, at: 3s, share: 0.1, one_way: true}
  - {kind: kill, at: 4s, every: 5s}`).Expand()
	if len(w.Faults) != 7 || w.Faults[6].At != 14*time.Second || slices.Equal(w.Faults[5].Stations, w.Faults[6].Stations) {
		t.Fatalf("expected kills at 4s, 9s and 14s with new targets; faults are %+v", w.Faults)
	}
	if busiest := w.Faults[0].Stations; !slices.Equal(busiest, []int{w.Decisions[0].Initiator}) {
		t.Errorf("busiest is %v, expected the only initiator, %d", busiest, w.Decisions[0].Initiator)
	}
	for index, size := range map[int]int{1: 10, 2: 50} {
		area := w.Faults[index].Stations
		if !slices.ContainsFunc(area, func(center int) bool {
			return slices.Equal(area, slices.Sorted(slices.Values(sortByDistance(w, center)[:size])))
		}) {
			t.Errorf("%s targets %v are not the %d stations nearest to one of them", w.Faults[index].Kind, area, size)
		}
	}
	var cutCount float64
	for a := range 200 {
		for b := range a {
			forward, backward := w.Faults[3].CutsPair(a, b), w.Faults[3].CutsPair(b, a)
			if forward && backward {
				t.Fatalf("one-way cut of %d and %d goes both ways", a, b)
			} else if forward || backward {
				cutCount++
			}
		}
	}
	require.InDelta(t, 0.1, cutCount/(200*199/2), 0.01, "cut share")
}

func BenchmarkExpand20000Stations(b *testing.B) {
	parsed := mustParse(b, "fleet: {stations: 20000, towers: 500}\nload: {rate: 3000}")
	for b.Loop() {
		parsed.Expand()
	}
}

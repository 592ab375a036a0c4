package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Fault is one occurrence of a FaultSpec, with its targets resolved. At is this occurrence's start.
type Fault struct {
	FaultSpec
	// Towers is set if Kind.TargetsTowers.
	Towers []int
	// Stations holds the targets of a station fault, or the compact area of a partition. With OneWay,
	// a partition drops only what that area sends. A link cut with two Stations cuts that pair alone;
	// with OneWay, from the first to the second.
	Stations []int
	// PairSeed selects the pairs of a link cut; see CutsPair.
	PairSeed uint64
}

// GetEnd returns the time at which the fault ends.
func (f *Fault) GetEnd() time.Duration { return f.At + f.For }

// GetSnapshotTime returns when the copy for DiskStale is taken, from the start of the load.
func (f *Fault) GetSnapshotTime() time.Duration { return f.At / 2 }

// CutsPair reports whether a link cut drops datagrams from one station index to another.
func (f *Fault) CutsPair(from, to int) bool {
	if len(f.Stations) == 2 {
		pair := [2]int(f.Stations)
		return pair == [2]int{from, to} || !f.OneWay && pair == [2]int{to, from}
	}
	hash := Hash(f.PairSeed, uint64(min(from, to))<<32|uint64(max(from, to)))
	return ToFraction(hash) < f.Share && (!f.OneWay || (hash&1 == 0) == (from < to))
}

// countOccurrences returns how often a fault starts. It repeats for as long as decisions with a
// stated deadline can be live, so that the last decisions meet the same faults as the first.
func (s *Scenario) countOccurrences(spec FaultSpec) int64 {
	end := s.Duration
	for _, load := range s.Loads {
		end = max(end, s.Duration+load.Deadline)
	}
	if spec.Every == 0 || spec.At >= end {
		return 1
	}
	return 1 + int64((end-spec.At-1)/spec.Every)
}

// population is the set of stations or of towers that a fault selects from.
type population struct {
	grid *grid
	// byMemberships lists indexes, busiest first.
	byMemberships []int
}

func newPopulation(g *grid, memberships []int) population {
	order := make([]int, len(memberships))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return memberships[b] - memberships[a] })
	return population{g, order}
}

func (p population) selectTargets(selection Selection, count int, random *rand.Rand) []int {
	var targets []int
	switch selection {
	case SelectBusiest:
		targets = slices.Clone(p.byMemberships[:count])
	case SelectRandom:
		targets = sampleIndexes(random, count, len(p.byMemberships))
	case SelectAdjacent:
		targets = p.grid.findNearest(p.grid.points[random.IntN(len(p.grid.points))], count)
	}
	slices.Sort(targets)
	return targets
}

func (w *World) generateFaults(stationGrid *grid) {
	stationMemberships, towerMemberships := make([]int, len(stationGrid.points)), make([]int, len(w.Towers))
	for index := range w.Decisions {
		for _, member := range w.Decisions[index].Members {
			stationMemberships[member]++
			towerMemberships[w.Stations[member].Tower]++
		}
	}
	centers := make([]fleet.Location, len(w.Towers))
	for index, tower := range w.Towers {
		centers[index] = tower.Center
	}
	stations, towers := newPopulation(stationGrid, stationMemberships), newPopulation(newGrid(centers), towerMemberships)

	for specIndex, spec := range w.Scenario.Faults {
		random := newRandom(w.Scenario.Seed, "fault", specIndex)
		for occurrence := range w.Scenario.countOccurrences(spec) {
			fault := Fault{FaultSpec: spec}
			fault.At += time.Duration(occurrence) * spec.Every
			switch {
			case spec.Kind == FaultLoss:
			case spec.Kind == FaultLinkCut:
				fault.PairSeed = random.Uint64()
			case spec.Kind == FaultPartition:
				fault.Stations = stations.selectTargets(SelectAdjacent, scaleCount(len(stationMemberships), spec.Share), random)
			case spec.Select == SelectCentres:
				for rank := range spec.Count {
					fault.Stations = append(fault.Stations, len(w.Stations)-w.Scenario.Fleet.Centres+rank)
				}
			case spec.Select == SelectWiredRelays:
				for _, rank := range slices.Sorted(slices.Values(random.Perm(w.Scenario.Fleet.WiredRelays)[:spec.Count])) {
					fault.Stations = append(fault.Stations, w.Scenario.Fleet.Stations+rank)
				}
			case spec.Kind.TargetsTowers():
				fault.Towers = towers.selectTargets(spec.Select, spec.Count, random)
			default:
				fault.Stations = stations.selectTargets(spec.Select, spec.Count, random)
			}
			w.Faults = append(w.Faults, fault)
		}
	}
	slices.SortStableFunc(w.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
}

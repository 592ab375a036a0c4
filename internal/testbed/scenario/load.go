package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// maxCachedNeighbors bounds the memory of the per-station cache of nearest stations.
const maxCachedNeighbors = 256

// Decision is the script of one decision.
type Decision struct {
	// Index is the position in World.Decisions.
	Index int
	// At is the submission time, from the start of the load.
	At        time.Duration
	Initiator int
	// Members is in increasing order and includes Initiator.
	Members []int
	// NoVoter and SilentVoter are distinct members, or NoStation.
	NoVoter     int
	SilentVoter int
	// MaxVoteDelay bounds the delay that World.GetVote returns.
	MaxVoteDelay time.Duration
	// CancelProbability is the probability that World.GetCancelTime selects a member.
	CancelProbability float64
	Terms
}

// IsAllYes reports whether every member's controller votes YES.
func (d *Decision) IsAllYes() bool { return d.NoVoter == NoStation && d.SilentVoter == NoStation }

// AddDecision appends an all-YES decision with no vote delay, for a world that a test builds.
// members includes initiator. The result is valid until the next call.
func (w *World) AddDecision(at time.Duration, initiator int, members []int, terms Terms) *Decision {
	w.Decisions = append(w.Decisions, Decision{
		Index: len(w.Decisions), At: at, Initiator: initiator, Members: slices.Sorted(slices.Values(members)),
		NoVoter: NoStation, SilentVoter: NoStation, Terms: terms,
	})
	return &w.Decisions[len(w.Decisions)-1]
}

func (l *Load) getStepEnd(index int, duration time.Duration) time.Duration {
	if index+1 < len(l.Steps) {
		return min(l.Steps[index+1].At, duration)
	}
	return duration
}

func (w *World) generateDecisions(stations *grid) {
	for loadIndex := range w.Scenario.Loads {
		load := &w.Scenario.Loads[loadIndex]
		generator := newLoadGenerator(load, stations, newRandom(w.Scenario.Seed, "load", loadIndex))
		for stepIndex, step := range load.Steps {
			if step.Rate == 0 {
				continue
			}
			end := load.getStepEnd(stepIndex, w.Scenario.Duration).Seconds()
			for seconds := step.At.Seconds(); ; {
				if seconds += generator.random.ExpFloat64() / step.Rate; seconds >= end {
					break
				}
				w.Decisions = append(w.Decisions, generator.drawDecision(time.Duration(seconds*1e6)*time.Microsecond))
			}
		}
	}
	slices.SortStableFunc(w.Decisions, func(a, b Decision) int { return cmp.Compare(a.At, b.At) })
	for index := range w.Decisions {
		w.Decisions[index].Index = index
	}
}

type loadGenerator struct {
	load            *Load
	stations        *grid
	random          *rand.Rand
	inside, outside zipfPool
	neighbors       [][]int
}

func newLoadGenerator(load *Load, stations *grid, random *rand.Rand) *loadGenerator {
	stationCount := len(stations.points)
	g := &loadGenerator{load: load, stations: stations, random: random, neighbors: make([][]int, stationCount)}
	byDistance := stations.findNearest(drawLocation(random), stationCount)
	var hotspotSize int
	if load.HotspotShare > 0 {
		hotspotSize = max(1, scaleCount(stationCount, load.HotspotArea))
	}
	g.inside = newZipfPool(byDistance[:hotspotSize], load.Zipf, random)
	g.outside = newZipfPool(byDistance[hotspotSize:], load.Zipf, random)
	return g
}

func drawLocation(random *rand.Rand) fleet.Location {
	return fleet.Location{X: random.Float64(), Y: random.Float64()}
}

func scaleCount(count int, factor float64) int { return int(math.Round(float64(count) * factor)) }

func (g *loadGenerator) drawDecision(at time.Duration) Decision {
	load, random := g.load, g.random
	d := Decision{At: at, NoVoter: NoStation, SilentVoter: NoStation, MaxVoteDelay: load.VoteDelay, CancelProbability: load.Cancel, Terms: load.Terms}
	if random.Float64() < load.HotspotShare || len(g.outside.stations) == 0 {
		d.Initiator = g.inside.drawStation(random)
	} else {
		d.Initiator = g.outside.drawStation(random)
	}
	size := load.MinGroupSize + random.IntN(load.MaxGroupSize-load.MinGroupSize+1)
	d.Members = g.drawMembers(d.Initiator, size)
	noIndex := random.IntN(size)
	silentIndex := (noIndex + 1 + random.IntN(size-1)) % size
	if random.Float64() < load.NoVote {
		d.NoVoter = d.Members[noIndex]
	}
	if random.Float64() < load.MissingVote {
		d.SilentVoter = d.Members[silentIndex]
	}
	return d
}

func (g *loadGenerator) drawMembers(initiator, size int) []int {
	otherCount := len(g.stations.points) - 1
	poolSize := otherCount
	if g.load.Spread > 0 {
		poolSize = min(otherCount, scaleCount(size, g.load.Spread))
	}
	members := append(make([]int, 0, size), initiator)
	var pool []int
	if poolSize < otherCount {
		pool = g.findNeighbors(initiator, poolSize)
	}
	for _, index := range sampleIndexes(g.random, size-1, poolSize) {
		if pool != nil {
			index = pool[index]
		} else if index >= initiator {
			index++
		}
		members = append(members, index)
	}
	slices.Sort(members)
	return members
}

// findNeighbors returns at least count stations other than station, nearest first.
func (g *loadGenerator) findNeighbors(station, count int) []int {
	if len(g.neighbors[station]) >= count {
		return g.neighbors[station]
	}
	cacheSize := min(scaleCount(g.load.MaxGroupSize, g.load.Spread), maxCachedNeighbors, len(g.neighbors)-1)
	nearest := g.stations.findNearest(g.stations.points[station], max(count, cacheSize)+1)[1:]
	if count <= cacheSize {
		g.neighbors[station] = nearest
	}
	return nearest
}

// zipfPool draws the station of rank r with a weight of r^-skew. Ranks are a random permutation.
// rand.Zipf does not serve, because it needs a skew above 1.
type zipfPool struct {
	stations          []int
	cumulativeWeights []float64
}

func newZipfPool(stations []int, skew float64, random *rand.Rand) zipfPool {
	random.Shuffle(len(stations), func(i, j int) { stations[i], stations[j] = stations[j], stations[i] })
	pool := zipfPool{stations, make([]float64, len(stations))}
	var total float64
	for index := range stations {
		total += math.Pow(float64(index+1), -skew)
		pool.cumulativeWeights[index] = total
	}
	return pool
}

func (p zipfPool) drawStation(random *rand.Rand) int {
	index, _ := slices.BinarySearch(p.cumulativeWeights, random.Float64()*p.cumulativeWeights[len(p.stations)-1])
	return p.stations[index]
}

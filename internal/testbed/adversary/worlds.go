package adversary

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// MaxRounds keeps the deadline of an experiment below decision.MaxDeadline.
const MaxRounds = 5000

const groupSize = 5

// MaxWiredRelayCount leaves each wired relay a member of the group.
const MaxWiredRelayCount = groupSize

// Topology is what an experiment adds to each adversary's fleet. The zero value has field relays and one link for each station.
type Topology struct {
	WiredRelayCount int
	HasBackupLinks  bool
}

func (t Topology) expandWorld(seed uint64, format string, args ...any) (*scenario.World, error) {
	parsed, err := scenario.Parse(fmt.Appendf(nil, "name: adversary\n"+format, args...))
	if err != nil {
		return nil, fmt.Errorf("build scenario: %w", err)
	}
	parsed.Seed, parsed.Fleet.WiredRelays = seed, t.WiredRelayCount
	if t.HasBackupLinks {
		parsed.Fleet.BackupLinks, parsed.Fleet.BackupTowers = parsed.Fleet.Links, scenario.BackupTowersSeparate
	}
	return parsed.Expand(), nil
}

// getDeadline returns a deadline that R levels fit into, on the default links at 20% loss.
func getDeadline(rounds int) time.Duration {
	return 4*time.Second + time.Duration(rounds)*400*time.Millisecond
}

// buildGroupWorld returns one decision among a whole small fleet, with station 0 as its initiator.
// The network loses nothing, since random loss only blurs the adversary's timing. Each wired relay has a tower of the group.
func buildGroupWorld(topology Topology, terms scenario.Terms, seed uint64) (*scenario.World, error) {
	world, err := topology.expandWorld(seed, "duration: 1s\nfleet: {stations: %d, towers: %d}\nnetwork: {loss: 0}\nload: {rate: 0}",
		groupSize, max(topology.WiredRelayCount, 1))
	if err != nil {
		return nil, err
	}
	members := make([]int, groupSize)
	for index := range members {
		members[index] = index
	}
	world.AddDecision(0, 0, members, terms)
	// This cuts no pair. It tells the checker, which cannot see hooks, that the run is not free of faults.
	world.Faults = []scenario.Fault{{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultLinkCut, For: terms.Deadline}}}
	return world, nil
}

// buildLongGroupWorld lasts until a member that restarts in isolation at the deadline has waited the
// decision's full duration again. Without its answer, every decision would count as a possible split.
func buildLongGroupWorld(topology Topology, terms scenario.Terms, seed uint64) (*scenario.World, error) {
	world, err := buildGroupWorld(topology, terms, seed)
	if err == nil {
		world.Scenario.Duration = 2 * terms.Deadline
	}
	return world, err
}

// buildScheduledCutWorld returns a burst of decisions that have one victim each. From a fixed time during
// their levels, a one-way partition stops the victims from receiving.
func buildScheduledCutWorld(topology Topology, terms scenario.Terms, seed uint64) (*scenario.World, error) {
	const (
		stationCount, victimCount, decisionCount = 60, 10, 100
		openInterval                             = 3 * time.Millisecond
		// startAt is when the levels of every earliest execution start, well after the votes.
		startAt = 2 * time.Second
	)
	world, err := topology.expandWorld(seed, "duration: 1s\nfleet: {stations: %d, towers: 2}\nnetwork: {loss: 0}\nload: {rate: 0}", stationCount)
	if err != nil {
		return nil, err
	}
	random := rand.New(scenario.NewSource(seed, "adversary", 0))
	stations := random.Perm(stationCount)
	victims, others := stations[:victimCount], stations[victimCount:]
	cutAt := terms.Deadline - 4*time.Second - time.Duration(terms.Rounds)*100*time.Millisecond
	if topology.WiredRelayCount > 0 {
		cutAt += 2 * time.Second // Shorter levels start that much later before a fixed time.
	}
	terms.MinGo = new(0.25)
	for i := range decisionCount {
		openAt := time.Duration(i) * openInterval
		if terms.Timing == decision.TimingEarliest {
			terms.CancelTime, cutAt = new(startAt-openAt), startAt+200*time.Millisecond
		}
		random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
		world.AddDecision(openAt, others[0], append([]int{victims[i%victimCount]}, others[:groupSize-1]...), terms)
	}
	for rank := range topology.WiredRelayCount {
		others = append(others, stationCount+rank)
	}
	world.Faults = []scenario.Fault{{
		FaultSpec: scenario.FaultSpec{Kind: scenario.FaultPartition, At: cutAt, For: terms.Deadline - cutAt + time.Second, OneWay: true},
		Stations:  slices.Sorted(slices.Values(others)),
	}}
	return world, nil
}

// buildTowerWorld returns a fleet at 20% loss whose busiest tower goes dark as the load ends. It keeps
// only the decisions with members on both sides, since the outage cannot split the others.
func buildTowerWorld(topology Topology, terms scenario.Terms, seed uint64) (*scenario.World, error) {
	const decisionCount = 400
	deadline := terms.Deadline
	// The outage finds decisions at every age, whenever their protocol is at risk.
	duration := deadline
	world, err := topology.expandWorld(seed, `duration: %v
fleet: {stations: 160, towers: 4}
load: {rate: %f, group_size: {min: 5, max: 15}, spread: 0, rounds: %d, deadline: %v, execution: %s, max_skew: %v}
faults: [{kind: tower_outage, at: %[1]v, for: %[4]v, count: 1, select: busiest}]`,
		duration, decisionCount/duration.Seconds(), terms.Rounds, deadline, terms.Timing, terms.MaxSkew)
	if err != nil {
		return nil, err
	}
	isDark := func(station int) bool { return world.Stations[station].Tower == world.Faults[0].Towers[0] }
	world.Decisions = slices.DeleteFunc(world.Decisions, func(d scenario.Decision) bool {
		return !slices.ContainsFunc(d.Members, isDark) || !slices.ContainsFunc(d.Members, func(station int) bool { return !isDark(station) })
	})
	for index := range world.Decisions {
		world.Decisions[index].Index = index
	}
	return world, nil
}

package adversary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	wiredStationCount = 16
	// The two wired relays follow the stations.
	firstRelay, secondRelay = wiredStationCount, wiredStationCount + 1
	backupLinkKeys          = ", backup_links: [{class: cellular, share: 1, delay: 30ms, jitter: 10ms, rate: 1Mbit, nat_timeout: 30s}]"
)

// newWiredLayout returns a target with two members under each of four towers. Its levels pass between the cells of one wired relay in
// memory, and between the two wired relays in bundles.
func newWiredLayout(t *testing.T, fleetKeys string, timing decision.Timing, skew time.Duration) layout {
	l := layout{members: []int{0}, deadline: 20 * time.Second, timing: timing, maxSkew: skew, buildWorld: func(t *testing.T) *scenario.World {
		return parseWorld(t, fmt.Sprintf(`
duration: 8s
fleet: {stations: %d, towers: 4, centres: 1, wired_relays: 2%s}
network: {loss: 0.2, duplicate: 0.02}
load: {rate: 2, group_size: {min: 3, max: 6}, no_vote: 0.2, rounds: 10, deadline: 8s}`, wiredStationCount, fleetKeys))
	}}
	for _, tower := range l.buildWorld(t).Towers[:4] {
		l.members = append(l.members, tower.Stations[len(tower.Stations)-2:]...)
	}
	slices.Sort(l.members)
	l.members = slices.Compact(l.members)
	return l
}

func cutPair(r *run, from, to int, isOneWay bool) {
	r.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultLinkCut, For: longFault, OneWay: isOneWay}, Stations: []int{from, to}})
}

// survivableDisturbances leave every member a path to a wired relay, so the levels go on.
var survivableDisturbances = []disturbance{
	{"one relay is killed", func(r *run, _, _ []int) { r.Kill(firstRelay, longFault, scenario.DiskKeep) }},
	{"one relay restarts", func(r *run, _, _ []int) { r.Kill(secondRelay, 100*time.Millisecond, scenario.DiskEmpty) }},
	{"one relay drains", func(r *run, _, _ []int) { r.applyFault(scenario.FaultDrain, time.Second, firstRelay) }},
	{"one relay's machine pauses", func(r *run, _, _ []int) { r.PauseMachine(secondRelay, time.Second) }},
	{"one relay's clock steps", func(r *run, _, _ []int) {
		r.ApplyFault(scenario.Fault{Stations: []int{firstRelay}, FaultSpec: scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: longFault, Offset: -time.Minute}})
	}},
	{"the relays are cut apart", func(r *run, _, _ []int) { cutPair(r, firstRelay, secondRelay, false) }},
	{"members cannot hear one relay", func(r *run, plainMembers, _ []int) {
		for _, member := range plainMembers {
			cutPair(r, firstRelay, member, true)
		}
	}},
}

var wiredClockDisturbances = []disturbance{
	{"one relay's monotonic clock jumps", func(r *run, _, _ []int) { r.AdvanceOscillator(firstRelay, time.Second) }},
	{"a member's machine pauses", func(r *run, plainMembers, _ []int) { r.PauseMachine(plainMembers[0], time.Second) }},
	{"the relays' and a member's machines pause", func(r *run, plainMembers, _ []int) {
		pauseMachines(r, 1500*time.Millisecond, firstRelay, secondRelay, plainMembers[0])
	}},
}

var primaryLinkOutage = disturbance{"primary links fail", func(r *run, plainMembers, _ []int) {
	r.ApplyFault(scenario.Fault{Stations: plainMembers[:3], FaultSpec: scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: longFault, IsPrimaryOnly: true}})
}}

func TestRules2And14ThresholdDoesNotShowWithWiredRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		layout       layout
		disturbances []disturbance
	}{
		"fixed":    {newWiredLayout(t, "", decision.TimingFixed, 0), survivableDisturbances[:2]},
		"earliest": {newWiredLayout(t, "", decision.TimingEarliest, 0), slices.Concat(survivableDisturbances[:1], wiredClockDisturbances)},
		"max_skew and backup links": {
			newWiredLayout(t, backupLinkKeys, decision.TimingEarliest, maxSkew),
			slices.Concat(disturbances[:3], survivableDisturbances, []disturbance{primaryLinkOutage}),
		},
	} {
		for _, d := range test.disturbances {
			t.Run(name+"/"+d.name, func(t *testing.T) {
				t.Parallel()
				require.Empty(t, findLeak(t, test.layout, &d, newProductionEngine))
			})
		}
	}
}

// A comparison that ends at the fault would say nothing about the secondary relay or the backup link.
func TestLevelsGoOnAfterWiredDisturbances(t *testing.T) {
	testutil.SkipIfShort(t)
	l := newWiredLayout(t, backupLinkKeys, decision.TimingEarliest, maxSkew)
	for _, d := range append(slices.Clone(survivableDisturbances), primaryLinkOutage) {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			tr := recordTrace(t, l, &d, traceRounds, newProductionEngine, 0)
			require.Equal(t, []int{firstRelay, secondRelay}, tr.relays, "relays")
			require.Greater(t, int(tr.highestLevel), 2*faultLevel, "highest level")
		})
	}
}

func TestTraceComparisonFindsLeaksWithWiredRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		newEngine   engineFactory
		timing      decision.Timing
		maxSkew     time.Duration
		disturbance disturbance
	}{
		"stop at the threshold":                       {newStoppingEngine, decision.TimingFixed, 0, survivableDisturbances[0]},
		"report at once after a restart":              {newEagerRestartEngine, decision.TimingFixed, 0, disturbances[1]},
		"show the time of execution at the threshold": {newEarlyTimeEngine, decision.TimingEarliest, 0, disturbances[1]},
		"GO at the earliest time without level K+1":   {newEarlyGoEngine, decision.TimingEarliest, maxSkew, disturbances[1]},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NotEmpty(t, findLeak(t, newWiredLayout(t, backupLinkKeys, test.timing, test.maxSkew), &test.disturbance, test.newEngine))
		})
	}
}

package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

var busyTowerScale = flag.Int("busy-tower-scale", 1, "factor for the numbers of decisions at a paused tower")

// busyTower has dueCount decisions that are opened within 2.4 s, after laterCount orders that execute in 30 minutes.
type busyTower struct {
	seed, dueCount, laterCount int
	loss                       float64
	timing                     decision.Timing
	// lead is the time from the start of a pause of 5.5 s to the first execution.
	lead time.Duration
	// hasDistinctGroups gives the decisions 60 different remote members.
	hasDistinctGroups, restartsAfterPause bool
	// hasLargeTowers gives each tower 30 stations.
	hasLargeTowers bool
}

// countExecutions pauses the tower, and counts the executions of the decisions that two remote members have executed.
func (b busyTower) countExecutions(t *testing.T) (outsideWindowCount, absentCount int) {
	stationCount, towerCount := 20, 4
	if b.hasDistinctGroups {
		stationCount, towerCount = 65, 13
	} else if b.hasLargeTowers {
		stationCount = 120
	}
	f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {stations: %d, towers: %d}\nnetwork: {loss: %v}", b.seed, stationCount, towerCount, b.loss), fixThreshold(1))
	f.advance(15 * time.Second)
	remoteCount := towerCount - 1
	tower := f.world.Towers[remoteCount].Stations
	var trials []towerTrial
	for index := range b.laterCount + b.dueCount {
		remote := []int{f.world.Towers[index%remoteCount].Stations[index%4], f.world.Towers[(index+1)%remoteCount].Stations[1]}
		if b.hasDistinctGroups {
			remote = []int{f.world.Towers[index%remoteCount].Stations[index%5], f.world.Towers[(index+1)%remoteCount].Stations[index%5]}
		}
		members := append(remote, tower[1:]...)
		request, interval := f.buildRequest(members...), 100*time.Millisecond
		request.Action, request.Deadline = fmt.Sprint("close Q", index), 30*time.Minute
		if index >= b.laterCount {
			request.Deadline, request.RideThrough, request.Timing = 60*time.Second, 20*time.Second, b.timing
			interval = 2400 * time.Millisecond / time.Duration(b.dueCount)
		}
		executeAt := f.Now() + request.Deadline
		id, err := f.tryOpen(remote[0], request)
		require.NoError(t, err)
		if f.advance(interval); index >= b.laterCount {
			trials = append(trials, towerTrial{id: id, executeAt: executeAt, members: members})
		}
	}
	f.timing = b.timing
	f.advance(trials[0].executeAt - f.waitForLead(trials[0].id) - f.Now() - b.lead)
	f.pauseMachines(rand.New(rand.NewPCG(uint64(b.seed), 0)), 5500*time.Millisecond, tower...)
	if b.restartsAfterPause {
		f.restartStations(100*time.Millisecond, tower...)
	}
	f.advance(b.lead + 20*time.Second)
	executedCount := 0
	for _, trial := range trials {
		times := f.executeTimes[trial.id]
		if f.countEvents(trial.members[0], trial.id, decision.EventExecute)+f.countEvents(trial.members[1], trial.id, decision.EventExecute) < 2 {
			continue
		}
		record, _ := f.ReadRecord(trial.members[0], trial.id)
		executeAt := trial.executeAt - record.GetLead()
		executedCount, absentCount = executedCount+1, absentCount+len(trial.members)-len(times)
		outsideWindowCount += len(slices.DeleteFunc(slices.Clone(times), func(at time.Duration) bool {
			return at >= executeAt-maxClockError && at <= executeAt+decision.ExecuteWindow+maxClockError
		}))
	}
	t.Logf("of %d decisions, %d have executed; %d executions were outside the window, and %d absent", len(trials), executedCount, outsideWindowCount, absentCount)
	require.True(t, executedCount == len(trials) || *busyTowerScale > 1 && executedCount > 0, "all decisions have executed, or a scaled run has had refusals")
	return outsideWindowCount, absentCount
}

func TestPausedTowerWithManyDecisionsDoesNotExecuteLate(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	scale := *busyTowerScale
	for name, test := range map[string]busyTower{
		"30 due":          {seed: 30, dueCount: 30, lead: 500 * time.Millisecond},
		"80 due":          {seed: 80, dueCount: 80, lead: 500 * time.Millisecond},
		"400 due":         {seed: 400, dueCount: 400 * scale, lead: 500 * time.Millisecond},
		"later orders":    {seed: 2, dueCount: 5, laterCount: 200 * scale, lead: 500 * time.Millisecond},
		"loss":            {seed: 3, dueCount: 150, laterCount: 100 * scale, loss: 0.2, lead: 2 * time.Second},
		"earliest":        {seed: 4, dueCount: 150, laterCount: 100 * scale, timing: decision.TimingEarliest, lead: 2 * time.Second},
		"distinct groups": {seed: 5, dueCount: 200 * scale, hasDistinctGroups: true, lead: 500 * time.Millisecond},
		"large towers":    {seed: 400, dueCount: 40, hasLargeTowers: true, lead: 500 * time.Millisecond},
		"restart":         {seed: 6, dueCount: 5, laterCount: 200 * scale, restartsAfterPause: true, lead: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outsideWindowCount, _ := test.countExecutions(t)
			require.Zero(t, outsideWindowCount, "executions outside the window")
		})
	}
}

func TestTowerWithManyDecisionsThatResumesInTimeExecutesAll(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	scale := *busyTowerScale
	for name, test := range map[string]busyTower{
		"400 due":         {seed: 7, dueCount: 400 * scale},
		"loss":            {seed: 8, dueCount: 150, laterCount: 100 * scale, loss: 0.1, timing: decision.TimingEarliest},
		"distinct groups": {seed: 9, dueCount: 200 * scale, hasDistinctGroups: true},
		// Different members move the timers, which then need more runs than one comparison holds.
		"many runs": {seed: 25, dueCount: 150, laterCount: 100 * scale, loss: 0.1, timing: decision.TimingEarliest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.lead = 9 * time.Second
			outsideWindowCount, absentCount := test.countExecutions(t)
			require.Zero(t, outsideWindowCount, "executions outside the window")
			require.Zero(t, absentCount, "absent executions")
		})
	}
}

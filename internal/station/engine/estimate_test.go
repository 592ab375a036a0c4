package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

const estimateRounds = 50

// startUniformFleet returns a fleet with one class of link whose decisions need every level, and each cell's
// stations with the relay first.
func startUniformFleet(t *testing.T, seed, stationCount, towerCount int) (f *testFleet, cells [][]int) {
	t.Helper()
	f = startScenario(t, fmt.Sprintf("seed: %d\nnetwork: {loss: 0}\nfleet: {stations: %d, towers: %d, tower_rate: 2Mbit, "+
		"links: [{class: a, share: 1, delay: 20ms, jitter: 1ms, rate: 1Mbit}]}", seed, stationCount, towerCount), fixThreshold(estimateRounds))
	f.waitUntilReady(listIndexes(stationCount)...)
	relays, others := f.splitByRole()
	getCell := func(station int) *placement.Cell {
		return placement.Get(f.GetFleet()).FindAreaCell(f.GetFleet().Stations()[station].ID)
	}
	for _, relay := range relays {
		cells = append(cells, slices.DeleteFunc(slices.Concat([]int{relay}, others), func(station int) bool { return getCell(station) != getCell(relay) }))
	}
	return f, cells
}

// linkFault applies to each crossing of a link.
type linkFault struct {
	delay, jitter time.Duration
	loss          float64
}

func (f *testFleet) setLinkFault(fault linkFault, stations ...int) {
	random := rand.New(rand.NewPCG(f.world.Scenario.Seed, 0))
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) (verdict sim.Verdict) {
		for _, end := range []int{datagram.From, datagram.To} {
			if slices.Contains(stations, end) {
				verdict.Delay += fault.delay + time.Duration(random.Int64N(int64(fault.jitter)+1))
				verdict.Drop = verdict.Drop || random.Float64() < fault.loss
			}
		}
		return verdict
	}
}

func (f *testFleet) restartAndWait(stations ...int) {
	for _, station := range stations {
		f.Kill(station, 100*time.Millisecond, scenario.DiskKeep)
	}
	f.advance(200 * time.Millisecond)
	f.waitUntilReady(stations...)
}

func (f *testFleet) buildShortestRequest(members ...int) decision.Request {
	request := f.buildRequest(members...)
	request.Rounds, request.Deadline = estimateRounds, 0
	return request
}

// countGo opens requestCount decisions with the shortest deadline. It fails the test unless most are admitted.
func (f *testFleet) countGo(requestCount int, members ...int) (goCount, admittedCount int) {
	f.t.Helper()
	var admitted []decision.ID
	request := f.buildShortestRequest(members...)
	request.VoteTime = 10 * time.Millisecond
	for range requestCount {
		if id, err := f.tryOpen(members[0], request); err == nil && f.waitForAnswer(id) == nil {
			admitted = append(admitted, id)
		}
		f.advance(400 * time.Millisecond)
	}
	f.advance(2 * time.Minute)
	for _, id := range admitted {
		if len(f.executeTimes[id]) == len(members) {
			goCount++
		} else {
			f.t.Logf("decision %v ended with the reason %s", id, f.getView(members[0], id).Reason)
		}
	}
	if 10*len(admitted) < 8*requestCount {
		f.t.Errorf("%d of %d requests were admitted, expected at least 80%%", len(admitted), requestCount)
	}
	return goCount, len(admitted)
}

func TestGuaranteedPlansCoverUnusualMembers(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		fault                linkFault
		slowCount, downCount int
	}{
		"one jittery member":            {linkFault{jitter: 100 * time.Millisecond}, 1, 0},
		"slight jitter":                 {linkFault{jitter: 25 * time.Millisecond}, 3, 0},
		"one slow member":               {linkFault{delay: 100 * time.Millisecond}, 1, 0},
		"several slow members":          {linkFault{delay: 150 * time.Millisecond}, 8, 0},
		"more than an advert holds":     {linkFault{delay: 100 * time.Millisecond}, 14, 0},
		"most members":                  {linkFault{delay: 100 * time.Millisecond}, 20, 0},
		"twelve non-members are absent": {linkFault{delay: 100 * time.Millisecond}, 1, 12},
	} {
		for variant := range 4 {
			isRemote, isFromStart := variant%2 == 1, variant < 2
			t.Run(fmt.Sprintf("%s, remote: %t, from the start: %t", name, isRemote, isFromStart), func(t *testing.T) {
				t.Parallel()
				f, cells := startUniformFleet(t, 1+variant, 60, 2)
				cell := cells[0]
				f.setLinkFault(test.fault, cell[len(cell)-test.slowCount:]...)
				for _, station := range cell[2 : 2+test.downCount] {
					f.Kill(station, time.Hour, scenario.DiskKeep)
				}
				if isFromStart {
					f.restartAndWait(cell[0])
				}
				f.advance(35 * time.Second)
				members := slices.Clone(cell[len(cell)-3:])
				if isRemote {
					members[0], members[1] = cells[1][5], cells[1][6]
				}
				goCount, admittedCount := f.countGo(20, members...)
				require.Equal(t, admittedCount, goCount, "the number of GO decisions")
			})
		}
	}
}

func TestPlansCoverTheLossOfAnotherCell(t *testing.T) {
	testutil.SkipIfShort(t)
	for lossyIndex := range 2 {
		f, cells := startUniformFleet(t, 1, 18, 3)
		f.setLinkFault(linkFault{loss: 0.25}, cells[lossyIndex]...)
		f.restartAndWait(cells[lossyIndex]...)
		f.advance(20 * time.Second)
		if goCount, admittedCount := f.countGo(40, cells[0][2], cells[0][3], cells[1][2], cells[1][3], cells[2][2]); goCount < admittedCount-2 {
			t.Errorf("%d of %d decisions reached the last level with loss in cell %d, expected all but 2", goCount, admittedCount, lossyIndex)
		}
	}
}

func TestPlansOfIdleFleetRecoverAfterFault(t *testing.T) {
	for name, applyFault := range map[string]func(f *testFleet, cell []int){
		"slow disk": func(f *testFleet, cell []int) {
			f.scheduleTraffic(10*time.Second, 500*time.Millisecond, cell[2:5]...)
			for range 70 {
				f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: 300 * time.Millisecond}, cell[3])
				f.advance(302 * time.Millisecond)
			}
		},
		"jitter in the first measurement": func(f *testFleet, cell []int) {
			f.setLinkFault(linkFault{jitter: time.Second}, cell[0])
			f.restartAndWait(cell[0])
			f.advance(5 * time.Second)
		},
		"delay in the first measurement": func(f *testFleet, cell []int) {
			f.setLinkFault(linkFault{delay: 300 * time.Millisecond}, cell[0])
			f.restartAndWait(cell...)
			f.advance(15 * time.Second)
		},
		"pause in the first measurement": func(f *testFleet, cell []int) {
			for _, station := range cell {
				f.Kill(station, time.Millisecond, scenario.DiskKeep)
			}
			f.advance(300 * time.Millisecond)
			f.applyFault(scenario.FaultSpec{Kind: scenario.FaultPause, For: 3 * time.Second}, cell[0])
			f.advance(5 * time.Second)
		},
		"loss": func(f *testFleet, cell []int) {
			f.setLinkFault(linkFault{loss: 0.15}, cell...)
			f.scheduleTraffic(10*time.Second, 500*time.Millisecond, cell...)
			f.advance(25 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, cells := startUniformFleet(t, 1, 6, 1)
			members := cells[0][2:5]
			request := f.buildShortestRequest(members...)
			request.Deadline = (f.plan(members[0], request).Deadline * 11 / 10).Truncate(time.Millisecond)
			applyFault(f, cells[0])
			f.hooks.OnSend = nil
			f.advance(20 * time.Second)
			id := f.open(members[0], request)
			f.advanceToDeadline(id, decision.ExecuteWindow)
			f.requireExecuted(id, members...)
		})
	}
}

func TestStarReachesGoAfterEarlierRestartOfMember(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, size := range []int{3, 8} {
		f, cells := startUniformFleet(t, 1, 40, 10)
		var members []int
		for _, cell := range cells[:size] {
			members = append(members, cell[2])
		}
		request := f.buildShortestRequest(members...)
		request.VoteTime = 10 * time.Millisecond
		for _, restarted := range append(members, members[0]) {
			request.Deadline = f.findShortestDeadline(members[0], request)
			require.Equal(t, "star", f.plan(members[0], request).Topology)
			id := f.open(members[0], request)
			f.advanceToDeadline(id, 5*time.Second)
			f.requireExecuted(id, members...)
			f.restartAndWait(restarted)
			f.advance(12 * time.Second)
		}
	}
}

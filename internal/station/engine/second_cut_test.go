package engine_test

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// cutOffTwice gives a cut-off member a short contact, in some trials without its relay, and then cuts it off again.
func (f *testFleet) cutOffTwice(random *rand.Rand, trial towerTrial, member int) {
	f.advance(drawDuration(random, 0, 8*time.Second))
	excluded := drawChoice(random, -1, trial.relay)
	f.dropDatagrams(func(datagram sim.Datagram) bool {
		return datagram.From == member && datagram.To == excluded || datagram.From == excluded && datagram.To == member
	})
	f.advance(drawDuration(random, 0, drawChoice(random, 500*time.Millisecond, 3*time.Second)))
	f.cutTower([]int{member})
	f.advance(drawChoice(random, 20*time.Second, drawDuration(random, time.Second, 40*time.Second)))
}

// The result of the only member that kept running can arrive without a clock sample.
func TestRandomSecondCutAfterPauseOfAllButOneMemberKeepsAlarm(t *testing.T) {
	runFewSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, false)
		running := trial.local[0]
		f.advanceToDeadline(trial.id, -drawDuration(random, 100*time.Millisecond, 6*time.Second))
		f.cutTower([]int{running})
		f.pauseMachines(random, 4*time.Second, slices.Delete(listIndexes(len(f.world.Stations)), running, running+1)...)
		f.cutOffTwice(random, trial, running)
		if random.IntN(4) == 0 {
			f.restartStations(time.Second, drawChoice(random, running, trial.relay))
		}
		f.hooks.OnSend = nil
		f.advance(2 * time.Minute)
		f.requireAlarmIfOutsideWindow(trial)
	}, 9, 11, 43, 53, 65, 74, 250, 355)
}

func TestRandomSecondCutWithoutEarlierPauseRaisesNoTimeAlarm(t *testing.T) {
	runFewSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, false)
		f.advanceToDeadline(trial.id, -2*time.Second)
		f.cutTower(trial.local[:1])
		f.advance(2 * time.Second)
		f.cutOffTwice(random, trial, trial.local[0])
		f.advance(20 * time.Second)
		switch drawChoice(random, "none", "restart", "pause") {
		case "restart":
			f.restartStations(time.Second, drawChoice(random, trial.members, trial.tower)...)
		case "pause":
			// With a missing result, the pause raises time_unverified.
			if record, _ := f.ReadRecord(trial.local[1], trial.id); record.Finished {
				f.pauseMachines(random, 5*time.Second, trial.local[1])
				f.advance(15 * time.Second)
			}
		}
		f.hooks.OnSend = nil
		f.advance(2 * time.Minute)
		f.requireNoTimeAlarm(trial)
		for _, member := range trial.members {
			record, _ := f.ReadRecord(member, trial.id)
			require.True(f.t, record.Finished, "the record is finished")
		}
	})
}

// pauseAllButOneMember makes the others execute 4 s late, restarts some stations, and returns when one of them has the cut-off member's result.
func (f *testFleet) pauseAllButOneMember(random *rand.Rand, trial towerTrial, restarted ...int) {
	running := trial.local[0]
	f.advanceToDeadline(trial.id, -2*time.Second)
	f.cutTower([]int{running})
	f.pauseMachines(random, 4*time.Second, slices.Delete(listIndexes(len(f.world.Stations)), running, running+1)...)
	f.restartStations(100*time.Millisecond, restarted...)
	f.advanceToDeadline(trial.id, 4*time.Second+drawDuration(random, 0, 3*time.Second))
	f.hooks.OnSend = nil
	for timeoutAt := f.Now() + time.Minute; f.countResults(trial.local[1], trial.id) < len(trial.members); f.advance(5 * time.Millisecond) {
		require.False(f.t, f.Now() > timeoutAt, "the wait for the results has timed out")
	}
}

func (f *testFleet) countResults(member int, id decision.ID) int {
	record, _ := f.ReadRecord(member, id)
	return bits.OnesCount64(uint64(record.Switched))
}

// The restart would discard a relay's report of a pause, which the cut-off member alone may not have shared.
func TestRestartBeforeVerificationAsksEveryMember(t *testing.T) {
	t.Parallel()
	f := startFleetFrom(t, multiTowerFleets[0], fixThreshold(1))
	trial := f.openAcrossTowers(rand.New(rand.NewPCG(1, 0)), false)
	silent, restarted := trial.local[0], trial.local[1]
	f.advanceToDeadline(trial.id, 900*time.Millisecond)
	record, _ := f.ReadRecord(restarted, trial.id)
	require.True(t, record.GetUnreported() == 0 && record.IsTimeUnverified, "all results are saved, and the time is unverified")
	f.cutTower([]int{silent})
	f.restartStations(time.Second, restarted)
	f.advance(20 * time.Second)
	record, _ = f.ReadRecord(restarted, trial.id)
	require.True(t, slices.Contains(toIndexes(record.Spec.ListMembers(record.UnverifiedTimerMembers)), silent), "UnverifiedTimerMembers has the cut-off member")
	f.hooks.OnSend = nil
	f.advance(2 * time.Minute)
	f.requireNoTimeAlarm(trial)
	record, _ = f.ReadRecord(restarted, trial.id)
	require.True(t, record.Finished, "the record is finished")
}

// Each late member has proven a pause of its own before the decision.
func TestRandomEarlierPauseHidesNoLateExecution(t *testing.T) {
	runFewSeeds(t, multiTowerFleets[:1], func(f *testFleet, random *rand.Rand) {
		relays, others := f.splitByRole()
		for _, stations := range [][]int{others, relays[:1], relays[1:]} {
			f.advance(15 * time.Second)
			for _, station := range stations {
				f.PauseMachine(station, 5*time.Second)
			}
			f.advance(5 * time.Second)
			f.stepClocks(5*time.Second, stations...)
		}
		f.advance(time.Minute)
		trial := f.openAcrossTowers(random, false)
		f.pauseAllButOneMember(random, trial, relays...)
		f.cutTower(trial.local[:1])
		f.advance(20 * time.Second)
		f.hooks.OnSend = nil
		f.advance(2 * time.Minute)
		f.requireAlarmIfOutsideWindow(trial)
	}, 93)
}

// No relay has a clock sample of the only member that kept running from before the pause.
func TestRandomPauseOfAllButAMemberWithADeadRelayKeepsAlarm(t *testing.T) {
	runFewSeeds(t, multiTowerFleets[1:], func(f *testFleet, random *rand.Rand) {
		f.advance(drawDuration(random, 5*time.Second, 15*time.Second))
		relays, _ := f.splitByRole()
		isRelay := func(station int) bool { return slices.Contains(relays, station) }
		var members []int
		for _, tower := range f.world.Towers {
			members = append(members, drawChoice(random, slices.DeleteFunc(slices.Clone(tower.Stations), isRelay)...))
		}
		trial := f.openOrder("close Q1", 50*time.Second, members...)
		trial.executeAt -= f.waitForLead(trial.id)
		f.advanceToDeadline(trial.id, -drawDuration(random, time.Second, 5*time.Second))
		tower := f.world.Towers[2].Stations
		f.Kill(tower[slices.IndexFunc(tower, isRelay)], time.Hour, scenario.DiskKeep)
		f.pauseMachines(random, 4*time.Second, slices.Concat(f.world.Towers[0].Stations, f.world.Towers[1].Stations)...)
		f.advance(2 * time.Minute)
		f.requireAlarmIfOutsideWindow(trial)
	})
}

// Several members keep running, so each can take another's answer for its whole tower.
func TestRandomSecondCutOfSeveralRunningMembersKeepsAlarm(t *testing.T) {
	runFewSeeds(t, []string{"stations: 12, towers: 3", "stations: 16, towers: 4"}, func(f *testFleet, random *rand.Rand) {
		f.advance(drawDuration(random, 5*time.Second, 15*time.Second))
		relays, members := f.splitByRole()
		running := slices.Concat(drawChoice(random, nil, f.world.Towers[0].Stations), drawChoice(random, nil, nil, f.world.Towers[1].Stations))
		for range 1 + random.IntN(3) {
			running = append(running, drawChoice(random, members...))
		}
		trial := f.openOrder("close Q1", 50*time.Second, members...)
		trial.executeAt -= f.waitForLead(trial.id)
		f.advanceToDeadline(trial.id, -drawDuration(random, 100*time.Millisecond, 4*time.Second))
		f.cutTower(running)
		f.pauseMachines(random, 4*time.Second, slices.DeleteFunc(listIndexes(len(f.world.Stations)), func(station int) bool { return slices.Contains(running, station) })...)
		f.advance(drawDuration(random, 0, 8*time.Second))
		isRelayExcluded := random.IntN(2) == 0
		f.dropDatagrams(func(datagram sim.Datagram) bool {
			return isRelayExcluded && slices.Contains(running, datagram.From) != slices.Contains(running, datagram.To) &&
				(slices.Contains(relays, datagram.From) || slices.Contains(relays, datagram.To))
		})
		f.advance(drawDuration(random, 0, drawChoice(random, 500*time.Millisecond, 3*time.Second)))
		f.cutTower(running)
		f.advance(drawDuration(random, time.Second, 40*time.Second))
		f.hooks.OnSend = nil
		f.advance(2 * time.Minute)
		f.requireAlarmIfOutsideWindow(trial)
	}, 185)
}

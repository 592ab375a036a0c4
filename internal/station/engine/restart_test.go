package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

const (
	restartLevel    = 5
	restartDeadline = 40 * time.Second
)

// runToRestartLevel returns once members[1] has saved restartLevel, and has not claimed it.
func runToRestartLevel(t *testing.T, threshold protocol.Level) (f *testFleet, id decision.ID, members []int) {
	f = startFleet(t, 8, fixThreshold(threshold))
	_, others := f.splitByRole()
	members = others[:3]
	request := f.buildRequest(members...)
	request.Rounds, request.Deadline = 80, restartDeadline
	id = f.open(members[0], request)
	hasLevel := func() bool {
		record, _ := f.ReadRecord(members[1], id)
		return record.Level >= restartLevel
	}
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
		return sim.Verdict{Drop: datagram.From == members[1] && hasLevel()}
	}
	for timeoutAt := f.Now() + restartDeadline; !hasLevel(); f.advance(time.Millisecond) {
		require.False(t, f.Now() > timeoutAt, "the deadline has passed")
	}
	return f, id, members
}

func TestRestartWithFastClockRevealsNothingBeforeCutoff(t *testing.T) {
	testutil.SkipIfShort(t)
	runEachRestartKind(t, func(t *testing.T, kind restartKind) {
		for name, verdict := range map[string]sim.Verdict{"intact": {}, "cut": {Drop: true}, "delayed": {Delay: 2 * time.Second}} {
			for _, threshold := range []protocol.Level{restartLevel, restartLevel + 1} {
				for _, offset := range []time.Duration{2 * time.Second, time.Hour} {
					t.Run(fmt.Sprintf("uplink=%s,threshold=%d,offset=%v", name, threshold, offset), func(t *testing.T) {
						f, id, members := runToRestartLevel(t, threshold)
						restarted := members[1]
						kind.restartStation(f, restarted, 100*time.Millisecond)
						f.stepClock(restarted, offset)
						f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
							if datagram.From == restarted {
								return verdict
							}
							return sim.Verdict{}
						}
						record, _ := f.ReadRecord(members[0], id)
						cutoff := id.CreatedAt().Sub(sim.Epoch) + record.Spec.SettleAt
						for f.advance(101 * time.Millisecond); f.Now() < cutoff; f.advance(50 * time.Millisecond) {
							require.Equal(t, decision.StatusPending, f.getView(restarted, id).Status, "status")
							f.callEngine(restarted, func(now clock.Now, e *engine.Engine) {
								_, err := e.Inspect(now, id)
								requireCode(t, "Inspect", err, decision.CodeTooEarly)
							})
						}
					})
				}
			}
		}
	})
}

func TestRestartWithoutPeersWaitsFullDuration(t *testing.T) {
	f, id, members := runToRestartLevel(t, restartLevel+1)
	restarted := members[1]
	f.RebootMachine(restarted, time.Minute)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: time.Hour}, restarted)
	f.advance(time.Minute + restartDeadline - time.Millisecond)
	require.Equal(t, decision.StatusPending, f.getView(restarted, id).Status, "status before the full duration")
	f.advance(2 * time.Second)
	require.Equal(t, decision.StatusRecovering, f.getView(restarted, id).Status, "status 2 s after it")
}

func TestRestartWithFastClockExecutesOnceLinkReturns(t *testing.T) {
	runEachRestartKind(t, func(t *testing.T, kind restartKind) {
		f, id, members := runToRestartLevel(t, restartLevel-1)
		f.hooks.OnSend = nil
		kind.restartStation(f, members[1], 100*time.Millisecond)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: 4 * time.Second}, members[1])
		f.stepClock(members[1], time.Hour)
		f.advanceToDeadline(id, 5*time.Second)
		f.requireExecuted(id, members...)
		f.requireTogetherOrNoGo(id, members...)
	})
}

func TestRestartWithoutRelayTakesTimeFromNeighbors(t *testing.T) {
	runEachRestartKind(t, func(t *testing.T, kind restartKind) {
		f := startFleet(t, 8, fixThreshold(1))
		relays, others := f.splitByRole()
		members := others[:3]
		id := f.open(members[0], f.buildRequest(members...))
		f.advanceToDeadline(id, -time.Second)
		f.Kill(relays[0], time.Hour, scenario.DiskKeep)
		kind.restartStation(f, members[1], 100*time.Millisecond)
		f.advanceToDeadline(id, 5*time.Second)
		f.requireExecuted(id, members...)
	})
}

func TestRestartDelaysUnconfirmedByAtMostTwoSeconds(t *testing.T) {
	overdueAt := decision.ExecuteWindow + engine.DefaultSettings().ConfirmTimeout
	for _, restartAt := range []time.Duration{overdueAt - 2*time.Second, overdueAt, overdueAt + time.Minute} {
		f := startFleet(t, 8, fixThreshold(1))
		_, others := f.splitByRole()
		id := f.open(others[0], f.buildRequest(others[:3]...))
		f.advanceToDeadline(id, -100*time.Millisecond)
		f.Kill(others[2], time.Hour, scenario.DiskKeep)
		f.advanceToDeadline(id, time.Second)
		f.Kill(others[1], restartAt-time.Second, scenario.DiskKeep)
		f.advanceToDeadline(id, restartAt+2100*time.Millisecond)
		f.requireConfirmation(others[1], id, decision.ConfirmationUnconfirmed, others[2])
	}
}

func TestRestartWithSlowClockDoesNotDelayUnconfirmed(t *testing.T) {
	runEachRestartKind(t, func(t *testing.T, kind restartKind) {
		f := startFleet(t, 8, fixThreshold(1))
		_, others := f.splitByRole()
		id := f.open(others[0], f.buildRequest(others[:3]...))
		f.advanceToCommit(id, 0)
		f.hangController(others[2])
		f.advanceToDeadline(id, 7*time.Second)
		kind.restartStation(f, others[1], 100*time.Millisecond)
		f.stepClock(others[1], -5*time.Second)
		f.advanceToDeadline(id, overdueTime+maxClockError)
		require.Equal(t, 1, f.countEvents(others[1], id, decision.EventUnconfirmed), "unconfirmed events")
	})
}

// A repeated key recovers the spec without the threshold, and a member's request then proves GO.
func TestDiskLossAndRepeatRecoverExecutionTime(t *testing.T) {
	// The member is too far away for the catch-up to ask it.
	f := startFleetFrom(t, "stations: 32, towers: 2", fixThreshold(1))
	initiator, member := f.world.Towers[0].Stations[0], f.world.Towers[1].Stations[0]
	// The neighbours' record of this decision shows that the initiator has had a disk.
	f.advanceToDeadline(f.open(initiator, f.buildRequest(f.world.Towers[0].Stations...)), 5*time.Second)
	request := f.buildRequest(initiator, member)
	request.Timing, request.Deadline, request.Rounds, request.IdempotencyKey = decision.TimingEarliest, restartDeadline, 80, "order-7"
	id := f.open(initiator, request)
	for f.getView(initiator, id).Status == decision.StatusPending {
		f.advance(50 * time.Millisecond)
	}
	view := f.getView(initiator, id)
	downtime := view.ExecuteAt().Sub(sim.Epoch) + time.Second - f.Now()
	f.Kill(initiator, downtime, scenario.DiskEmpty)
	f.advance(downtime)
	for range 20 {
		f.advance(200 * time.Millisecond)
		// The station refuses the repeat until it has caught up.
		f.callEngine(initiator, func(now clock.Now, e *engine.Engine) { e.Open(now, request) })
	}
	f.advance(time.Minute)
	require.Equal(t, decision.StatusGo, f.getView(initiator, id).Status, "status")
	require.Equal(t, f.getView(member, id).Lead, f.getView(initiator, id).Lead, "Lead")
}

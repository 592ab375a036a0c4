package adversary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/adversary"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// The tests in this file are of rule 16 of docs/internals/proof.md.

const maxSkew = decision.MaxSkewLimit

var skewTerms = scenario.Terms{Rounds: ruleRounds, Deadline: time.Minute, Timing: decision.TimingEarliest, MaxSkew: maxSkew}

// startSkewRun returns a run in which every member has just saved level K. Unless isEarly, the victim never gets level K+1.
func startSkewRun(t *testing.T, isEarly bool) (r *run, victim int, latestAt time.Duration) {
	terms := skewTerms
	terms.RideThrough = time.Second // Level K+1 then precedes T(K) by more than maxSkew.
	r, victim = startRuleRun(t, terms, faultLevel)
	r.waitForLevel(faultLevel)
	latestAt = r.getEndTime(faultLevel)
	if !isEarly {
		r.dropInbound(victim, latestAt)
	}
	return r, victim, latestAt
}

// getOtherMember returns a member that is neither the victim, the initiator nor a relay.
func (r *run) getOtherMember() int { return r.listMembers(false)[1] }

func (r *run) listEventsAt(station int, eventTypes ...decision.EventType) []observedEvent {
	return slices.DeleteFunc(slices.Clone(r.events), func(e observedEvent) bool { return e.station != station || !slices.Contains(eventTypes, e.Type) })
}

// requireExecuteAt requires one execute, within tolerance after expected, whose window opens no earlier.
func (r *run) requireExecuteAt(station int, expected, tolerance time.Duration) {
	r.t.Helper()
	r.requireWindowAt(station, expected, tolerance, 0)
}

// probeTime covers the round trip of about 150 ms that precedes an early execution after a slow last level. Until its end such
// a run looks like that of TestRule16MachinePausedInAStalledLastLevelDoesNotExecuteLate, in which an execution would be late.
const probeTime = 200 * time.Millisecond

// requireWindowAt is requireExecuteAt for an execute that may take executeDelay longer than its window.
func (r *run) requireWindowAt(station int, expected, tolerance, executeDelay time.Duration) {
	r.t.Helper()
	events := r.listEventsAt(station, decision.EventExecute)
	require.Len(r.t, events, 1, "executes at station %d", station)
	view := &events[0].View
	windowStart := view.ExecuteAt().Sub(sim.Epoch)
	require.True(r.t, slices.IsSorted([]time.Duration{expected, windowStart, max(windowStart, events[0].at-executeDelay), expected + tolerance}) && windowStart <= events[0].at,
		"station %d executed at %v in a window from %v, expected %v", station, events[0].at, windowStart, expected)
	final := r.getView(station)
	require.Equal(r.t, view.ExecuteAt(), final.ExecuteAt(), "final execute_at at station %d", station)
}

var alarmEvents = []decision.EventType{decision.EventMissed, decision.EventFailed, decision.EventUnconfirmed, decision.EventTimeUnverified}

func TestRule16OnlyLevelAboveThresholdExecutesEarly(t *testing.T) {
	for _, isEarly := range []bool{true, false} {
		r, victim, latestAt := startSkewRun(t, isEarly)
		r.finishRun()
		for _, member := range ruleMembers {
			expected := latestAt - maxSkew
			if member == victim && !isEarly {
				expected = latestAt
			}
			r.requireExecuteAt(member, expected, time.Millisecond)
			require.Empty(t, r.listEventsAt(member, alarmEvents...))
			require.Len(t, r.listEventsAt(member, decision.EventCompleted), 1)
		}
	}
}

func TestRule16SlowSyncMovesTheWindow(t *testing.T) {
	for lead, executeDelay := range map[time.Duration]time.Duration{100 * time.Millisecond: probeTime, -time.Second: 0} {
		r, victim, latestAt := startSkewRun(t, true)
		r.stallWrite(victim, faultLevel+1, func() time.Duration { return latestAt - lead })
		r.finishRun()
		r.requireWindowAt(victim, latestAt-max(lead, 0), 20*time.Millisecond, executeDelay)
	}
}

// The victim's relay has the others' results before it can deliver level K+1.
func TestRule16ResultsDoNotReplaceTheLastLevel(t *testing.T) {
	r, victim := startRuleRun(t, skewTerms, faultLevel)
	slowMember := r.getOtherMember()
	// The others then execute as soon as they have level K+1.
	r.stallWrite(slowMember, faultLevel, func() time.Duration { return r.getEndTime(faultLevel) - maxSkew })
	latestAt := r.getEndTime(faultLevel)
	r.advanceTo(latestAt - maxSkew)
	r.applyFault(scenario.FaultSwitchFailure, longFault, slowMember) // A relay passes a failure on at once.
	healedAt := latestAt - 1500*time.Millisecond
	r.dropInbound(victim, healedAt)
	r.finishRun()
	r.requireWindowAt(victim, healedAt, 300*time.Millisecond, probeTime)
}

func TestRule16RestartedMemberTakesAResultBeforeTheLatestTime(t *testing.T) {
	r, victim, latestAt := startSkewRun(t, true)
	r.advanceTo(latestAt - maxSkew + scenario.SwitchTime/2)
	r.Kill(victim, 100*time.Millisecond, scenario.DiskKeep)
	r.advanceTo(latestAt - time.Second)
	require.Equal(t, decision.ResultSwitched, r.getView(victim).Result)
}

// Each fault hits a member that executes early, and one that does not, at each time around both windows.
func TestRule16FaultsAroundTheWindows(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, applyFault := range map[string]func(r *run, victim int, duration time.Duration){
		"restart":       func(r *run, victim int, duration time.Duration) { r.Kill(victim, duration, scenario.DiskKeep) },
		"reboot":        func(r *run, victim int, duration time.Duration) { r.RebootMachine(victim, duration) },
		"empty disk":    func(r *run, victim int, duration time.Duration) { r.Kill(victim, duration, scenario.DiskEmpty) },
		"process pause": func(r *run, victim int, duration time.Duration) { r.applyFault(scenario.FaultPause, duration, victim) },
		"disk stall": func(r *run, victim int, duration time.Duration) {
			r.applyFault(scenario.FaultDiskStall, duration, victim)
		},
		"drain": func(r *run, victim int, duration time.Duration) { r.applyFault(scenario.FaultDrain, duration, victim) },
		"no controller": func(r *run, victim int, duration time.Duration) {
			r.failController(victim, history.OutageDisconnect, duration)
		},
	} {
		for _, isEarly := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/early=%t", name, isEarly), func(t *testing.T) {
				t.Parallel()
				for _, duration := range []time.Duration{100 * time.Millisecond, 1200 * time.Millisecond, 5 * time.Second} {
					for offset := -3 * time.Second; offset < time.Second; offset += 499 * time.Millisecond {
						r, victim, latestAt := startSkewRun(t, isEarly)
						r.advanceTo(latestAt + offset)
						applyFault(r, victim, duration)
						r.finishRun()
						r.requireTrueExecution(victim, fmt.Sprintf("a fault of %v at %v", duration, offset))
					}
				}
			})
		}
	}
}

// requireTrueExecution adds to the checker that no member has two windows, and that missed is true.
func (r *run) requireTrueExecution(victim int, description string) {
	r.t.Helper()
	executes := r.listEventsAt(victim, decision.EventExecute)
	for _, event := range executes {
		require.Equal(r.t, executes[0].View.ExecuteAt(), event.View.ExecuteAt(), "window after %s", description)
	}
	if view := r.getView(victim); view.Result == decision.ResultSwitched {
		require.NotEqual(r.t, decision.ExecutionMissed, view.Execution, "execution after %s", description)
		require.Empty(r.t, r.listEvents(decision.EventMissed), "missed events after %s", description)
	}
}

// The new disk cannot know that its member executed early, although the station was back before T(K).
func TestRule16RecoveryAssumesTheEarliestSwitch(t *testing.T) {
	r, victim, latestAt := startSkewRun(t, true)
	r.advanceTo(latestAt - maxSkew + time.Millisecond)
	require.Len(t, r.listEventsAt(victim, decision.EventExecute), 1)
	r.failController(victim, history.OutageDisconnect, longFault)
	r.Kill(victim, time.Millisecond, scenario.DiskEmpty)
	r.advanceTo(latestAt + 20*time.Second)
	view := r.getView(victim)
	require.Equal(t, []any{decision.StatusGo, decision.ExecutionUnknown}, []any{view.Status, view.Execution})
	require.Empty(t, r.listEvents(decision.EventMissed))
}

// A pause that stops the clocks either prevents an execution outside the group's windows, or raises an alarm.
func TestRule16MachinePauseIsNeverSilent(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, isEarly := range []bool{true, false} {
		for _, duration := range []time.Duration{time.Second, 3 * time.Second, 8 * time.Second} {
			for offset := -4 * time.Second; offset < 0; offset += 333 * time.Millisecond {
				r, victim, latestAt := startSkewRun(t, isEarly)
				r.advanceTo(max(latestAt+offset, r.Now()))
				r.PauseMachine(victim, duration)
				// Datagrams that wait in the socket would prove the pause.
				r.dropInbound(victim, r.Now()+duration)
				r.advanceTo(latestAt + 30*time.Second)
				executes := r.listEventsAt(victim, decision.EventExecute)
				isInWindow := len(executes) > 0 && executes[0].at <= executes[0].View.ExecuteNotAfter().Sub(sim.Epoch)+2*maxClockError
				for _, member := range ruleMembers {
					require.True(t, isInWindow || len(r.listEventsAt(member, alarmEvents...)) > 0, "station %d has no alarm after a pause of %v at %v", member, duration, offset)
				}
				if len(executes) > 0 && !isInWindow {
					lead := executes[0].View.ExecuteAt().Sub(sim.Epoch) - latestAt - offset
					require.True(t, !isEarly || lead < 1100*time.Millisecond, "a pause of %v that began %v before the window was not found in time", duration, lead)
				}
			}
		}
	}
}

// A machine that is paused while the last level stalls finds level K+1 in its socket, or on its disk, with no sign of the pause.
func TestRule16MachinePausedInAStalledLastLevelDoesNotExecuteLate(t *testing.T) {
	t.Parallel()
	const pauseDuration, stallEndLead = 8 * time.Second, 1200 * time.Millisecond
	for _, isOwnStall := range []bool{false, true} {
		for lead := 1800 * time.Millisecond; lead > stallEndLead; lead -= 200 * time.Millisecond {
			terms := skewTerms
			if isOwnStall {
				terms.RideThrough = time.Second
			}
			r, victim := startRuleRun(t, terms, faultLevel)
			slowMember, slowLevel := r.getOtherMember(), protocol.Level(faultLevel)
			if isOwnStall {
				slowMember, slowLevel = victim, faultLevel+1
			}
			r.stallWrite(slowMember, slowLevel, func() time.Duration { return r.getEndTime(faultLevel) - stallEndLead })
			pausedAt := r.getEndTime(faultLevel) - lead
			r.advanceTo(pausedAt)
			r.PauseMachine(victim, pauseDuration)
			// Later datagrams in the socket would prove the pause.
			r.advanceTo(pausedAt + time.Second)
			r.dropInbound(victim, pausedAt+pauseDuration)
			r.advanceTo(pausedAt + 2*pauseDuration)
			description := fmt.Sprintf("a pause from %v before T(K), with isOwnStall=%t", lead, isOwnStall)
			assert.Zero(t, len(r.listEventsAt(victim, decision.EventExecute)), "executes after %s", description)
			assert.Equal(t, decision.ExecutionMissed, r.getView(victim).Execution, description)
		}
	}
}

func TestRule16YesMustNameTheSkew(t *testing.T) {
	world, target := newRuleWorld(t, skewTerms)
	voter := ruleMembers[1]
	target.SilentVoter = voter
	r := newRun(t, world, target, faultLevel, nil)
	r.waitUntil("the voter has the proposal", func() bool { return len(r.listEventsAt(voter, decision.EventProposed)) > 0 })
	for _, step := range []struct {
		named    time.Duration
		expected decision.ErrorCode
	}{{0, decision.CodeInvalid}, {maxSkew - 1, decision.CodeInvalid}, {maxSkew, ""}, {time.Hour, ""}, {0, decision.CodeInvalid}} {
		r.callEngine(voter, func(now clock.Now, e sim.Engine) {
			err := e.CastVote(now, r.spec.ID, decision.Ballot{Vote: protocol.VoteYes, MaxSkew: step.named}).Err
			require.Equal(t, step.expected, decision.GetErrorCode(err), "a yes that names %v", step.named)
		})
	}
}

func TestRule16ThresholdDoesNotShow(t *testing.T) {
	testutil.SkipIfShort(t)
	l := newLayout(0, 10, 20*time.Second, decision.TimingEarliest)
	l.maxSkew = maxSkew
	machinePause := disturbance{"machine pause", func(r *run, plainMembers, _ []int) { r.PauseMachine(plainMembers[0], time.Second) }}
	for _, d := range append(slices.Clone(disturbances), machinePause) {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			require.Empty(t, findLeak(t, l, &d, newProductionEngine))
		})
	}
	t.Run("GO at the earliest time without level K+1", func(t *testing.T) {
		t.Parallel()
		require.NotEmpty(t, findLeak(t, l, &disturbances[1], newEarlyGoEngine))
	})
}

func TestRule16AdversariesStayWithinBound(t *testing.T) {
	testutil.SkipIfShort(t)
	runSkewExperiment := func(t *testing.T, a adversary.Adversary, newEngine engineFactory) *adversary.Result {
		t.Parallel()
		experiment := adversary.Experiment{Adversary: a, Rounds: experimentRounds, Timing: decision.TimingEarliest, MaxSkew: maxSkew, Trials: 60, Seed: 1, NewEngine: newEngine}
		result, err := experiment.Run(t.Context())
		require.NoError(t, err)
		return result
	}
	for _, a := range adversary.List() {
		t.Run(a.Name, func(t *testing.T) {
			result := runSkewExperiment(t, a, nil)
			require.Equal(t, []any{false, ""}, []any{result.ExceedsBound, result.FirstViolation}, "ExceedsBound and FirstViolation")
			require.LessOrEqual(t, result.MaxExecuteSkewMilliseconds, (maxSkew + decision.ExecuteWindow).Milliseconds())
			if a.Name == "hold-at-cutoff" {
				require.Greater(t, result.MaxExecuteSkewMilliseconds, int64(500), "skew of the adversary that withholds level K+1")
			}
		})
		if a.Name == "hold-at-cutoff" {
			t.Run("GO at the earliest time without level K+1", func(t *testing.T) {
				require.True(t, runSkewExperiment(t, a, newEarlyGoEngine).ExceedsBound)
			})
		}
	}
}

package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

var maxClockError = engine.DefaultSettings().MaxClockError

func TestSkewedMemberRefuses(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Second, -2 * time.Second} {
		f := startFleet(t, 8, nil)
		_, members := f.splitByRole()
		f.decide(members...)
		skewed := members[1]
		f.stepClock(skewed, offset)
		if status := f.getStatus(skewed); status.Ready || (status.ClockOffset-offset).Abs() > 500*time.Millisecond {
			t.Errorf("ready %t with offset %v, expected not ready and about %v", status.Ready, status.ClockOffset, offset)
		}
		id := f.decide(members...)
		f.requireNoGo(skewed, id, decision.ReasonClockOffset, skewed)
		f.requireNoGo(members[0], id, decision.ReasonVetoed, skewed)
	}
}

func TestSkewedRelayDoesNotAffectItsMembers(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Second, -2 * time.Second} {
		f := startFleet(t, 8, nil)
		relays, members := f.splitByRole()
		f.decide(members...)
		f.stepClock(relays[0], offset)
		for range 4 {
			f.requireExecuted(f.decide(members...), members...)
		}
		if f.getStatus(relays[0]).Ready {
			t.Errorf("the relay is ready with an offset of %v", offset)
		}
	}
}

func TestClockStepAfterProposalRefusesYes(t *testing.T) {
	f := startFleet(t, 4, nil)
	f.votes[1] = protocol.VoteNone
	request := f.buildRequest(0, 1)
	request.Deadline = 10 * time.Minute
	id := f.open(0, request)
	f.advance(2 * time.Minute)
	f.stepClock(1, 2*time.Second)
	requireCode(t, "a YES after a clock step", f.castVote(1, id, protocol.VoteYes), decision.CodeUnavailable)
	require.NoError(t, f.castVote(1, id, protocol.VoteNo))
}

func TestClockBeforeStartOpensNothing(t *testing.T) {
	f := startFleet(t, 4, nil)
	f.advance(time.Minute)
	f.stepClock(0, -time.Hour)
	_, err := f.tryOpen(0, f.buildRequest(0, 1))
	if refusal := requireCode(t, "an open dated before the start", err, decision.CodeUnavailable); !strings.Contains(refusal.Message, "clock") {
		t.Errorf("message %q does not name the clock", refusal.Message)
	}
}

func TestRecoveryUsesCorrectedClock(t *testing.T) {
	f := startFleet(t, 8, nil)
	_, members := f.splitByRole()
	id := f.open(members[0], f.buildRequest(members...))
	f.advanceToDeadline(id, -time.Second)
	f.stepClock(members[1], -time.Hour)
	f.advanceToDeadline(id, time.Second)
	f.requireExecuted(id, members...)
	f.callEngine(members[1], func(now clock.Now, e *engine.Engine) {
		_, err := e.Inspect(now, id)
		require.NoError(t, err)
	})
}

// By the slow clock the decision was created after the restart, as if its proposal had never arrived.
func TestDiskLossWithSlowClockNeverDeniesDecision(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Second, -time.Hour} {
		f := startFleet(t, 8, nil)
		_, members := f.splitByRole()
		id := f.open(members[0], f.buildRequest(members...))
		f.advance(time.Second)
		restarted := members[1]
		if vote := f.getView(restarted, id).Vote; vote != protocol.VoteYes {
			t.Fatalf("vote before the restart is %q, expected yes", vote)
		}
		f.stepClock(restarted, offset)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultKill, For: time.Second, Disk: scenario.DiskEmpty}, restarted)
		f.advance(time.Second)
		for range 50 {
			if view := f.getView(restarted, id); view.Status != decision.StatusRecovering {
				t.Fatalf("offset %v: status %s at %v, expected recovering", offset, view.Status, f.Now())
			}
			f.advance(100 * time.Millisecond)
		}
		f.advanceToDeadline(id, 10*time.Second)
		expected := f.getView(members[0], id).Status
		if view := f.getView(restarted, id); view.Status != expected || view.Reason != decision.ReasonRecovered {
			t.Errorf("offset %v: status %s (%s), expected %s, recovered from the group", offset, view.Status, view.Reason, expected)
		}
	}
}

// requireTogetherOrNoGo fails if only some members executed, or if they did so at different times.
func (f *testFleet) requireTogetherOrNoGo(id decision.ID, members ...int) {
	f.t.Helper()
	times := f.executeTimes[id]
	if len(times) > 0 && (len(times) != len(members) || slices.Max(times)-slices.Min(times) > 2*maxClockError) {
		f.t.Fatalf("%d members executed at %v", len(members), times)
	}
}

// With a threshold of 1, a single claim before the error is noticed would be enough for GO.
func TestWrongClockAfterIdlePeriodNeverExecutesApart(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, stationCount := range []int{2, 3, 8} {
		for _, offset := range []time.Duration{5 * time.Second, -5 * time.Second} {
			for skewed := range min(stationCount, 3) {
				t.Run(fmt.Sprintf("stations=%d,offset=%v,skewed=%d", stationCount, offset, skewed), func(t *testing.T) {
					f := startFleet(t, stationCount, fixThreshold(1))
					members := listIndexes(min(stationCount, 3))
					f.advance(10 * time.Minute)
					f.stepClock(skewed, offset)
					request := f.buildRequest(members...)
					request.Deadline = 0
					if id, err := f.tryOpen(0, request); err == nil {
						f.advance(time.Minute)
						f.requireTogetherOrNoGo(id, members...)
					} else if skewed != 0 {
						t.Fatalf("a station with a correct clock opened nothing: %v", err)
					}
				})
			}
		}
	}
}

// The member's clock is right again by commit_at, but its timers date from when it was wrong.
func TestTimersSetByWrongClockNeverExecuteApart(t *testing.T) {
	f := startFleet(t, 2, fixThreshold(1))
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: 2 * time.Second, Offset: -3 * time.Second}, 1)
	request := f.buildRequest(0, 1)
	request.Deadline = time.Minute
	id := f.open(0, request)
	f.advanceToDeadline(id, 10*time.Second)
	f.requireTogetherOrNoGo(id, 0, 1)
	f.requireNoGo(1, id, decision.ReasonClockOffset, 1)
}

func TestOneWrongClockLeavesOthersReady(t *testing.T) {
	runEachRestartKind(t, func(t *testing.T, kind restartKind) {
		for _, stationCount := range []int{2, 3, 4} {
			for skewed := range stationCount {
				f := startFleet(t, stationCount, nil)
				f.advance(time.Minute)
				f.stepClock(skewed, time.Hour)
				kind.restartStations(f, time.Second, skewed)
				correct := (skewed + 1) % stationCount
				f.open(correct, f.buildRequest(correct, skewed))
				for range 200 {
					f.advance(200 * time.Millisecond)
					for station := range stationCount {
						if status := f.getStatus(station); station != skewed && !status.Ready {
							t.Fatalf("station %d of %d has a wrong clock, and station %d is not ready: %s", skewed, stationCount, station, status.NotReadyReason)
						}
					}
				}
			}
		}
	})
}

func TestClockThatWasWrongAtStartResumesOnceCorrected(t *testing.T) {
	testutil.SkipIfShort(t)
	const wrongTime, year = 90 * time.Second, 365 * 24 * time.Hour
	for _, stationCount := range []int{2, 8} {
		for _, disk := range []scenario.Disk{scenario.DiskKeep, scenario.DiskEmpty} {
			for _, offset := range []time.Duration{5 * time.Second, time.Hour, 50 * year, -time.Hour, -50 * year} {
				t.Run(fmt.Sprintf("stations=%d,disk=%s,offset=%v", stationCount, disk, offset), func(t *testing.T) {
					f := startFleet(t, stationCount, nil)
					f.applyFault(scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: wrongTime, Offset: offset}, 1)
					f.Kill(1, time.Second, disk)
					f.advance(wrongTime + time.Second)
					f.getStatus(1)
					f.advance(30 * time.Second)
					for _, members := range [][]int{{1, 0}, {0, 1}} {
						id := f.decide(members...)
						f.requireExecuted(id, members...)
						f.requireConfirmation(1, id, decision.ConfirmationCompleted)
					}
				})
			}
		}
	}
}

func TestClockStepAfterGoMovesNoExecution(t *testing.T) {
	for _, stepped := range [][]int{{1}, {0, 1}, {0, 1, 2, 3}} {
		for _, offset := range []time.Duration{time.Hour, -time.Hour} {
			f := startFleet(t, 4, fixThreshold(1))
			id := f.open(0, f.buildRequest(0, 1, 2))
			f.advanceToCommit(id, time.Second)
			for _, station := range stepped {
				f.stepClock(station, offset)
			}
			f.advanceToDeadline(id, time.Millisecond)
			f.requireExecuted(id, 0, 1, 2)
			f.callEngine(1, func(now clock.Now, e *engine.Engine) {
				if left := e.BeginExecuteDelivery(now, id); (decision.ExecuteWindow - left).Abs() > 10*time.Millisecond {
					t.Errorf("%v of the window is left, expected about %v", left, decision.ExecuteWindow)
				}
			})
			f.requireTogetherOrNoGo(id, 0, 1, 2)
		}
	}
}

// Within each tower all clocks agree, so no member's own relay disputes its clock.
func TestAreasWithDifferentTimesNeverExecuteApart(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, offset := range []time.Duration{3 * time.Second, -3 * time.Second} {
		for _, idleTime := range []time.Duration{0, time.Second, 5 * time.Second, 10 * time.Minute} {
			t.Run(fmt.Sprintf("offset=%v,idle=%v", offset, idleTime), func(t *testing.T) {
				f := startFleetFrom(t, "stations: 16, towers: 2", fixThreshold(1))
				f.advance(time.Minute)
				skewed, correct := f.world.Towers[0].Stations, f.world.Towers[1].Stations
				f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: time.Hour, Offset: offset}, Stations: skewed})
				f.advance(idleTime + time.Millisecond)
				groups := map[decision.ID][]int{}
				for index := range 4 {
					for _, members := range [][]int{{skewed[index], correct[index]}, {correct[index], skewed[index], skewed[7], correct[7]}} {
						for _, deadline := range []time.Duration{0, 20 * time.Second} {
							request := f.buildRequest(members...)
							request.Deadline = deadline
							if id, err := f.tryOpen(members[0], request); err == nil {
								groups[id] = members
							}
						}
					}
				}
				if f.advance(time.Minute); len(groups) == 0 {
					t.Fatal("no decision was opened")
				}
				for id, members := range groups {
					f.requireTogetherOrNoGo(id, members...)
				}
				f.requireExecuted(f.decide(correct[:4]...), correct[:4]...)
			})
		}
	}
}

// Relays are members too, and on a busy link the last periodic sample can be from before the step.
func TestRandomAreaStepNeverExecutesApart(t *testing.T) {
	runSeeds(t, []string{"stations: 16, towers: 2", "stations: 24, towers: 3"}, func(f *testFleet, random *rand.Rand) {
		f.advance(drawDuration(random, 10*time.Second, 50*time.Second))
		skewed, correct := f.world.Towers[0].Stations, f.world.Towers[1].Stations
		f.scheduleTraffic(20*time.Second, drawChoice(random, 0, 700*time.Millisecond), slices.Concat(correct[:2], skewed)...)
		f.advance(drawDuration(random, time.Second, 5*time.Second))
		offset := drawChoice[time.Duration](random, 1, -1) * drawDuration(random, 1500*time.Millisecond, 4*time.Second)
		f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: time.Hour, Offset: offset}, Stations: skewed})
		groups := map[decision.ID][]int{}
		for range 16 {
			f.advance(drawDuration(random, time.Millisecond, 1500*time.Millisecond))
			var members []int
			for _, area := range drawChoice(random, [][]int{skewed, correct}, [][]int{correct, skewed}) {
				for _, index := range random.Perm(len(area))[:1+random.IntN(2)] {
					members = append(members, area[index])
				}
			}
			request := f.buildRequest(members...)
			request.Deadline = drawChoice(random, 0, 20*time.Second)
			if id, err := f.tryOpen(members[0], request); err == nil {
				groups[id] = members
			}
		}
		if f.advance(time.Minute); len(groups) == 0 {
			f.t.Fatal("no decision was opened")
		}
		for id, members := range groups {
			f.requireTogetherOrNoGo(id, members...)
		}
	}, 316, 1532)
}

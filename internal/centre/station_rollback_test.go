package centre_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// buildYesRequest returns a request with the initiator's yes.
func buildYesRequest(key string) decision.Request {
	return decision.Request{IdempotencyKey: key, Vote: protocol.VoteYes}
}

func TestRepeatedKeyAfterDiskLossExecutesOnce(t *testing.T) {
	for name, delay := range map[string]time.Duration{"finished": attemptDeadline + alarmTime, "live": time.Second} {
		t.Run(name, func(t *testing.T) {
			runStations(t, 24, func(t *testing.T, f *virtualFleet) {
				initiator, members := f.stations[1], f.stations[21:24]
				first := initiator.openAttempt(buildYesRequest("key"), members...)
				f.runFor(delay)
				initiator.restartOn(newVirtualDisk())
				f.runFor(4 * time.Second)
				if second := initiator.openAttempt(buildYesRequest("key"), members...); second != first {
					t.Errorf("the repeated request returned %s, expected %s", second, first)
				}
				_, err := initiator.tryAttempt(decision.Request{IdempotencyKey: "key", Vote: protocol.VoteYes, Action: "open Q1"}, members...)
				f.requireCode(err, decision.CodeConflict)
				f.runFor(attemptDeadline + alarmTime)
				f.requireEventCounts(decision.EventProposed, 1, members...)
				if view, expected := initiator.getView(first), members[0].getView(first); view.Status != expected.Status {
					t.Errorf("the initiator has %s, and a member %s", view.Status, expected.Status)
				}
			})
		})
	}
}

func TestMembersStopARepeatThatARollbackHides(t *testing.T) {
	runStations(t, 5, func(t *testing.T, f *virtualFleet) {
		initiator, members := f.stations[1], f.stations[2:5]
		image := initiator.disk.clone()
		first := initiator.openAttempt(buildYesRequest("key"), members...)
		f.runFor(attemptDeadline + alarmTime)
		initiator.restartOn(image)
		f.runFor(4 * time.Second)
		second := initiator.openAttempt(buildYesRequest("key"), members...)
		f.runFor(attemptDeadline + alarmTime)
		if view := initiator.getView(second); view.Status != decision.StatusNoGo || view.Reason != decision.ReasonDuplicate || view.Note != first.String() {
			t.Errorf("the repeat has %s, reason %q and note %q; expected no_go as a duplicate of %s", view.Status, view.Reason, view.Note, first)
		}
		if third := initiator.openAttempt(buildYesRequest("key"), members...); third != first {
			t.Errorf("the next repeat returned %s, expected %s", third, first)
		}
		f.requireEventCounts(decision.EventExecute, 1, members...)
	})
}

func TestRepeatReplacesAnAttemptThatHasNotStarted(t *testing.T) {
	runStations(t, 5, func(t *testing.T, f *virtualFleet) {
		initiator, members := f.stations[1], f.stations[2:5]
		image := initiator.disk.clone()
		request := buildYesRequest("key")
		request.Deadline = time.Minute
		first := initiator.openAttempt(request, members...)
		f.runFor(time.Second)
		initiator.restartOn(image)
		f.runFor(4 * time.Second)
		second := initiator.openAttempt(request, members...)
		f.runFor(request.Deadline + alarmTime)
		f.requireEventCounts(decision.EventExecute, 1, members...)
		if view := members[0].getView(first); view.Reason != decision.ReasonDuplicate || view.Note != second.String() {
			t.Errorf("the first attempt has reason %q and note %q, expected a duplicate of %s", view.Reason, view.Note, second)
		}
	})
}

func TestIsolatedStationOnARolledBackLogWaitsForTheGroup(t *testing.T) {
	runStations(t, 4, func(t *testing.T, f *virtualFleet) {
		station, others := f.stations[3], f.stations[:3]
		id := others[0].openAttempt(buildYesRequest(""), f.stations...)
		f.runFor(500 * time.Millisecond)
		image := station.disk.clone()
		f.runFor(attemptDeadline - 600*time.Millisecond)
		station.restartOn(image)
		station.cutLink(time.Hour)
		f.runFor(alarmTime)
		if view := station.getView(id); view.Status != decision.StatusRecovering {
			t.Errorf("the isolated station has %s, expected recovering", view.Status)
		}
		f.requireEventCounts(decision.EventUnconfirmed, 1, others...)
		station.cutLink(0)
		f.runFor(time.Minute)
		if view := station.getView(id); view.Status != decision.StatusGo || view.Execution != decision.ExecutionUnknown {
			t.Errorf("after the outage the station has %s and the execution %q, expected go and unknown", view.Status, view.Execution)
		}
		f.requireEventCounts(decision.EventSplit, 0, station, others[0], others[1], others[2])
	})
}

func TestStalledReadsStopNoDecision(t *testing.T) {
	runStations(t, 4, func(t *testing.T, f *virtualFleet) {
		members := f.stations
		old := members[0].openAttempt(buildYesRequest(""), members...)
		f.runFor(attemptDeadline + alarmTime)
		for _, station := range members {
			station.isReadStalled = true
			_, err := station.tryGetView(old)
			f.requireCode(err, decision.CodeUnavailable)
		}
		members[0].openAttempt(buildYesRequest(""), members...)
		f.runFor(attemptDeadline + alarmTime)
		f.requireEventCounts(decision.EventCompleted, 2, members...)
	})
}

func TestClonedStationGivesNoGoAndAnAlarm(t *testing.T) {
	const stationCount = 4
	// Every station takes its turn, and so does the relay.
	for index := range stationCount {
		for name, startsFirst := range map[string]bool{"before": true, "during": false} {
			t.Run(fmt.Sprint(index, " ", name), func(t *testing.T) {
				runStations(t, stationCount, func(t *testing.T, f *virtualFleet) {
					members, original := f.stations, f.stations[index]
					initiator := members[(index+1)%stationCount]
					if !startsFirst {
						initiator.openAttempt(buildYesRequest(""), members...)
					}
					clone := original.startClone(100)
					if startsFirst {
						f.runFor(4 * time.Second)
						initiator.openAttempt(buildYesRequest(""), members...)
					}
					f.runFor(attemptDeadline + alarmTime)
					f.requireEventCounts(decision.EventExecute, 0, f.nodes...)
					for _, holder := range []*virtualNode{original, clone} {
						if status := holder.getStatus(); status.Ready || !slices.Equal(status.ClonedStations, []fleet.StationID{original.row.ID}) {
							t.Errorf("the holder at %v: Ready = %v, ClonedStations = %v", holder.row.Address, status.Ready, status.ClonedStations)
						}
					}

					clone.stopProcess()
					f.runFor(time.Minute)
					initiator.openAttempt(buildYesRequest(""), members...)
					f.runFor(attemptDeadline + alarmTime)
					f.requireEventCounts(decision.EventCompleted, 1, members...)
				})
			})
		}
	}
}

// The original hears nothing more, so only its own keepalives can show that it is alive.
func TestCloneAtOriginalsAddressGivesNoGo(t *testing.T) {
	const stationCount = 4
	for index := range stationCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runStations(t, stationCount, func(t *testing.T, f *virtualFleet) {
				members, original := f.stations, f.stations[index]
				f.runFor(time.Minute)
				clone := original.startClone(original.row.Address.Port())
				f.runFor(15 * time.Second)
				if status := clone.getStatus(); status.Ready || !slices.Equal(status.ClonedStations, []fleet.StationID{original.row.ID}) {
					t.Errorf("the clone has Ready = %v and ClonedStations = %v", status.Ready, status.ClonedStations)
				}
				_, _ = members[(index+1)%stationCount].tryAttempt(buildYesRequest(""), members...) // A refusal switches nothing either.
				f.runFor(attemptDeadline + alarmTime)
				f.requireEventCounts(decision.EventExecute, 0, f.nodes...)
			})
		})
	}
}

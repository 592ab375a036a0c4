package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

func assertCode(t *testing.T, err error, expected decision.ErrorCode) {
	t.Helper()
	if refusal, ok := errors.AsType[*decision.Error](err); !ok || refusal.Code != expected {
		t.Errorf("error = %v, expected the code %s", err, expected)
	}
}

func TestRepeatedKeyAfterDiskLossExecutesOnce(t *testing.T) {
	for name, delay := range map[string]time.Duration{"finished": decisionDeadline + settleTime, "live": time.Second} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 24)
			initiator, members := n.processes[1], n.processes[21:24]
			first := initiator.openDecision("key", members...)
			n.runFor(delay)
			initiator = initiator.restartOn(recovery.NewEmptyDisk())
			n.runFor(4 * time.Second)
			if second := initiator.openDecision("key", members...); second != first {
				t.Errorf("the repeated request returned %s, expected %s", second, first)
			}
			_, err := initiator.tryOpen("key", "open Q1", members...)
			assertCode(t, err, decision.CodeConflict)
			n.runFor(decisionDeadline + settleTime)
			n.assertEventCounts(decision.EventProposed, 1, members...)
			if view, expected := initiator.getView(first), members[0].getView(first); view.Status != expected.Status {
				t.Errorf("the initiator has %s, and a member %s", view.Status, expected.Status)
			}
		})
	}
}

func TestMembersStopARepeatThatARollbackHides(t *testing.T) {
	n := startNetwork(t, 5)
	initiator, members := n.processes[1], n.processes[2:5]
	image := initiator.disk.CopyImage()
	first := initiator.openDecision("key", members...)
	n.runFor(decisionDeadline + settleTime)
	initiator = initiator.restartOn(image)
	n.runFor(4 * time.Second)
	second := initiator.openDecision("key", members...)
	n.runFor(decisionDeadline + settleTime)
	if view := initiator.getView(second); view.Status != decision.StatusNoGo || view.Reason != decision.ReasonDuplicate || view.Note != first.String() {
		t.Errorf("the repeat has %s, reason %q and note %q; expected no_go as a duplicate of %s", view.Status, view.Reason, view.Note, first)
	}
	if third := initiator.openDecision("key", members...); third != first {
		t.Errorf("the next repeat returned %s, expected %s", third, first)
	}
	n.assertEventCounts(decision.EventExecute, 1, members...)
}

func TestRepeatReplacesAnAttemptThatHasNotStarted(t *testing.T) {
	n := startNetwork(t, 5)
	initiator, members := n.processes[1], n.processes[2:5]
	image := initiator.disk.CopyImage()
	n.deadline = time.Minute
	first := initiator.openDecision("key", members...)
	n.runFor(time.Second)
	initiator = initiator.restartOn(image)
	n.runFor(4 * time.Second)
	second := initiator.openDecision("key", members...)
	n.runFor(n.deadline + settleTime)
	n.assertEventCounts(decision.EventExecute, 1, members...)
	if view := members[0].getView(first); view.Reason != decision.ReasonDuplicate || view.Note != second.String() {
		t.Errorf("the first attempt has reason %q and note %q, expected a duplicate of %s", view.Reason, view.Note, second)
	}
}

func TestIsolatedStationOnARolledBackLogWaitsForTheGroup(t *testing.T) {
	n := startNetwork(t, 4)
	p, others := n.processes[3], n.processes[:3]
	id := others[0].openDecision("", n.processes...)
	n.runFor(500 * time.Millisecond)
	image := p.disk.CopyImage()
	n.runFor(decisionDeadline - 600*time.Millisecond)
	p = p.restartOn(image)
	p.isDark = true
	n.runFor(settleTime)
	if view := p.getView(id); view.Status != decision.StatusRecovering {
		t.Errorf("the isolated station has %s, expected recovering", view.Status)
	}
	n.assertEventCounts(decision.EventUnconfirmed, 1, others...)
	p.isDark = false
	n.runFor(time.Minute)
	if view := p.getView(id); view.Status != decision.StatusGo || view.Execution != decision.ExecutionUnknown {
		t.Errorf("after the outage the station has %s and the execution %q, expected go and unknown", view.Status, view.Execution)
	}
	n.assertEventCounts(decision.EventSplit, 0, p, others[0], others[1], others[2])
}

func TestStalledReadsStopNoDecision(t *testing.T) {
	n := startNetwork(t, 4)
	members := n.processes
	old := members[0].openDecision("", members...)
	n.runFor(decisionDeadline + settleTime)
	for _, p := range members {
		p.isReadStalled = true
		_, err := finishCall(p, func(now clock.Now) (decision.View, error) { return p.Get(now, old) })
		assertCode(t, err, decision.CodeUnavailable)
	}
	members[0].openDecision("", members...)
	n.runFor(decisionDeadline + settleTime)
	n.assertEventCounts(decision.EventCompleted, 2, members...)
}

func TestClonedStationGivesNoGoAndAnAlarm(t *testing.T) {
	const stationCount = 4
	// Every station takes its turn, and so does the relay.
	for index := range stationCount {
		for name, startsFirst := range map[string]bool{"before": true, "during": false} {
			t.Run(fmt.Sprint(index, " ", name), func(t *testing.T) {
				n := startNetwork(t, stationCount)
				members, original := n.processes, n.processes[index]
				initiator := members[(index+1)%stationCount]
				if !startsFirst {
					initiator.openDecision("", members...)
				}
				clone := n.startProcess(original.station.ID, makeAddress(100), original.disk.CopyImage())
				if startsFirst {
					n.runFor(4 * time.Second)
					initiator.openDecision("", members...)
				}
				n.runFor(decisionDeadline + settleTime)
				n.assertEventCounts(decision.EventExecute, 0, n.processes...)
				for _, holder := range []*process{original, clone} {
					if status := holder.getStatus(); status.Ready || !slices.Equal(status.ClonedStations, []fleet.StationID{original.station.ID}) {
						t.Errorf("the holder at %v: Ready = %v, ClonedStations = %v", holder.address, status.Ready, status.ClonedStations)
					}
				}

				clone.isStopped = true
				n.runFor(time.Minute)
				initiator.openDecision("", members...)
				n.runFor(decisionDeadline + settleTime)
				n.assertEventCounts(decision.EventCompleted, 1, members...)
			})
		}
	}
}

// The original hears nothing more, so only its own keepalives can show that it is alive.
func TestCloneAtOriginalsAddressGivesNoGo(t *testing.T) {
	const stationCount = 4
	for index := range stationCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			n := startNetwork(t, stationCount)
			members, original := n.processes, n.processes[index]
			n.runFor(time.Minute)
			clone := n.startProcess(original.station.ID, original.address, original.disk.CopyImage())
			n.runFor(15 * time.Second)
			if status := clone.getStatus(); status.Ready || !slices.Equal(status.ClonedStations, []fleet.StationID{original.station.ID}) {
				t.Errorf("the clone has Ready = %v and ClonedStations = %v", status.Ready, status.ClonedStations)
			}
			_, _ = members[(index+1)%stationCount].tryOpen("", "close Q1", members...) // A refusal switches nothing either.
			n.runFor(decisionDeadline + settleTime)
			n.assertEventCounts(decision.EventExecute, 0, n.processes...)
		})
	}
}

package centre_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func (f *virtualFleet) buildAutomaticRetry(previous decision.ID) decision.Request {
	retry := buildOrder(f.stations...)
	retry.RetryOf, retry.IdempotencyKey = previous, "retry-of-"+previous.String()
	return retry
}

func buildExplicitRetry(previous decision.ID, members ...*virtualNode) decision.Request {
	retry := buildOrder(members...)
	retry.RetryOf, retry.IdempotencyKey = previous, "order-7-b"
	return retry
}

func TestCancellationThatTheInitiatorMissedStopsAnAutomaticRetry(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		initiator, canceller := f.stations[1], f.stations[2]
		first := f.openDecision(initiator, buildOrder(f.stations...))
		f.runFor(time.Second)
		canceller.cutLink(orderDuration)
		require.NoError(f.t, f.tryCancel(canceller, first))
		canceller.startProcess()
		f.runFor(orderDuration + 20*time.Second)
		retry := f.openDecision(initiator, f.buildAutomaticRetry(first))
		f.requireExecutionCount(0)
		view := f.getView(initiator, retry)
		require.Equal(f.t, []any{decision.ReasonCancelled, cancellationNote}, []any{view.Reason, view.Note}, "reason and note")
	})
}

func TestCancellationOfAnEndedAttemptStopsOnlyAutomaticRetries(t *testing.T) {
	t.Parallel()
	for _, restartCount := range []int{0, 2} {
		runVirtualFleet(t, 4, func(f *virtualFleet) {
			initiator, canceller := f.stations[1], f.stations[2]
			first := f.runVetoedDecision(initiator, buildOrder(f.stations...))
			if restartCount > 0 {
				canceller.startProcess()
			}
			require.NoError(f.t, f.tryCancel(canceller, first))
			if restartCount > 1 {
				canceller.startProcess()
				f.runFor(5 * time.Second)
			}
			stopped := f.openDecision(initiator, f.buildAutomaticRetry(first))
			f.requireExecutionCount(0)
			requested := f.runVetoedDecision(initiator, buildExplicitRetry(stopped, f.stations...))
			f.openDecision(initiator, f.buildAutomaticRetry(requested))
			f.requireExecutionCount(1)
		})
	}
}

func TestCancellationOfAnEarlierAttemptEndsTheOpenRetry(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 4, func(f *virtualFleet) {
			first := f.runVetoedDecision(f.stations[0], buildOrder(f.stations...))
			f.openDecision(f.stations[1], buildExplicitRetry(first, f.stations[1:]...))
			require.NoError(f.t, f.tryCancel(map[bool]operatorAPI{true: f.centres[0], false: f.stations[2]}[isAtCentre], first))
			f.requireExecutionCount(0)
		})
	}
}

func TestCancellationIsTooLateOnceARetryHasStartedItsLevels(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[0], buildOrder(f.stations...))
		retry := f.openDecision(f.stations[1], buildExplicitRetry(first, f.stations[1:]...))
		f.runFor(f.getView(f.stations[1], retry).Spec.CommitAt + 100*time.Millisecond)
		// The first station is left out of the retry.
		for _, node := range []operatorAPI{f.stations[2], f.centres[0], f.stations[0]} {
			err := f.tryCancel(node, first)
			f.requireCode(err, decision.CodeTooLate)
			require.ErrorContains(f.t, err, retry.String())
		}
		f.requireExecutionCount(1)
	})
}

func TestCentreCancelsAtTheOnlyMemberThatAnswers(t *testing.T) {
	t.Parallel()
	for _, hasReports := range []bool{true, false} {
		runVirtualFleet(t, 9, func(f *virtualFleet) {
			centreNode := f.nodes[len(f.stations)]
			centreNode.receiveFeed = func(received feed.Envelope) {
				message, _ := feed.Decode(received.Payload)
				if _, isReport := message.(*feed.Report); hasReports || !isReport {
					f.centres[0].Receive(received)
				}
			}
			id := f.openDecision(f.stations[1], buildOrder(f.stations...))
			f.runFor(time.Second)
			for _, station := range f.stations[:8] {
				station.cutLink(12 * time.Second)
			}
			require.NoError(f.t, f.tryCancel(f.centres[0], id))
			f.requireExecutionCount(0)
		})
	}
}

func TestEveryMemberLearnsOfACancellationAfterAnOutage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cutIndex int
		outage   time.Duration
	}{"member": {3, 4 * time.Second}, "member until after the deadline": {3, time.Minute}, "canceller until after the deadline": {2, time.Minute}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 4, func(f *virtualFleet) {
				id := f.openDecision(f.stations[1], buildOrder(f.stations...))
				f.runFor(time.Second)
				f.stations[test.cutIndex].cutLink(test.outage)
				require.NoError(f.t, f.tryCancel(f.stations[2], id))
				f.runFor(2 * test.outage)
				for _, station := range f.stations {
					view := f.getView(station, id)
					require.Equal(f.t, []any{decision.StatusNoGo, cancellationNote}, []any{view.Status, view.Note}, "status and note at "+station.row.Name)
				}
			})
		})
	}
}

func TestMemberCancelsBeforeItsProposalArrives(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 9, func(f *virtualFleet) {
		canceller, ids := f.stations[8], []decision.ID(nil)
		// The relay queues the invitations of a burst.
		for index := range 200 {
			order := buildOrder(f.stations...)
			order.Action, order.IdempotencyKey, order.Deadline = strings.Repeat("x", decision.MaxActionBytes), "", 2*time.Minute
			f.stations[index%8].startCall(func(now clock.Now) error {
				id, err := f.stations[index%8].engine.Open(now, order)
				if err == nil {
					ids = append(ids, id)
				}
				return err
			})
		}
		f.runFor(time.Second)
		ids = slices.DeleteFunc(ids, func(id decision.ID) bool {
			_, isInvited := canceller.disk.records[id]
			return isInvited || f.stations[id.Initiator()-1].disk.records[id].Reason == decision.ReasonRefused
		})
		if len(ids) == 0 {
			f.t.Fatal("no invitation is still queued")
		}
		id := ids[len(ids)-1]
		require.NoError(f.t, f.tryCancel(canceller, id))
		require.Equal(f.t, protocol.VoteNo, canceller.disk.records[id].Vote, "saved vote")
		f.runFor(2 * time.Second)
		view := f.getView(f.stations[id.Initiator()-1], id)
		require.Equal(f.t, []any{decision.ReasonCancelled, cancellationNote}, []any{view.Reason, view.Note}, "reason and note at the initiator")
		f.requireCode(f.tryCancel(canceller, decision.NewID(time.Now(), 1, [decision.IDRandomBytes]byte{})), decision.CodeNotFound)
	})
}

package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestCancellationCoversARetryWhoseOpeningCallIsWaiting(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
			opener, retry := operatorAPI(f.stations[4]), buildExplicitRetry(first, f.stations[1], f.stations[2], f.stations[4])
			if isAtCentre {
				opener, retry = f.centres[0], buildExplicitRetry(first, f.stations[2:]...)
				f.nodes[len(f.stations)].cutLink(2 * time.Second)
			} else {
				f.stations[4].cutLink(2 * time.Second)
			}
			opened := make(chan error, 1)
			go func() {
				_, _, err := opener.Open(f.t.Context(), retry)
				opened <- err
			}()
			f.runFor(300 * time.Millisecond)
			require.NoError(f.t, f.tryCancel(f.stations[2], first))
			f.requireExecutionCount(0)
			require.NoError(f.t, <-opened)
		})
	}
}

func TestCancellationCoversAnEarlierRetryFromAClockThatIsAhead(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator := f.stations[2]
		initiator.clockOffset = 350 * time.Millisecond
		first := f.runVetoedDecision(f.stations[3], buildOrder(f.stations[2:]...))
		initiator.cutAfterOpening = 8 * time.Second
		go func() { _, _, _ = initiator.Open(f.t.Context(), buildExplicitRetry(first, f.stations[1:3]...)) }()
		f.runFor(200 * time.Millisecond)
		require.True(f.t, initiator.isCutOff(), "the retry is on its initiator's disk")
		require.NoError(f.t, f.tryCancel(f.stations[3], first))
		f.stations[3].stopProcess() // Its notices would have the time at which the call ended.
		f.requireExecutionCount(0)
	})
}

func TestDelayedCallOfACentreCancelsNoLaterRetry(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		leftOut := f.stations[2]
		first := f.runVetoedDecision(f.stations[3], buildOrder(f.stations[2:]...))
		leftOut.cutLink(20 * time.Second)
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		f.runFor(12 * time.Second)
		f.openDecision(f.stations[3], buildExplicitRetry(first, f.stations[3:]...))
		f.requireExecutionCount(1)
		require.False(f.t, leftOut.disk.records[first].CancelledAt.IsZero(), "the call has arrived")
	})
}

func TestOnlyATestRetriesATest(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		order := buildOrder(f.stations...)
		order.Test = true
		retry := buildExplicitRetry(f.runVetoedDecision(f.stations[0], order), f.stations...)
		_, err := f.tryOpen(f.stations[0], retry)
		f.requireCode(err, decision.CodeConflict)
		retry.Test = true
		f.openDecision(f.stations[0], retry)
	})
}

func TestCancellationCoversTheAutomaticRetryOfAWaitingRetry(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			members, canceller := f.stations[2:], f.stations[3]
			first := f.runVetoedDecision(members[0], buildOrder(members...))
			f.nodes[len(f.stations)].cutLink(2500 * time.Millisecond)
			canceller.partition, members[2].partition = 1, 1
			opened := make(chan decision.ID, 1)
			go func() {
				view, _, _ := f.centres[0].Open(f.t.Context(), buildExplicitRetry(first, members...))
				opened <- view.Spec.ID
			}()
			f.runFor(300 * time.Millisecond)
			require.NoError(f.t, f.tryCancel(canceller, first))
			f.requireExecutionCount(0)
			requested := <-opened
			require.True(f.t, requested.CreatedAt().After(canceller.disk.records[first].CancelledAt), "the retry is created after the cancellation")
			if canceller.partition, members[2].partition = 0, 0; isRestarted {
				members[0].startProcess()
			}
			f.runFor(5 * time.Second)
			automatic := f.buildAutomaticRetry(requested)
			automatic.Members = buildOrder(members...).Members
			id := f.openDecision(members[0], automatic)
			f.requireExecutionCount(0)
			require.Equal(f.t, decision.ReasonCancelled, f.getView(members[0], id).Reason, "reason")
		})
	}
}

func TestCancellationFromASlowerClockCoversAWaitingRetry(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
			opener, retry := operatorAPI(f.stations[2]), buildExplicitRetry(first, f.stations[2:4]...)
			if isAtCentre {
				opener, retry = f.centres[0], buildExplicitRetry(first, f.stations[2:]...)
				f.nodes[len(f.stations)].cutLink(2 * time.Second)
			} else {
				f.stations[4].stopProcess() // The opening call waits for it.
			}
			f.stations[3].clockOffset = -400 * time.Millisecond
			requestedAt := time.Now().Add(f.stations[3].clockOffset)
			opened := make(chan decision.ID, 1)
			go func() {
				view, _, _ := opener.Open(f.t.Context(), retry)
				opened <- view.Spec.ID
			}()
			f.runFor(100 * time.Millisecond)
			cancelled := make(chan error, 1)
			go func() {
				_, err := f.stations[3].Cancel(f.t.Context(), first, cancellationNote, "operator")
				cancelled <- err
			}()
			f.runFor(100 * time.Millisecond)
			if !isAtCentre {
				f.stations[4].startProcess()
			}
			f.requireExecutionCount(0)
			require.NoError(f.t, <-cancelled)
			record := f.stations[2].disk.records[<-opened]
			require.Equal(f.t, decision.ReasonCancelled, record.Reason, "reason")
			require.True(f.t, record.Spec.RequestedRetry.CreatedAt().Before(requestedAt), "the retry is dated before its request by the slower clock")
		})
	}
}

func TestRetryRightAfterACancellationAtTheSameNodeSwitches(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			node := map[bool]operatorAPI{true: f.centres[0], false: f.stations[2]}[isAtCentre]
			first := f.runVetoedDecision(node, buildOrder(f.stations[2:]...))
			require.NoError(f.t, f.tryCancel(node, first))
			f.openDecision(node, buildExplicitRetry(first, f.stations[2:]...))
			f.requireExecutionCount(1)
		})
	}
}

func TestCancellationCoversARetryThatWaitsForTheLookupOfItsKey(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		added, initiator := f.stations[1], f.stations[2]
		earlier := buildOrder(f.stations[2:]...)
		earlier.IdempotencyKey = "order-6"
		f.runVetoedDecision(initiator, earlier)
		f.runFor(orderDuration)
		initiator.disk = newVirtualDisk()
		initiator.startProcess()
		f.runFor(orderDuration)
		first := f.runVetoedDecision(initiator, buildOrder(f.stations[2:]...))
		f.runFor(3 * time.Second)
		initiator.clockOffset = 400 * time.Millisecond
		added.cutLink(500 * time.Millisecond)
		opened := make(chan error, 1)
		go func() {
			_, _, err := initiator.Open(f.t.Context(), buildExplicitRetry(first, f.stations[1:]...))
			opened <- err
		}()
		f.runFor(100 * time.Millisecond)
		require.NoError(f.t, f.tryCancel(f.stations[3], first))
		require.Zero(f.t, len(opened), "answers to the opening call")
		f.requireExecutionCount(0)
		require.NoError(f.t, <-opened)
	})
}

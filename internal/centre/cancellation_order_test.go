package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestSecondCancellationWithinTheClockMarginCoversARetry(t *testing.T) {
	t.Parallel()
	// The second cancellation is dated before the first, at the same time, and after it.
	for _, pause := range []time.Duration{50, 160, 170, 180, 200} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator := f.stations[2]
			initiator.clockOffset = 400 * time.Millisecond
			first := f.runVetoedDecision(f.stations[3], buildOrder(f.stations[2:]...))
			require.NoError(f.t, f.tryCancel(initiator, first))
			f.runFor(pause * time.Millisecond)
			initiator.cutAfterOpening = 8 * time.Second
			go func() { _, _, _ = initiator.Open(f.t.Context(), buildExplicitRetry(first, f.stations[1:3]...)) }()
			f.runFor(200 * time.Millisecond)
			require.True(f.t, initiator.isCutOff(), "the retry is on its initiator's disk")
			require.NoError(f.t, f.tryCancel(f.stations[3], first))
			f.stations[3].stopProcess()
			f.requireExecutionCount(0)
		})
	}
}

func TestSlightlyLateCallOfACentreCancelsNoLaterRetry(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 2 * time.Second} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			first, late := f.runVetoedDecision(f.stations[3], buildOrder(f.stations[2:]...)), f.stations[4]
			require.NoError(f.t, f.tryCancel(f.centres[0], first))
			issuedAt := late.disk.records[first].CancelledAt
			heldCall := feed.Encode(&feed.Call{ID: 1, Operation: feed.OperationCancel, Decision: first, Note: cancellationNote, IssuedAt: issuedAt})
			f.runFor(pause)
			f.openDecision(f.stations[3], buildExplicitRetry(first, f.stations[2:]...))
			f.runFor(time.Second)
			f.centres[0].SendMessages([]feed.Envelope{{Peer: late.row.ID, Payload: heldCall, IsUrgent: true}})
			f.requireExecutionCount(1)
		})
	}
}

func TestRetryAtACentreJustAfterAStationsCancellationSwitches(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[3], buildOrder(f.stations[2:]...))
		require.NoError(f.t, f.tryCancel(f.stations[3], first))
		f.openDecision(f.centres[0], buildExplicitRetry(first, f.stations[2:]...))
		f.requireExecutionCount(1)
	})
}

func TestRetryAfterOwnCancellationAtASlowCentreSwitches(t *testing.T) {
	t.Parallel()
	for _, leftOutCount := range []int{0, 1} {
		runVirtualFleet(t, 3, func(f *virtualFleet) {
			for _, station := range f.stations {
				station.clockOffset = 300 * time.Millisecond
			}
			first := f.runVetoedDecision(f.centres[0], buildOrder(f.stations...))
			require.NoError(f.t, f.tryCancel(f.centres[0], first))
			f.openDecision(f.centres[0], buildExplicitRetry(first, f.stations[leftOutCount:]...))
			f.requireExecutionCount(1)
		})
	}
}

func TestSmallerRetryRightAfterACentreHasEndedItsOwnDecisionSwitches(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		first := f.openDecision(f.centres[0], buildOrder(f.stations...))
		f.runFor(time.Second)
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		f.openDecision(f.centres[0], buildExplicitRetry(first, f.stations[:3]...))
		f.requireExecutionCount(1)
	})
}

func TestAutomaticRetryInheritsTheCancellationsThatItsCallerFollowed(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[0], buildOrder(f.stations...))
		require.NoError(f.t, f.tryCancel(f.stations[1], first))
		requested := f.runVetoedDecision(f.stations[0], buildExplicitRetry(first, f.stations...))
		for _, station := range f.stations {
			station.startProcess()
		}
		f.runFor(orderDuration)
		f.openDecision(f.stations[0], f.buildAutomaticRetry(requested))
		f.requireExecutionCount(1)
	})
}

func TestCancellationAtACentreWithAWrongClockCoversAWaitingRetry(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		for _, node := range f.nodes {
			node.clockOffset = 3 * time.Second // Only the centres' own code has the unchanged time.
		}
		f.runFor(orderDuration)
		initiator := f.stations[2]
		first := f.runVetoedDecision(initiator, buildOrder(f.stations[2:]...))
		initiator.cutAfterOpening = 12 * time.Second
		go func() { _, _, _ = initiator.Open(f.t.Context(), buildExplicitRetry(first, f.stations[1:3]...)) }()
		f.runFor(200 * time.Millisecond)
		require.True(f.t, initiator.isCutOff(), "the retry is on its initiator's disk")
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		f.requireExecutionCount(0)
	})
}

func TestCancellationCoversARetryWhoseStationIsStillFetchingThePreviousAttempt(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator := f.stations[0]
		first := f.runVetoedDecision(f.stations[1], buildOrder(f.stations...))
		f.runFor(orderDuration)
		initiator.clockOffset = 400 * time.Millisecond
		// This is the repetition of an opening call that has waited since before the cancellation.
		retry := buildExplicitRetry(first, f.stations...)
		retry.ReceivedAt = time.Now().Add(initiator.clockOffset)
		f.runFor(100 * time.Millisecond)
		require.NoError(f.t, f.tryCancel(f.stations[1], first))
		id := f.openDecision(initiator, retry)
		f.requireExecutionCount(0)
		require.Equal(f.t, decision.ReasonCancelled, f.getView(initiator, id).Reason, "reason")
	})
}

func TestCallOfARetryIsNotDatedAfterAPossibleRestart(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		for _, station := range f.stations {
			station.clockOffset = -400 * time.Millisecond
		}
		first := f.runVetoedDecision(f.centres[0], buildOrder(f.stations...))
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		var issuedAt time.Time
		f.observeCall = func(_ *virtualNode, _ feed.Envelope, call *feed.Call) {
			if call.Operation == feed.OperationOpen {
				issuedAt = call.IssuedAt
			}
		}
		f.openDecision(f.centres[0], buildExplicitRetry(first, f.stations...))
		// A restarted station refuses a call that is dated less than twice max_clock_error after its start.
		require.True(f.t, issuedAt.Before(time.Now().Add(f.stations[0].clockOffset)), "the call is dated in the initiator's past")
	})
}

func TestCancellationAtASlightlySlowCentreCoversARetryAtAFastStation(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		for _, node := range f.nodes {
			node.clockOffset = 750 * time.Millisecond
		}
		initiator := f.stations[2]
		initiator.clockOffset += 350 * time.Millisecond
		f.runFor(orderDuration)
		first := f.runVetoedDecision(f.stations[3], buildOrder(f.stations[2:]...))
		initiator.cutAfterOpening = 12 * time.Second
		go func() { _, _, _ = initiator.Open(f.t.Context(), buildExplicitRetry(first, f.stations[1:3]...)) }()
		f.runFor(200 * time.Millisecond)
		require.True(f.t, initiator.isCutOff(), "the retry is on its initiator's disk")
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		f.requireExecutionCount(0)
	})
}

func TestLoneCancellationSucceedsAtASlowCentre(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		for _, node := range f.nodes {
			node.clockOffset = 1500 * time.Millisecond
		}
		f.runFor(orderDuration)
		first := f.openDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.runFor(3 * time.Second)
		f.stations[3].partition, f.stations[4].partition = 1, 1
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		f.requireExecutionCount(0)
	})
}

func TestCancellationAtAFastCentreCoversNoLaterRetry(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		first := f.openDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.runFor(3 * time.Second)
		f.stations[4].cutLink(7 * time.Second)
		call := feed.Encode(&feed.Call{ID: 1, Operation: feed.OperationCancel, Decision: first, Note: cancellationNote, IssuedAt: time.Now().Add(time.Hour)})
		f.centres[0].SendMessages([]feed.Envelope{{Peer: f.stations[2].row.ID, Payload: call, IsUrgent: true}})
		f.requireExecutionCount(0)
		f.openDecision(f.stations[2], buildExplicitRetry(first, f.stations[2:]...))
		f.requireExecutionCount(1)
	})
}

func TestCancellationKeepsItsTimeAtAMemberWithASlowClock(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		slowMember, initiator := f.stations[3], f.stations[4]
		first := f.runVetoedDecision(slowMember, buildOrder(slowMember, initiator))
		slowMember.clockOffset = -4 * time.Second
		f.runFor(10 * time.Second)
		initiator.cutAfterOpening = 12 * time.Second
		f.openDecision(initiator, buildExplicitRetry(first, f.stations[2], initiator))
		f.runFor(time.Second)
		slowMember.extraSyncTime = 20 * time.Millisecond // With syncs as fast as reads, a replaced time would advance with each.
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		f.requireExecutionCount(0)
	})
}

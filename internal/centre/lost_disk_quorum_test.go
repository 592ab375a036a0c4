package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func (n *virtualNode) replaceDisk() {
	n.disk = newVirtualDisk()
	n.startProcess()
}

// dropReports keeps all reports from the first centre, until the returned function is called.
func (f *virtualFleet) dropReports() (restore func()) {
	node := f.nodes[len(f.stations)]
	node.receiveFeed = func(received feed.Envelope) {
		message, _ := feed.Decode(received.Payload)
		if _, isReport := message.(*feed.Report); !isReport {
			f.centres[0].Receive(received)
		}
	}
	return func() { node.receiveFeed = f.centres[0].Receive }
}

func TestMemberThatLostARetryWithGoConfirmsNoCancellation(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.runFor(orderDuration)
		retry := buildExplicitRetry(first, f.stations[2:]...)
		retry.VoteTime, retry.CancelTime, retry.RideThrough, retry.Deadline = 0, nil, 20*time.Second, 28*time.Second
		id := f.openDecision(f.stations[2], retry)
		f.runFor(8 * time.Second)
		require.Equal(f.t, protocol.GroupAllGo, f.getView(f.stations[2], id).Group, "group of the retry")
		f.stations[4].replaceDisk()
		f.runFor(8 * time.Second)
		f.requireCode(f.tryCancel(f.stations[4], first), decision.CodeTooLate)
		f.requireExecutionCount(1)
	})
}

func TestCentreDoesNotCountAMemberThatLostItsDisk(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.centres[0], buildOrder(f.stations[2:]...))
		f.runFor(orderDuration)
		f.dropReports()
		f.stations[4].stopProcess()
		f.nodes[len(f.stations)+1].stopProcess()
		f.openDecision(f.stations[2], buildExplicitRetry(first, f.stations[2:4]...))
		f.requireExecutionCount(1)
		f.stations[2].stopProcess()
		f.stations[0].startProcess() // The relay drops the messages that it holds.
		f.runFor(5 * time.Second)
		f.stations[3].replaceDisk()
		f.stations[4].startProcess()
		f.runFor(10 * time.Second)
		_, err := f.findSwitchingAttempt(f.centres[0], first)
		f.requireCode(err, decision.CodeTimeout)
	})
}

func TestNewKeyOpensOnSlowLinksAfterADiskLoss(t *testing.T) {
	t.Parallel()
	runVirtualFleetOnLinks(t, 5, fleet.Link{Rate: fleet.Mbit, Delay: 300 * time.Millisecond}, func(f *virtualFleet) {
		f.runFor(30 * time.Second)
		request := decision.Request{Action: "close tie 14", Members: buildOrder(f.stations[2:]...).Members, Rounds: 10, IdempotencyKey: "order-7"}
		f.openDecision(f.stations[2], request)
		f.runFor(3 * time.Minute)
		f.stations[2].replaceDisk()
		f.runFor(time.Minute)
		request.IdempotencyKey = "order-8"
		f.openDecision(f.stations[2], request)
	})
}

func TestCentreDeniesASwitchOnceItHasTheReportOfEachRetry(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		restoreReports := f.dropReports()
		first := f.runVetoedDecision(f.stations[1], buildOrder(f.stations...))
		retry := f.runVetoedDecision(f.stations[1], buildExplicitRetry(first, f.stations[1:]...))
		for _, expected := range []decision.ID{retry, {}} {
			f.runFor(time.Minute)
			other, err := f.findSwitchingAttempt(f.centres[0], first)
			require.NoError(f.t, err)
			require.Equal(f.t, expected, other, "attempt that may switch")
			restoreReports()
		}
	})
}

func TestCentreKeepsAVetoBesideAMemberThatWasDrained(t *testing.T) {
	t.Parallel()
	for _, stations := range [][]fleet.StationID{{1, 2}, {2, 1}} {
		s := startScriptedFleet(t)
		drained := decision.Record{Spec: s.newIncident("").Spec, Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Reason: decision.ReasonDraining}
		vetoed := drained
		vetoed.Vote, vetoed.Reason, vetoed.Note, vetoed.HeldUpBy = protocol.VoteNo, decision.ReasonVetoed, cancellationNote, 0b10
		for _, station := range stations {
			s.saveReports(s.newReport(station, feed.NewRecordEntry([]*decision.Record{&drained, &vetoed}[station-1], station)))
		}
		view, err := s.centre.Get(t.Context(), drained.Spec.ID)
		require.NoError(t, err)
		require.Equal(t, []any{decision.ReasonVetoed, cancellationNote}, []any{view.Reason, view.Note}, "reason and note")
	}
}

func TestRerunIsARepeatAfterAMemberHasBecomeARelay(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		order := buildOrder(f.stations...)
		first := f.openDecision(f.stations[0], order)
		f.requireExecutionCount(1)
		rows := slices.Clone(f.fleet.Stations())
		rows[2].RelayOnly = true
		f.replaceFleet(rows, f.stations[:2])
		for _, node := range []operatorAPI{f.stations[1], f.centres[0]} {
			require.Equal(f.t, first, f.openDecision(node, order), "decision of the rerun")
		}
	})
}

func TestMemberThatLostItsOwnRetryFindsItAtTheReplacement(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator, replacement := f.stations[4], f.stations[1]
		first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.runFor(orderDuration)
		retry := buildExplicitRetry(first, initiator, replacement)
		retry.VoteTime, retry.CancelTime, retry.RideThrough, retry.Deadline = 0, nil, 20*time.Second, 28*time.Second
		id := f.openDecision(initiator, retry)
		f.runFor(8 * time.Second)
		initiator.replaceDisk()
		f.runFor(6 * time.Second)
		other, err := f.findSwitchingAttempt(initiator, first)
		require.NoError(f.t, err)
		require.Equal(f.t, id, other, "attempt that may switch")
		replacement.cutLink(time.Hour)
		f.runFor(time.Second)
		_, err = f.findSwitchingAttempt(initiator, first)
		f.requireCode(err, decision.CodeTimeout)
		f.requireExecutionCount(1)
	})
}

func TestKeyDoesNotSwitchAgainAfterAMemberHasGotANewID(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		order := buildOrder(f.stations[:3]...)
		f.openDecision(f.stations[0], order)
		f.requireExecutionCount(1)
		rows := slices.Clone(f.fleet.Stations())
		rows[3].Name = rows[2].Name
		f.stations[2].stopProcess()
		f.replaceFleet(slices.Delete(rows, 2, 3), f.stations[:2])
		for _, node := range []operatorAPI{f.stations[1], f.centres[0]} {
			_, err := f.tryOpen(node, order)
			f.requireCode(err, decision.CodeConflict)
		}
		f.stations[3].startProcess()
		f.runFor(15 * time.Second)
		repeat := f.openDecision(f.stations[3], order)
		f.requireExecutionCount(1)
		require.Equal(f.t, decision.ReasonDuplicate, f.getView(f.stations[3], repeat).Reason, "reason at the returned station")
	})
}

package centre_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestCentrePassesOnTheResultOfADeadMember(t *testing.T) {
	for result, expected := range map[decision.Result]decision.Confirmation{decision.ResultSwitched: decision.ConfirmationCompleted, decision.ResultFailed: decision.ConfirmationFailed} {
		runVirtualFleet(t, 3, func(f *virtualFleet) {
			cutOff, dying := f.stations[1], f.stations[2]
			dying.result = result
			request := buildOrder(cutOff, dying)
			request.Timing = decision.TimingFixed
			id := f.openDecision(dying, request)
			f.runFor(request.Deadline - 300*time.Millisecond)
			cutOff.cutLink(time.Minute)
			f.runFor(50 * time.Second)
			require.Equal(t, decision.ConfirmationUnconfirmed, cutOff.getView(id).Confirmation)
			dying.stopProcess()
			f.runFor(time.Minute)
			require.Equal(t, expected, f.getView(f.centres[0], id).Confirmation, "at the centre")
			require.Equal(t, expected, cutOff.getView(id).Confirmation, "at the member")
		})
	}
}

func TestCentrePassesOnTheProofOfAnUnproposedDecision(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator := f.stations[2]
		for _, station := range f.stations[:2] {
			station.cutLink(40 * time.Second)
		}
		id := initiator.openAttempt(decision.Request{Vote: protocol.VoteYes}, f.stations...)
		f.runFor(39 * time.Second)
		require.Equal(t, protocol.GroupAllNoGo, f.getView(f.centres[0], id).Group)
		initiator.replaceDisk()
		f.runFor(10 * time.Second)
		for _, station := range f.stations[:2] {
			f.runCall(func(ctx context.Context) { _, _ = station.ReadAction(ctx, id) })
		}
		f.runFor(time.Minute)
		for _, station := range f.stations {
			require.Equal(t, protocol.GroupAllNoGo, station.getView(id).Group, station.row.Name)
		}
	})
}

// abstainAndLoseDisk returns the view at a member that has abstained, after the replacement of its disk.
func (f *virtualFleet) abstainAndLoseDisk() decision.View {
	member := f.stations[2]
	member.vote = protocol.VoteNone
	id := f.openDecision(f.stations[0], buildOrder(f.stations...))
	f.runFor(time.Second)
	member.stopProcess()
	f.runFor(orderDuration)
	member.startProcess()
	f.runFor(20 * time.Second)
	require.Equal(f.t, decision.StatusAbstained, member.getView(id).Status)
	member.replaceDisk()
	f.runFor(20 * time.Second)
	return member.getView(id)
}

func TestAbstentionOutlastsADiskReplacement(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) { require.Equal(t, decision.StatusAbstained, f.abstainAndLoseDisk().Status) })
}

func TestKnownIssueAbstentionBecomesNoGoAfterADiskLossWithoutACentre(t *testing.T) {
	runStations(t, 3, func(t *testing.T, f *virtualFleet) {
		var violation error
		if view := f.abstainAndLoseDisk(); view.Status == decision.StatusNoGo {
			violation = fmt.Errorf("the outcome is %s, with the reason %s", view.Status, view.Reason)
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

func TestInitiatorGetsItsCallerBackAfterADiskReplacement(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator, request := f.stations[0], buildOrder(f.stations...)
		request.OpenedBy = "dispatcher"
		id := f.openDecision(initiator, request)
		f.runFor(orderDuration + time.Minute)
		initiator.replaceDisk()
		f.runFor(20 * time.Second)
		require.Equal(t, "dispatcher", initiator.getView(id).OpenedBy)
	})
}

func TestStationFetchesTheDecisionsOfADroppedBlock(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		initiator, damaged := f.stations[0], f.stations[1]
		droppedID := f.openDecision(initiator, buildOrder(f.stations...))
		f.runFor(orderDuration + time.Minute)
		require.True(t, damaged.disk.records[droppedID].Finished, "only a finished record is in the archive alone")
		damaged.stopProcess()
		request := buildOrder(f.stations...)
		request.Action, request.IdempotencyKey = "open tie 14", "order-8"
		missedID := f.openDecision(initiator, request)
		f.runFor(orderDuration + time.Second)
		delete(damaged.disk.records, droppedID)
		lostBefore := damaged.disk.lostBefore
		damaged.disk.droppedUntil = time.Now()
		damaged.startProcess()
		for index, id := range []decision.ID{droppedID, missedID} {
			require.Equal(t, decision.StatusRecovering, damaged.getView(id).Status)
			f.runFor(20 * time.Second)
			require.Equal(t, []decision.Status{decision.StatusGo, decision.StatusNoGo}[index], damaged.getView(id).Status)
		}
		require.Equal(t, decision.ConfirmationCompleted, damaged.getView(droppedID).Confirmation)
		require.Equal(t, lostBefore, damaged.disk.lostBefore, "the other records stay trusted")
		require.Len(t, damaged.executedIDs, 1)
	})
}

func TestKnownIssueRecoveredGoLosesItsSkew(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		member, request := f.stations[1], buildOrder(f.stations...)
		request.Timing, request.MaxSkew = decision.TimingEarliest, decision.MaxSkewLimit
		id := f.openDecision(f.stations[0], request)
		f.runFor(orderDuration + time.Minute)
		before := member.getView(id)
		require.Positive(t, before.Skew)
		member.replaceDisk()
		f.runFor(20 * time.Second)
		var violation error
		if after := member.getView(id); !after.ExecuteAt().Equal(before.ExecuteAt()) {
			violation = fmt.Errorf("execute_at has changed from %v to %v", before.ExecuteAt(), after.ExecuteAt())
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

func TestCentrePassesOnASplitWithADeadAbstainer(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		survivor, dying := f.stations[1], f.stations[2]
		spec := decision.Spec{
			ID: decision.NewID(time.Now(), survivor.row.ID, [decision.IDRandomBytes]byte{}), Members: []fleet.StationID{survivor.row.ID, dying.row.ID},
			Action: "close tie 14", Rounds: 10, VoteBy: time.Second, CommitAt: time.Second, SettleAt: 8 * time.Second, CloseAt: 9 * time.Second, Deadline: 10 * time.Second,
		}
		survivor.stopProcess()
		f.runFor(time.Minute)
		dying.disk.records[spec.ID] = decision.Record{
			Spec: spec, Threshold: 5, Durable: protocol.Durable{Vote: protocol.VoteYes, Level: 4, Outcome: protocol.OutcomeAbstained}, Reason: decision.ReasonRestarted, Group: protocol.GroupUncertain,
		}
		dying.startProcess()
		f.runFor(time.Minute)
		dying.stopProcess()
		survivor.disk.records[spec.ID] = decision.Record{Spec: spec, Threshold: 5, Durable: protocol.Durable{Vote: protocol.VoteYes, Level: 5}}
		survivor.startProcess()
		f.runFor(2 * time.Minute)
		require.Equal(t, protocol.GroupSplit, survivor.getView(spec.ID).Group)
		f.requireEventCounts(decision.EventSplit, 1, survivor)
	})
}

func TestKnownIssueLaterCrashBecomesTheCauseOfANoGo(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		absent := f.stations[2]
		absent.cutLink(time.Minute)
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(2 * time.Minute)
		require.Equal(t, decision.ReasonVotesMissing, f.getView(f.centres[0], id).Reason)
		absent.startProcess()
		f.runFor(5 * time.Second)
		absent.getView(id)
		f.runFor(time.Minute)
		var violation error
		if reason := f.getView(f.centres[0], id).Reason; reason == decision.ReasonRestarted {
			violation = fmt.Errorf("the reason has become %s", reason)
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestRepeatOfADuplicateLeavesTheDiskTrusted(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator, order := f.stations[1], buildOrder(f.stations...)
		id := f.runVetoedDecision(initiator, order)
		f.runFor(orderDuration)
		unrelated := f.openDecision(f.stations[0], decision.Request{Action: "open tie 9", Members: order.Members, Rounds: 10, Deadline: 30 * time.Second, RideThrough: 20 * time.Second})
		f.runFor(15 * time.Second)
		// The initiator had one member's NO as a duplicate before another member's veto.
		record, lostBefore := initiator.disk.records[id], initiator.disk.lostBefore
		record.Reason = decision.ReasonDuplicate
		initiator.disk.records[id] = record
		initiator.startProcess()
		f.runFor(5 * time.Second)
		require.NotEqual(f.t, id, f.openDecision(initiator, order), "repeat, to which a duplicate leaves its number")
		f.runFor(time.Second)
		require.Equal(f.t, lostBefore, initiator.disk.lostBefore, "time of the last disk loss")
		f.requireExecutionCount(2)
		require.Equal(f.t, decision.ResultSwitched, f.getView(initiator, unrelated).Result, "result of an unrelated decision")
	})
}

func TestRefusalFreesItsKeyAtAMemberThatVetoedFirst(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator, order := f.stations[1], buildOrder(f.stations...)
		id := f.runVetoedDecision(initiator, order)
		f.runFor(orderDuration)
		record := initiator.disk.records[id]
		record.Reason = decision.ReasonRefused
		initiator.disk.records[id] = record
		f.openDecision(initiator, order)
		f.requireExecutionCount(1)
	})
}

func TestEveryNodeDistinguishesARepeatFromOtherTerms(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		for index, terms := range []decision.Request{
			{}, {Rounds: 20}, {MaxRisk: 0.03}, {Deadline: 10*time.Minute + 1}, {Rounds: 10, Deadline: time.Minute}, {MaxRisk: 0.02, Deadline: time.Minute},
			{ExecuteAt: time.Now().Add(30*time.Minute + 1)}, {CancelTime: new(3*time.Second + 1), RideThrough: time.Second},
		} {
			for _, terms.Timing = range []decision.Timing{"", decision.TimingEarliest} {
				terms.Members, terms.Action, terms.IdempotencyKey = buildOrder(f.stations...).Members, "close tie 14", fmt.Sprint(index, terms.Timing)
				first, other := f.openDecision(f.stations[0], terms), terms
				other.Deadline, other.ExecuteAt = 0, time.Now().Add(20*time.Minute)
				f.runFor(10 * time.Second)
				for _, node := range []operatorAPI{f.stations[1], f.centres[0]} {
					_, err := f.tryOpen(node, other)
					f.requireCode(err, decision.CodeConflict)
					require.Equal(f.t, first, f.openDecision(node, terms), "repeat with the key "+terms.IdempotencyKey)
				}
			}
		}
	})
}

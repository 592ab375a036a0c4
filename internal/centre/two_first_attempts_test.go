package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// openTwoFirstAttempts ends one key as NO-GO at the last of five stations, which stays cut off, and at the two before it.
func (f *virtualFleet) openTwoFirstAttempts() (hidden, other decision.ID) {
	f.t.Helper()
	f.stations[4].partition = 1
	hidden, other = f.openDecision(f.stations[4], buildOrder(f.stations[2:]...)), f.openDecision(f.stations[2], buildOrder(f.stations[2:]...))
	f.requireExecutionCount(0)
	f.stations[4].startProcess() // It forgets the members that it has yet to inform.
	f.runFor(5 * time.Second)
	return hidden, other
}

// openChangedRetry has the cut-off station retry hidden, and restores its link after outage.
func (f *virtualFleet) openChangedRetry(hidden decision.ID, hasAddedMember bool, outage time.Duration, during func()) {
	retry := buildExplicitRetry(hidden, f.stations[2:]...)
	if retry.IdempotencyKey = "order-7-c"; hasAddedMember {
		retry.Members = buildOrder(f.stations[1:]...).Members
	} else {
		retry.Action += ", second try"
	}
	go func() { _, _, _ = f.stations[4].Open(f.t.Context(), retry) }()
	f.runFor(outage)
	during()
	f.stations[4].partition = 0
}

func TestChangedRetryOfAHiddenFirstAttemptSwitchesOnlyIfNoOtherHas(t *testing.T) {
	t.Parallel()
	for _, hasAddedMember := range []bool{true, false} {
		for _, hasSwitched := range []bool{true, false} {
			for _, outage := range []time.Duration{time.Millisecond, 4 * time.Second} {
				runVirtualFleet(t, 5, func(f *virtualFleet) {
					hidden, other := f.openTwoFirstAttempts()
					for _, centre := range f.nodes[len(f.stations):] {
						centre.partition = 2
					}
					if hasSwitched {
						f.openDecision(f.stations[2], buildExplicitRetry(other, f.stations[2:4]...))
						f.requireExecutionCount(1)
					} else if outage > time.Second {
						return
					}
					f.openChangedRetry(hidden, hasAddedMember, outage, func() {})
					f.requireExecutionCount(1)
				})
			}
		}
	}
}

func TestCancellationCoversAChangedRetryOfAHiddenFirstAttempt(t *testing.T) {
	t.Parallel()
	for _, hasAddedMember := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			hidden, other := f.openTwoFirstAttempts()
			f.openChangedRetry(hidden, hasAddedMember, 100*time.Millisecond, func() { require.NoError(f.t, f.tryCancel(f.stations[2], other)) })
			f.requireExecutionCount(0)
		})
	}
}

func TestRerunSwitchesNothingAfterASmallerRetryOfARefusedAttempt(t *testing.T) {
	t.Parallel()
	for nodeIndex := range 4 {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator, order := f.stations[4], buildOrder(f.stations[2:]...)
			initiator.cutLink(8 * time.Second)
			first := f.openDecision(initiator, order)
			infeasible := order
			infeasible.Deadline = time.Second
			_, err := f.tryOpen(f.stations[2], infeasible)
			f.requireCode(err, decision.CodeInfeasible)
			f.requireExecutionCount(0)
			require.Equal(f.t, decision.ReasonRefused, f.getView(initiator, first).Reason, "reason")
			f.openDecision(initiator, buildExplicitRetry(first, f.stations[3:]...))
			f.requireExecutionCount(1)
			_, _ = f.tryOpen([]operatorAPI{f.stations[2], f.stations[3], initiator, f.centres[0]}[nodeIndex], order) // It is a conflict or a duplicate.
			f.requireExecutionCount(1)
		})
	}
}

func TestDenialHoldsForARetryThatACutOffMemberHasOpened(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator, group := f.stations[2], f.stations[2:]
			first := f.runVetoedDecision(initiator, buildOrder(group...))
			initiator.cutLink(8 * time.Second)
			f.openDecision(initiator, buildExplicitRetry(first, group...))
			other, err := f.findSwitchingAttempt(map[bool]operatorAPI{true: f.centres[0], false: f.stations[3]}[isAtCentre], first)
			require.NoError(f.t, err)
			require.Equal(f.t, decision.ID{}, other, "attempt that may switch")
			f.requireExecutionCount(0)
			later := buildExplicitRetry(first, group...)
			later.IdempotencyKey = "order-7-c"
			f.openDecision(initiator, later)
			f.requireExecutionCount(1)
		})
	}
}

func TestChangedRetryOfAScheduledOrderRunsAtAMemberThatWasDown(t *testing.T) {
	t.Parallel()
	for _, hasLostDisk := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator, restarted, order := f.stations[2], f.stations[3], buildOrder(f.stations[2:]...)
			if !hasLostDisk {
				restarted.stopProcess()
			}
			order.Deadline, order.ExecuteAt = 0, time.Now().Add(20*time.Minute)
			first := f.runVetoedDecision(initiator, order)
			if f.runFor(orderDuration); hasLostDisk {
				restarted.disk = newVirtualDisk()
			}
			restarted.startProcess()
			f.runFor(10 * time.Second)
			f.openDecision(initiator, buildExplicitRetry(first, initiator, restarted))
			f.requireExecutionCount(1)
			restarted.startProcess()
			f.runFor(20 * time.Minute)
			require.Equal(f.t, protocol.GroupAllNoGo, f.getView(restarted, first).Group, "group of the first attempt")
			f.requireExecutionCount(1)
		})
	}
}

// requireNoRefusalOfRerun runs order again with an execute_at that has passed.
func (f *virtualFleet) requireNoRefusalOfRerun(order decision.Request, nodes ...operatorAPI) {
	f.t.Helper()
	order.Deadline, order.ExecuteAt, order.KeyUse = 0, time.Now().Add(-time.Second), decision.KeyUseRepeat
	for index, node := range nodes {
		_, err := f.tryOpen(node, order)
		if code := decision.GetErrorCode(err); err != nil && code != decision.CodeConflict && code != decision.CodeTimeout {
			f.t.Errorf("the rerun at node %d returned %v, expected a repeat, a conflict or a timeout", index, err)
		}
	}
}

func TestRerunIsNotRefusedAfterARetryOfARefusedAttemptHasSwitched(t *testing.T) {
	t.Parallel()
	for _, leftOutCount := range []int{0, 1} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator, order := f.stations[4], buildOrder(f.stations[2:]...)
			initiator.cutLink(8 * time.Second)
			first := f.openDecision(initiator, order)
			infeasible := order
			infeasible.Deadline = time.Second
			_, err := f.tryOpen(f.stations[2], infeasible)
			f.requireCode(err, decision.CodeInfeasible)
			f.requireExecutionCount(0)
			f.openDecision(initiator, buildExplicitRetry(first, f.stations[2+leftOutCount:]...))
			f.requireExecutionCount(1)
			f.requireNoRefusalOfRerun(order, f.stations[2], f.stations[3], initiator, f.centres[0])
		})
	}
}

func TestRerunIsNotRefusedByMembersThatHoldOnlyARetry(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator, order := f.stations[4], buildOrder(f.stations[2:]...)
		for _, centre := range f.nodes[len(f.stations):] {
			centre.partition = 2
		}
		initiator.partition = 1
		first := f.openDecision(initiator, order)
		f.runFor(orderDuration)
		initiator.partition = 0
		f.openDecision(initiator, buildExplicitRetry(first, f.stations[2:]...))
		f.requireExecutionCount(1)
		initiator.stopProcess()
		for _, member := range f.stations[2:4] {
			delete(member.disk.records, first) // This equals a member that has never heard of it.
			member.startProcess()
		}
		f.runFor(5 * time.Second)
		f.requireNoRefusalOfRerun(order, f.stations[2], f.stations[3])
	})
}

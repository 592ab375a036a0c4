package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCancellationCoversTheRepeatOfAnOpenRetryAtAnotherNode(t *testing.T) {
	t.Parallel()
	for variant := range 4 {
		isCancelled, isAtCentre := variant&1 != 0, variant&2 != 0
		t.Run(fmt.Sprint(isCancelled, isAtCentre), func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 5, func(f *virtualFleet) {
				initiator, member, group := f.stations[4], f.stations[2], f.stations[2:]
				first := f.runVetoedDecision(member, buildOrder(group...))
				retry := buildExplicitRetry(first, group...)
				initiator.cutAfterOpening = 13 * time.Second
				f.openDecision(initiator, retry)
				if isCancelled {
					require.NoError(f.t, f.tryCancel(member, first))
					for _, station := range f.stations[:4] {
						station.startProcess() // No copy of the cancellation then reaches the initiator before its vote.
					}
				} else {
					f.requireDenial(member, first)
				}
				f.runFor(6 * time.Second)
				repeated := f.openDecision(map[bool]operatorAPI{true: f.centres[0], false: member}[isAtCentre], retry)
				f.requireExecutionCount(0)

				later := buildExplicitRetry(repeated, group...)
				later.IdempotencyKey = "order-7-c"
				f.openDecision(member, later)
				f.requireExecutionCount(1)
			})
		})
	}
}

func TestCancellationCoversTheAutomaticRetryOfARepeatAtAnotherNode(t *testing.T) {
	t.Parallel()
	for _, isCancelled := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator, member, group := f.stations[4], f.stations[2], f.stations[2:]
			first := f.runVetoedDecision(member, buildOrder(group...))
			retry := buildExplicitRetry(first, group...)
			initiator.cutAfterOpening = 2 * orderDuration
			f.openDecision(initiator, retry)
			if isCancelled {
				require.NoError(f.t, f.tryCancel(member, first))
			} else {
				f.requireDenial(member, first)
			}
			f.runFor(6 * time.Second)
			repeated := f.openDecision(member, retry)
			f.runFor(orderDuration)
			initiator.cutLink(0)
			automatic := f.openDecision(member, buildAutomaticRetryOf(repeated, group...))
			f.requireExecutionCount(0)

			later := buildExplicitRetry(automatic, group...)
			later.IdempotencyKey = "order-7-c"
			f.openDecision(member, buildAutomaticRetryOf(f.runVetoedDecision(initiator, later), group...))
			f.requireExecutionCount(1)
		})
	}
}

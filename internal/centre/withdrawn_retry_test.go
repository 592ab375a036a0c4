package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestRepeatOfARetryThatAMemberHasWithdrawnFromGetsThatDecision(t *testing.T) {
	t.Parallel()
	for variant := range 6 {
		isCancelled, nodeIndex := variant%2 == 0, variant/2
		t.Run(fmt.Sprint(isCancelled, nodeIndex), func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 5, func(f *virtualFleet) {
				initiator, member, group := f.stations[2], f.stations[3], f.stations[2:]
				first := f.runVetoedDecision(initiator, buildOrder(group...))
				retry := buildExplicitRetry(first, group...)
				initiator.cutAfterOpening = 8 * time.Second
				opened := f.openDecision(initiator, retry)
				if isCancelled {
					require.NoError(f.t, f.tryCancel(member, first))
				}
				f.requireDenial(member, first)
				f.runFor(orderDuration)
				require.Equal(f.t, decision.ReasonRefused, f.getView(initiator, opened).Reason, "reason")

				node := []operatorAPI{initiator, member, f.centres[0]}[nodeIndex]
				require.Equal(f.t, opened, f.openDecision(node, retry), "decision of the repeat")
				f.requireExecutionCount(0)

				later := buildExplicitRetry(opened, group...)
				later.IdempotencyKey = "order-7-c"
				f.openDecision(node, later)
				f.requireExecutionCount(1)
			})
		})
	}
}

package centre_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A station that a retry of disk format 4 has added lacks the first attempt, so its upgrade derives the action's ID from the retry's own text.
func TestAddedMemberRetriesAnUpgradedRetryWithAnotherText(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		added := f.stations[0]
		retry := buildExplicitRetry(f.runVetoedDecision(f.stations[1], buildOrder(f.stations[1:]...)), f.stations...)
		retry.Action = "close tie 14 through s1"
		id := f.runVetoedDecision(f.stations[1], retry)
		f.runFor(orderDuration)
		record := added.disk.records[id]
		record.Spec.UpgradeLineage(decision.Tag{8: 1}, nil)
		added.disk.records[id] = record
		clear(added.disk.actions)
		added.startProcess()
		f.runFor(orderDuration)

		retry.RetryOf, retry.IdempotencyKey = id, "order-7-c"
		f.openDecision(added, retry)
		f.requireExecutionCount(1)
		for _, executed := range f.executed {
			require.Equal(t, decision.NewKeyActionID("order-7", "close tie 14", false), executed.spec.GetActionID())
		}
	})
}

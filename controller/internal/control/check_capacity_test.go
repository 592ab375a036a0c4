package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStreamIsAdmittedOnlyAsFarAsItsLastChecksFit(t *testing.T) {
	// Each order needs four requests in its window, and two for its last check.
	const requestTime, commitLead, orderCount = 60 * time.Millisecond, 2800 * time.Millisecond, 60
	load := connectionLoad{busyTime: 4 * requestTime, requestTime: 4 * requestTime, tailTime: 2 * requestTime, responseTime: requestTime, readTime: 2 * requestTime}
	for _, test := range []struct {
		interval                           time.Duration
		expectedMinCount, expectedMaxCount int
	}{{300 * time.Millisecond, 40, 50}, {450 * time.Millisecond, 60, 60}, {700 * time.Millisecond, 60, 60}} {
		var schedule operationSchedule
		var holders []string
		for index := range orderCount {
			executeAt := scriptedTime.Add(time.Minute + time.Duration(index)*test.interval)
			planned := plannedOperation{
				decisionID: fmt.Sprint(index), commitAt: executeAt.Add(-commitLead), earliestStart: executeAt, latestStart: executeAt, loads: map[string]connectionLoad{"gateway": load},
			}
			require.NoError(t, schedule.admitOperation(planned, commandBudget, func() []string { return holders }))
			if schedule.checkLastChecks(planned.decisionID, scriptedTime) == nil {
				holders = append(holders, planned.decisionID)
			}
		}
		require.GreaterOrEqual(t, len(holders), test.expectedMinCount, "orders %v apart", test.interval)
		require.LessOrEqual(t, len(holders), test.expectedMaxCount, "orders %v apart", test.interval)
	}
}

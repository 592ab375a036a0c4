package equipment

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueOneBusyRefusalInAVoteDoublesThePlan(t *testing.T) {
	// Six breakers are planned as 17 requests.
	const requestTime, commandBudget = 17 * 60 * time.Millisecond, 1600 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var connection modbusConnection
		for index := range 7 {
			connection.refusals.recordResponse(index == 2)
		}
		require.Greater(t, connection.addRepeatTime(requestTime, true), commandBudget, knownIssueGone)
	})
}

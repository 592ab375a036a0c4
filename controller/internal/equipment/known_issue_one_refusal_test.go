package equipment

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const knownIssueGone = "the known issue did not occur: make this a regression test, and remove its line from the known issues of README.md"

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

package equipment

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const knownIssueGone = "the known issue did not occur: make this a regression test, and remove its line from the known issues of README.md"

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueVoteUnderestimatesRandomBusyRefusals(t *testing.T) {
	const requestTime = 60 * time.Millisecond
	// The six reads of a vote have met two refusals. At that share the repeats alone add a third to requestTime.
	var connection modbusConnection
	connection.busyHistory.Store(0b01000100)
	require.Less(t, connection.addRepeatTime(requestTime, true), requestTime+requestTime/3, knownIssueGone)
}

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssuePlanOmitsTheSetupTimeOfAServerWithARequestLimit(t *testing.T) {
	const responseTime, setupTime, requestLimit = 40 * time.Millisecond, 80 * time.Millisecond, 8
	device, _ := startListener(t)
	driver := device.(Device).Driver.(*modbusDriver)
	connection, times := driver.connection, driver.getReadTimes(driver.listRanges(driver.listConditions(true))[0])
	connection.firstResponseTime, connection.firstResponseTimes = setupTime+responseTime, times
	connection.recordReadTime(times, connection.firstResponseTime)
	for range requestLimit - 1 {
		connection.recordReadTime(times, responseTime)
	}
	synctest.Test(t, func(t *testing.T) {
		for range 2 {
			connection.closings.answerCount = requestLimit
			connection.closings.recordCrossing()
		}
		connection.closings.answerCount = 1
		require.True(t, connection.closings.forbidsReuse(UrgencyCheck, false), knownIssueGone)
		require.Equal(t, responseTime, driver.EstimateLatestLoad("closed").ResponseTime, knownIssueGone)
	})
}

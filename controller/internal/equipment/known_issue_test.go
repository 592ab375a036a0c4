package equipment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const knownIssueGone = "the known issue did not occur: make this a regression test, and remove its line from the known issues of README.md"

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueClosingBeforeTheCommandsMakesEachReconnect(t *testing.T) {
	const requestLimit, commandCount = 7, 3
	device, listener := startListener(t)
	driver := device.(Device).Driver.(*modbusDriver)
	driver.settings.RequestTimeout = time.Minute
	go serveLimitedConnections(listener, requestLimit)
	// The last read crosses the closing, and is repeated on a connection that could also carry every command.
	for range requestLimit + 1 {
		_, err := driver.ReadState(t.Context(), Priority{Urgency: UrgencyCheck}, true)
		require.NoError(t, err)
	}
	for range commandCount {
		require.NoError(t, driver.SendCommand(t.Context(), "closed", permitCommand))
		require.Equal(t, 1, driver.connection.closings.answerCount, knownIssueGone)
	}
}

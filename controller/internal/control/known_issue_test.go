package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueFirstCommandsAreSlowerThanPlanned(t *testing.T) {
	const window = 1800 * time.Millisecond
	s := startSubstation(t, "0s")
	s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
		if request.isCommand() {
			time.Sleep(window)
		}
		return 0
	})
	s.acceptAction("close both")
	s.executeAction("close both", window)
	s.waitUntil("the devices have been read back", func() bool {
		current, found := s.file.findOperation("close both")
		return !found || current.Result != ""
	})
	require.Less(t, s.server.getUnit(1).commandCount+s.server.getUnit(2).commandCount, 2,
		"the known issue did not occur: make this a regression test, and remove its line from the known issues of README.md")
}

package control

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The controller and its station have lost their disks between a command to a stuck device and its withdrawal.
func TestKnownIssueCommandWithoutAPulseIsNotWithdrawnAfterALossOfAllRecords(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) {
			state.units[1].isStuck, state.units[1].coils[addressClosed] = true, true
		})
		require.True(t, s.isCoilSetAfterRunWithoutState("0s"), "the known issue did not occur: make this a regression test, and remove its row from docs/reference/known-issues.md")
	})
}

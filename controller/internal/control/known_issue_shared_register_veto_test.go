package control

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueThirdActionOnASharedRegisterIsVetoed(t *testing.T) {
	action := plannedAction{devices: []plannedDevice{{address: "gateway", sharedOutput: "register", isSet: true}, {address: "gateway"}}}
	require.Equal(t, []bool{true, true, false}, admitActions(action, action, action), knownIssueGone)
}

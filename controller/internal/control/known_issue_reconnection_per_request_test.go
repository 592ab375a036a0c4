package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueOneLostConnectionMakesEveryUrgentRequestReconnect(t *testing.T) {
	const readCount = 8
	s := startSubstation(t, "50ms")
	proxy := s.startConnectionProxy()
	repeatRead := func(urgency equipment.Urgency) {
		for range readCount {
			_, err := s.switchgear.devices["Q1"].ReadState(s.ctx, equipment.Priority{Urgency: urgency}, false)
			require.NoError(t, err)
		}
	}
	// These reads show that the server keeps connections open.
	repeatRead(equipment.UrgencyBackground)
	proxy.closeConnections()
	proxy.connectionCount.Store(0)
	repeatRead(equipment.UrgencyCheck)
	require.GreaterOrEqual(t, proxy.connectionCount.Load(), int64(readCount), knownIssueGone)
}

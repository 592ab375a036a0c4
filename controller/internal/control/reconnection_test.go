package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

func TestUrgentRequestsShareOneConnectionAfterALostOne(t *testing.T) {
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
	require.Equal(t, int64(1), proxy.connectionCount.Load())
}

package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueSlowConnectionSetupPreemptsTheCheckOfASoundUnit(t *testing.T) {
	s := startSubstation(t, "50ms")
	proxy := s.startConnectionProxy()
	names, startedAt := []string{"Q1", "Q2"}, time.Now()
	for _, name := range names {
		_, err := s.switchgear.devices[name].ReadState(s.ctx, equipment.Priority{}, false)
		require.NoError(t, err)
	}
	// setupTime exceeds twice the measured response times on any host, and is far below request_timeout.
	proxy.setupTime.Store(int64(2*time.Since(startedAt) + 2*time.Second))
	proxy.closeConnections()
	var checks errgroup.Group
	for _, name := range names {
		checks.Go(func() error {
			_, err := s.switchgear.devices[name].ReadState(s.ctx, equipment.Priority{Urgency: equipment.UrgencyCheck, FailsIfPreempted: true}, false)
			proxy.setupTime.Store(0)
			return err
		})
	}
	require.ErrorContains(t, checks.Wait(), "a more urgent request needed the connection", knownIssueGone)
}

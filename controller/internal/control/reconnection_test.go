package control

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

func TestUrgentRequestsShareOneConnectionAfterALostOne(t *testing.T) {
	const readCount = 8
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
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
	})
}

// countPreemptedChecks loses the connection, and then checks the named devices concurrently.
func (s *substation) countPreemptedChecks(proxy *connectionProxy, names ...string) int64 {
	proxy.closeConnections()
	var checks sync.WaitGroup
	var preemptedCount atomic.Int64
	for _, name := range names {
		checks.Go(func() {
			if _, err := s.switchgear.devices[name].ReadState(s.ctx, equipment.Priority{Urgency: equipment.UrgencyCheck, FailsIfPreempted: true}, false); err != nil {
				s.t.Log(name, err)
				preemptedCount.Add(1)
			}
		})
	}
	checks.Wait()
	return preemptedCount.Load()
}

func TestMeasuredConnectionSetupPreemptsNoCheck(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		proxy := s.startConnectionProxy()
		// The difference between the two set-up times is a margin for a busy host.
		proxy.setupTime.Store(int64(3 * time.Second))
		s.repeatReads(6, "Q1", "Q2")
		proxy.setupTime.Store(int64(500 * time.Millisecond))
		require.Zero(t, s.countPreemptedChecks(proxy, "Q1", "Q2"))
	})
}

func TestConnectionSetupThatBecomesSlowPreemptsOnlyOneCheck(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		proxy := s.startConnectionProxy()
		s.repeatReads(2, "Q1", "Q2", "Q3")
		proxy.setupTime.Store(int64(time.Second))
		require.LessOrEqual(t, s.countPreemptedChecks(proxy, "Q1", "Q2", "Q3"), int64(1))
	})
}

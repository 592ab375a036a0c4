package control

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// countCheckRequests returns how many requests a check of Q1 needs in a window. The server refuses those that isRefused selects.
func (s *substation) countCheckRequests(isRefused func(serverRequest) bool) int64 {
	var requestCount atomic.Int64
	s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
		if requestCount.Add(1); isRefused(request) {
			return modbus.ExceptionCodeIllegalFunction
		}
		return 0
	})
	state, err := s.switchgear.devices["Q1"].ReadState(s.ctx, equipment.Priority{Urgency: equipment.UrgencyCheck}, true)
	require.NoError(s.t, err)
	require.Equal(s.t, "open", state.Position)
	return requestCount.Load()
}

func TestTransientRefusalDoesNotSplitLaterReads(t *testing.T) {
	for name, refusalCount := range map[string]int{"only the range": 1, "the points too": 10} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.server.setInterceptor(func(*serverState, serverRequest) byte {
					if refusalCount--; refusalCount >= 0 {
						return modbus.ExceptionCodeIllegalFunction
					}
					return 0
				})
				_, _ = s.switchgear.devices["Q1"].ReadState(s.ctx, equipment.Priority{}, true) // It only meets the refusal.
				require.Equal(t, int64(1), s.countCheckRequests(func(serverRequest) bool { return false }))
			})
		})
	}
}

func TestReadsAreSplitOnlyWhileTheirRangeIsRefused(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		isRange := func(request serverRequest) bool { return request.value > 1 }
		require.Equal(t, int64(3), s.countCheckRequests(isRange))
		s.repeatReads(1, "Q1")
		require.Equal(t, int64(2), s.countCheckRequests(isRange))
		s.waitUntil("a background read has tried the range again", func() bool {
			s.server.setInterceptor(nil)
			s.repeatReads(1, "Q1")
			return s.countCheckRequests(func(serverRequest) bool { return false }) == 1
		})
	})
}

func TestVoteDoesNotRetryARefusedRange(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		var rangeCount atomic.Int64
		s.countCheckRequests(func(request serverRequest) bool {
			if request.value > 1 {
				rangeCount.Add(1)
			}
			return request.value > 1
		})
		s.repeatReads(1, "Q1")
		rangeCount.Store(0)
		time.Sleep(1100 * time.Millisecond) // The first retry is due after 1 s.
		_, err := s.switchgear.devices["Q1"].ReadState(s.ctx, getVotePriority(), true)
		require.NoError(t, err)
		require.Zero(t, rangeCount.Load())
	})
}

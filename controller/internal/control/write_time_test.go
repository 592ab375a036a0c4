package control

import (
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// delayWrites makes every write slow, as a gateway does that answers reads from its cache.
func (s *substation) delayWrites(delay time.Duration) {
	s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
		if request.function == modbus.FuncCodeWriteSingleCoil {
			time.Sleep(delay)
		}
		return 0
	})
}

func TestNothingIsWrittenWithoutAGo(t *testing.T) {
	s := startSubstation(t, "50ms")
	for _, action := range []string{"close both", "close 3", "close 4"} {
		s.acceptAction(action)
		for range 3 {
			s.cancelIfUnsafe(s.ctx, s.getDecision(action), time.Minute)
		}
	}
	for unit := 1; unit <= unitCount; unit++ {
		require.Zero(t, s.server.getUnit(unit).writeCount, "unit %d", unit)
	}
}

// completeAction also releases the interlock.
func (s *substation) completeAction(action string) {
	s.t.Helper()
	s.updateDecision(action, func(d *client.Decision) { *d = client.Decision{} })
	s.acceptAction(action)
	s.executeAction(action, waitTimeout)
	s.requireResult(action, client.ResultSwitched)
	s.waitUntil("the operation has ended", func() bool { return !s.file.hasOperation(action) })
	require.NoError(s.t, s.interlocks.Release(action))
}

func TestFastCommandReplacesASlowWriteTime(t *testing.T) {
	s := startSubstation(t, "50ms")
	s.delayWrites(900 * time.Millisecond)
	s.completeAction("close 1")
	require.Contains(t, s.proposeAction("close both").Note, "can coincide")
	s.server.setInterceptor(nil)
	s.completeAction("close 1")
	s.completeAction("close both")
}

func TestFastReadsReplaceTheWriteTimeOfASlowGateway(t *testing.T) {
	s := startSubstation(t, "50ms")
	delete(s.switchgear.actions["close 1"].Require, "Q11")
	s.server.updateState(func(state *serverState) { state.responseTime = 500 * time.Millisecond })
	s.completeAction("close 1")
	s.server.updateState(func(state *serverState) { state.responseTime = 0 })
	for range 3 {
		_, err := s.switchgear.devices["Q1"].ReadState(s.ctx, equipment.Priority{}, true)
		require.NoError(t, err)
	}
	s.switchgear.actions["close both"].Set["Q3"] = "closed"
	s.completeAction("close both")
}

package control

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

// The controller cannot foresee the faults of this file (journal/decisions/undetectable-faults.md). It must send no late command, and report the failure.

func TestFirstCommandsThatOverrunTheWindowAreReportedAsFailed(t *testing.T) {
	for name, test := range map[string]struct{ pulse, earlierAction string }{
		"no pulse": {"0s", ""}, "pulse": {"50ms", ""}, "after a faster device on the connection": {"50ms", "close 3"},
	} {
		t.Run(name, func(t *testing.T) {
			const window = 1800 * time.Millisecond
			runSubstation(t, test.pulse, func(t *testing.T, s *substation) {
				s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
					if request.isCommand() && request.unit <= 2 {
						time.Sleep(window)
					}
					return 0
				})
				if test.earlierAction != "" {
					s.completeAction(test.earlierAction)
				}
				s.acceptAction("close both")
				s.executeAction("close both", window)
				s.requireResult("close both", client.ResultFailed)
				require.Less(t, s.server.getUnit(1).commandCount+s.server.getUnit(2).commandCount, 2)
			})
		})
	}
}

func TestWindowThatADeadUnitUsesUpIsReportedAsFailed(t *testing.T) {
	const window = time.Second
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.acceptAction("close 3")
		s.times.recordReading(client.ClockReading{Time: s.getDecision("close 3").ExecuteAt})
		var isBusHeld atomic.Bool
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			if request.isReset() {
				state.interceptRequest = nil
				isBusHeld.Store(true)
				time.Sleep(3 * window)
				return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
			}
			return 0
		})
		s.executeAction("close 1", waitTimeout)
		s.waitUntil("the gateway waits for the dead unit", isBusHeld.Load)
		s.executeAction("close 3", window)
		s.requireResult("close 3", client.ResultFailed)
		require.Zero(t, s.server.getUnit(3).commandCount)
	})
}

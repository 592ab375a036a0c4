package control

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

const knownIssueGone = "the known issue did not occur: make this a regression test, and remove its line from the known issues of README.md"

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueFirstCommandsAreSlowerThanPlanned(t *testing.T) {
	for name, test := range map[string]struct{ pulse, earlierAction string }{
		"no pulse": {"0s", ""}, "pulse": {"50ms", ""}, "after a faster device on the connection": {"50ms", "close 3"},
	} {
		t.Run(name, func(t *testing.T) {
			const window = 1800 * time.Millisecond
			s := startSubstation(t, test.pulse)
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
			s.waitUntil("the devices have been read back", func() bool {
				current, found := s.file.findOperation("close both")
				return !found || current.Result != ""
			})
			require.Less(t, s.server.getUnit(1).commandCount+s.server.getUnit(2).commandCount, 2, knownIssueGone)
		})
	}
}

// This test is expected to fail likewise.
func TestKnownIssueSlowCommandsRefuseAnActionUntilARestart(t *testing.T) {
	s := startSubstation(t, "0s")
	s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
		if request.isCommand() {
			time.Sleep(900 * time.Millisecond)
			state.interceptRequest = nil
		}
		return 0
	})
	s.acceptAction("close 3")
	s.executeAction("close 3", waitTimeout)
	s.requireResult("close 3", client.ResultSwitched)
	s.switchgear.actions["close both"].Set["Q4"] = "closed"
	require.Contains(t, s.proposeAction("close both").Note, "can coincide", knownIssueGone)
}

// This test is expected to fail likewise.
func TestKnownIssuePulseEndAtADeadUnitHoldsTheBus(t *testing.T) {
	const window = time.Second
	s := startSubstation(t, "50ms")
	s.acceptAction("close 1")
	s.acceptAction("close 3")
	s.stationClock.Store(&clockSample{s.getDecision("close 3").ExecuteAt, time.Now()})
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
	s.waitUntil("the result is reported", func() bool { return s.getDecision("close 3").Result != "" })
	require.Zero(t, s.server.getUnit(3).commandCount, knownIssueGone)
}

// This test is expected to fail likewise.
func TestKnownIssueFirstReadOfADeadUnitDelaysOtherChecks(t *testing.T) {
	const gatewayTimeout = 1500 * time.Millisecond
	s := startSubstation(t, "50ms")
	s.acceptAction("close 1")
	s.acceptAction("close 3")
	var diedAt atomic.Pointer[time.Time]
	s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
		if request.unit != 1 {
			return 0
		}
		state.interceptRequest, state.units[13].position = nil, addressClosed
		diedAt.Store(new(time.Now()))
		time.Sleep(gatewayTimeout)
		return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
	})
	s.stationClock.Store(&clockSample{s.getDecision("close 3").CommitAt.Add(-time.Second), time.Now()})
	holder := s.getDecision("close 1")
	s.tasks.Go(func() error {
		s.cancelIfUnsafe(s.ctx, holder, time.Minute)
		return nil
	})
	s.waitUntil("the gateway waits for the dead unit", func() bool { return diedAt.Load() != nil })
	s.cancelIfUnsafe(s.ctx, s.getDecision("close 3"), time.Second)
	s.requireCancellation("close 3", "Q13")
	require.Greater(t, time.Since(*diedAt.Load()), time.Second, knownIssueGone)
}

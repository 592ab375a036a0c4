package control

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

func (s *substation) requireOnePulse(unit int) {
	s.t.Helper()
	actual := s.server.getUnit(unit)
	require.Equal(s.t, []any{1, [2]bool{}}, []any{actual.commandCount, actual.coils}, "command count and coils of unit %d", unit)
}

func TestServerThatClosesEachConnectionGetsTheWholePulse(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.closesAfterResponse = true })
		s.acceptAction("close 1")
		s.executeAction("close 1", waitTimeout)
		s.requireResult("close 1", client.ResultSwitched)
		s.requireOnePulse(1)
	})
}

func TestCommandIsRepeatedOnlyIfProvablyNotExecuted(t *testing.T) {
	for code, expected := range map[byte]client.Result{
		modbus.ExceptionCodeServerDeviceBusy: client.ResultSwitched, modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond: client.ResultFailed,
	} {
		t.Run(fmt.Sprint("exception ", code), func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
					if !request.isCommand() {
						return 0
					}
					state.interceptRequest = nil
					return code
				})
				s.acceptAction("close 1")
				s.executeAction("close 1", waitTimeout)
				s.requireResult("close 1", expected)
			})
		})
	}
}

func TestSilentDevicesDoNotDelayAnotherBay(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close both")
		s.acceptAction("close 3")
		var isBlocked atomic.Bool
		s.server.setInterceptor(func(state *serverState, _ serverRequest) byte {
			state.units[1].isSilent, state.units[2].isSilent = true, true
			isBlocked.Store(true)
			return 0
		})
		s.executeAction("close both", 0)
		s.waitUntil("a read-back occupies the connection", isBlocked.Load)
		s.executeAction("close 3", 1800*time.Millisecond)
		s.requireResult("close 3", client.ResultSwitched)
		s.requireOnePulse(3)
	})
}

func TestLockoutDuringTheLastCheckStopsEveryWrite(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.server.setInterceptor(func(*serverState, serverRequest) byte {
			_ = os.WriteFile(s.switchgear.lockoutPath, nil, 0o600) // A failure shows in the result.
			return 0
		})
		s.executeAction("close 1", time.Second)
		s.requireResult("close 1", client.ResultFailed)
		require.Zero(t, s.server.getUnit(1).writeCount)
	})
}

func TestNoResultIsReportedUntilThePulseHasEnded(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
			if request.isReset() {
				return modbus.ExceptionCodeServerDeviceFailure
			}
			return 0
		})
		s.acceptAction("close 1")
		s.executeAction("close 1", waitTimeout)
		time.Sleep(urgentPulseEndTime + 2*retryInterval)
		require.Empty(t, s.getDecision("close 1").Result)
		s.server.setInterceptor(nil)
		s.requireResult("close 1", client.ResultSwitched)
		s.requireOnePulse(1)
	})
}

func TestFailedCommandWithNoPulseIsReset(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.units[1].isStuck = true })
		s.acceptAction("close both")
		s.executeAction("close both", waitTimeout)
		s.requireResult("close both", client.ResultFailed)
		s.requireOnePulse(1)
		require.True(t, s.server.getUnit(2).coils[addressClosed], "the output of the device that has moved")
	})
}

func TestViolatedRequirementIsAFailure(t *testing.T) {
	for name, window := range map[string]time.Duration{"at execute": waitTimeout, "at a later read-back": 0} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("only require")
				s.server.updateState(func(state *serverState) { state.units[1].position = addressClosed })
				s.executeAction("only require", window)
				s.requireResult("only require", client.ResultFailed)
			})
		})
	}
}

func TestDevicesMustBeInPositionTogether(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.acceptAction("close both")
		readCount := 0
		s.server.updateState(func(state *serverState) { state.units[2].isStuck = true })
		// After the first round of reads, Q1 trips and Q2 arrives.
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			if state.units[1].commandCount+state.units[2].commandCount == 2 && request.function == modbus.FuncCodeReadDiscreteInputs {
				if readCount++; readCount == 3 {
					state.units[1].position, state.units[2].position = addressOpen, addressClosed
				}
			}
			return 0
		})
		s.executeAction("close both", waitTimeout)
		s.requireResult("close both", client.ResultFailed)
	})
}

func TestLateCommandIsNotReportedUntilAnOperatorHasChecked(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.uptime.Store(int64(time.Hour))
		s.executeAction("close 1", waitTimeout)
		s.waitUntil("the device has been read back", func() bool {
			current, found := s.file.findOperation("close 1")
			return !found || current.Result != ""
		})
		time.Sleep(2 * retryInterval)
		require.Empty(t, s.getDecision("close 1").Result)
		require.NoError(t, s.interlocks.Release("close 1"))
		s.requireResult("close 1", client.ResultSwitched)
	})
}

func TestInterruptedOperationKeepsItsTargetsAcrossAnEdit(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) {
			state.units[1] = serverUnit{position: addressClosed, coils: [2]bool{addressClosed: !usesIEC104(t)}, commandCount: 1}
		})
		interrupted := operation{DecisionID: "renamed", Action: "renamed", Targets: config.Action{Set: map[string]string{"Q1": "closed"}}, IsTimely: true}
		s.replaceInterlocks(map[string]string{"Q1": "renamed"})
		s.file.updateOperation("renamed", func(o *operation) { *o = interrupted })
		require.NoError(t, s.finishOperation(s.ctx, interrupted, client.Event{}))
		require.Equal(t, client.ResultSwitched, s.getDecision("renamed").Result)
		s.requireOnePulse(1)
	})
}

func TestPulseOfADelayedCommandIsEndedAgain(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		// The gateway gives up on the command, and the device executes it after the first end of the pulse.
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			if request.isCommand() {
				return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
			}
			if unit := &state.units[1]; unit.writeCount == 1 && unit.commandCount == 0 {
				unit.commandCount, unit.position, unit.coils[addressClosed] = 1, addressClosed, true
			}
			return 0
		})
		s.executeAction("close 1", waitTimeout)
		s.requireResult("close 1", client.ResultSwitched)
		s.requireOnePulse(1)
	})
}

func TestStuckDeviceIsResetAfterAnotherDeviceOfItsActionHasMovedAgain(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.acceptAction("close both")
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			if state.units[2].isStuck = true; request.unit == 2 && state.units[2].commandCount > 0 {
				return modbus.ExceptionCodeServerDeviceFailure
			}
			return 0
		})
		s.executeAction("close both", waitTimeout)
		s.waitUntil("both commands are sent", func() bool { return s.server.getUnit(1).commandCount+s.server.getUnit(2).commandCount == 2 })
		require.NoError(t, s.interlocks.Release("close both"))
		s.acceptAction("close 1")
		s.executeAction("close 1", waitTimeout)
		s.requireResult("close 1", client.ResultSwitched)
		time.Sleep(2 * retryInterval)
		s.server.setInterceptor(nil)
		s.waitUntil("the first operation has ended", func() bool { return !s.file.hasOperation("close both") })
		s.requireOnePulse(2)
		require.Empty(t, s.getDecision("close both").Result)
	})
}

func TestUnreadableDeviceIsNotPolledNearAnotherWindow(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("only require")
		s.acceptAction("close 3")
		s.times.recordReading(client.ClockReading{Time: s.getDecision("close 3").ExecuteAt.Add(-windowClearance)})
		windowEnd := time.Now().Add(2*windowClearance - readBackInterval)
		var requestCount, earlyRequestCount atomic.Int64
		s.server.setInterceptor(func(*serverState, serverRequest) byte {
			if time.Now().Before(windowEnd) {
				earlyRequestCount.Add(1)
			}
			requestCount.Add(1)
			return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
		})
		s.executeAction("only require", 0)
		s.waitUntil("the device is polled again", func() bool { return requestCount.Load() > 1 })
		require.LessOrEqual(t, earlyRequestCount.Load(), int64(1))
	})
}

func TestRequirementThatIsViolatedOnlyDuringTheWindowIsAFailure(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.units[1].position = addressClosed })
		s.acceptAction("close 1")
		require.NoError(t, os.WriteFile(s.switchgear.lockoutPath, nil, 0o600))
		const window = 2 * time.Second
		windowEnd := time.Now().Add(window)
		s.server.setInterceptor(func(state *serverState, _ serverRequest) byte {
			if state.units[11].position = addressOpen; time.Now().Before(windowEnd) {
				state.units[11].position = addressClosed
			}
			return 0
		})
		s.executeAction("close 1", window)
		s.requireResult("close 1", client.ResultFailed)
	})
}

func TestUnconfirmedTimeOfACommandIsRecorded(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.isStationDown.Store(true)
		s.executeAction("close 1", waitTimeout)
		time.Sleep(time.Minute)
		current, isFound := s.file.findOperation("close 1")
		require.Equal(t, []any{true, false, 1}, []any{isFound, current.IsTimely, s.server.getUnit(1).commandCount})
		s.isStationDown.Store(false)
		s.requireResult("close 1", client.ResultSwitched)
	})
}

func TestUnansweredCommandThatActsAfterTheWindowIsNotReported(t *testing.T) {
	const window = 3 * time.Second
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		arrivesAt := time.Now().Add(window + retryInterval)
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			if request.isCommand() {
				return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
			}
			if time.Now().After(arrivesAt) {
				state.units[1].position = addressClosed
			}
			return 0
		})
		s.executeAction("close 1", window)
		s.waitUntil("switched is withheld", func() bool {
			current, _ := s.file.findOperation("close 1")
			return current.Result == client.ResultSwitched && current.IsLate
		})
	})
}

func TestDeviceWithACommandStillSetIsRefusedUntilTheReset(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.switchgear.actions["open 1"] = config.Action{Set: map[string]string{"Q1": "open"}}
		s.acceptAction("close 1")
		var isResetAllowed atomic.Bool
		s.server.updateState(func(state *serverState) { state.units[1].isStuck = true })
		s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
			if request.isReset() && !isResetAllowed.Load() {
				return modbus.ExceptionCodeServerDeviceFailure
			}
			return 0
		})
		s.executeAction("close 1", waitTimeout)
		s.waitUntil("the command is recorded", func() bool { return s.switchgear.checkLatchedCommands("Q1", "open") != nil })
		require.NoError(t, s.interlocks.Release("close 1"))
		for _, action := range []string{"only require", "open 1"} {
			require.Contains(t, s.proposeAction(action).Note, "still set")
		}
		isResetAllowed.Store(true)
		s.requireResult("close 1", client.ResultFailed)
		require.Equal(t, [2]bool{}, s.server.getUnit(1).coils)
		s.completeAction("open 1")
	})
}

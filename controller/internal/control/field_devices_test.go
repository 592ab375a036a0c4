package control

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// reloadSwitchgear gives the controller new devices and the saved history of commands, as a restart does.
func (s *substation) reloadSwitchgear(editDevice func(*config.Modbus)) {
	require.NoError(s.t, s.file.save(s.ctx))
	saved, err := loadState(s.directory, nil)
	require.NoError(s.t, err)
	settings := s.writeConfig(s.server.address, "50ms")
	settings.Actions["open 1"] = config.Action{Set: map[string]string{"Q1": "open"}}
	editDevice(settings.Equipment["Q1"].Modbus)
	s.replaceSwitchgear(settings)
	s.switchgear.importCommandHistory(&saved.state)
}

func (s *substation) failAction(action string) {
	s.t.Helper()
	s.updateDecision(action, func(d *client.Decision) { *d = client.Decision{} })
	s.acceptAction(action)
	s.executeAction(action, waitTimeout)
	s.requireResult(action, client.ResultFailed)
	s.waitUntil("the operation has ended", func() bool { return !s.file.hasOperation(action) })
	require.NoError(s.t, s.interlocks.Release(action))
}

func (s *substation) requireVeto(action, expectedNote string) {
	s.t.Helper()
	s.updateDecision(action, func(d *client.Decision) { *d = client.Decision{} })
	require.Contains(s.t, s.proposeAction(action).Note, expectedNote)
}

func TestDeviceWithAFaultyEchoCanBeOperatedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		editEcho           func([]byte) []byte
		expectedWriteCount int
	}{
		"other value":        {func(echo []byte) []byte { return append(echo[:3], 0, 1) }, 2},
		"no value":           {func(echo []byte) []byte { return echo[:3] }, 2},
		"no echo of a reset": {func(echo []byte) []byte { return map[bool][]byte{false: echo}[echo[3] == 0] }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.reloadSwitchgear(func(device *config.Modbus) { device.RequestTimeout = time.Second })
				s.server.updateState(func(state *serverState) {
					state.editResponse = func(request serverRequest, response []byte) []byte {
						if request.function == modbus.FuncCodeWriteSingleCoil {
							return test.editEcho(response)
						}
						return response
					}
				})
				s.completeAction("close 1")
				if s.requireOnePulse(1); test.expectedWriteCount > 0 {
					require.Equal(t, test.expectedWriteCount, s.server.getUnit(1).writeCount)
				}
				s.acceptAction("open 1")
			})
		})
	}
}

func TestWrongEchoDoesNotEndAPulseThatIsStillSet(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) {
			state.editResponse = func(request serverRequest, response []byte) []byte {
				if request.isReset() {
					state.units[1].coils[addressClosed], state.editResponse, response = true, nil, response[:3]
				}
				return response
			}
		})
		s.completeAction("close 1")
		s.requireOnePulse(1)
	})
}

func TestFailedCommandGetsNoFurtherYes(t *testing.T) {
	for name, test := range map[string]struct {
		// code refuses the command for closed. With 0 the device accepts it and does not move.
		code                  byte
		expectedFailureCount  int
		expectsReverseRefused bool
	}{
		"illegal function": {modbus.ExceptionCodeIllegalFunction, 1, true},
		"illegal address":  {modbus.ExceptionCodeIllegalDataAddress, 1, usesIEC104(t)}, // A double command has one address.
		"device failure":   {modbus.ExceptionCodeServerDeviceFailure, 1, false},
		"no effect":        {0, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
					if state.units[1].isStuck = true; request.isCommand() && request.unit == 1 {
						return test.code
					}
					return 0
				})
				for range test.expectedFailureCount {
					s.failAction("close 1")
				}
				s.reloadSwitchgear(func(*config.Modbus) {})
				s.requireVeto("close 1", resetCommandsName)
				s.completeAction("close 2")
				require.Equal(t, test.expectsReverseRefused, s.switchgear.failures.checkCommand(s.switchgear.devices["Q1"].ListCommandScopes("open")) != nil)

				s.server.updateState(func(state *serverState) { state.interceptRequest, state.units[1].isStuck = nil, false })
				require.NoError(t, os.WriteFile(filepath.Join(s.directory, resetCommandsName), nil, 0o600))
				s.resetHistoryOnRequest()
				s.completeAction("close 1")
			})
		})
	}
}

func TestSuccessBetweenTwoFailuresKeepsACommandUsable(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		for _, isStuck := range []bool{true, false, true} {
			s.server.updateState(func(state *serverState) { state.units[1] = serverUnit{isStuck: isStuck} })
			if isStuck {
				s.failAction("close 1")
			} else {
				s.completeAction("close 1")
			}
		}
		s.updateDecision("close 1", func(d *client.Decision) { *d = client.Decision{} })
		s.acceptAction("close 1")
	})
}

func TestCommandWhosePointDoesNotExistGetsNoYes(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		refuseReads := func(code byte) {
			s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
				return map[bool]byte{true: code}[request.function == modbus.FuncCodeReadCoils && request.address == addressClosed]
			})
		}
		refuseReads(modbus.ExceptionCodeIllegalDataAddress)
		s.reloadSwitchgear(func(*config.Modbus) {})
		s.requireVeto("close 1", "coil 1 does not exist, or needs write_only")
		s.completeAction("open 1")

		s.reloadSwitchgear(func(device *config.Modbus) { device.Positions["closed"].Command.IsWriteOnly = true })
		s.completeAction("close 1")

		refuseReads(modbus.ExceptionCodeIllegalFunction)
		s.reloadSwitchgear(func(*config.Modbus) {})
		s.completeAction("close 1")
	})
}

func TestCommandKeepsTheGapThatItsDeviceNeeds(t *testing.T) {
	const minGap = 70 * time.Millisecond
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.minGap = minGap })
		time.Sleep(minGap)
		shortenTimeout := func(device *config.Modbus) { device.RequestTimeout = 500 * time.Millisecond }
		s.reloadSwitchgear(shortenTimeout)
		s.completeAction("open 1")
		s.requireOnePulse(1)
		s.reloadSwitchgear(shortenTimeout)
		require.Greater(t, s.switchgear.devices["Q1"].EstimateLoad("open").ResponseTime, minGap, "the gap after a restart")
	})
}

func TestDelayedProbeDoesNotHideTheGapThatItsDeviceNeeds(t *testing.T) {
	const minGap = 70 * time.Millisecond
	for name, delayProbe := range map[string]func(*serverState){
		"before it is sent": func(*serverState) { time.Sleep(minGap) },
		"on its way":        func(state *serverState) { state.respondedAt = state.respondedAt.Add(-minGap) },
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.server.updateState(func(state *serverState) { state.minGap, state.respondedAt = minGap, time.Time{} })
				s.reloadSwitchgear(func(device *config.Modbus) { device.RequestTimeout = 500 * time.Millisecond })
				device, isDelayed := s.switchgear.devices["Q1"], false
				require.NoError(t, device.Rehearse(s.ctx, equipment.Priority{OnSend: func() {
					s.server.updateState(func(state *serverState) {
						// This selects the first probe that follows a gap which is too short, and is not zero.
						if silence := time.Since(state.respondedAt); !isDelayed && silence >= 20*time.Millisecond && silence < minGap {
							isDelayed = true
							delayProbe(state)
						}
					})
				}}, ""))
				require.GreaterOrEqual(t, device.Times.GetRequestGap(), minGap)
			})
		})
	}
}

func TestRefusalInPositionKeepsACommandThatHasWorkedUsable(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			unit := state.units[request.unit]
			return map[bool]byte{true: modbus.ExceptionCodeIllegalFunction}[request.isCommand() && (unit.position == request.address || unit.isStuck)]
		})
		s.completeAction("close 1")
		s.reloadSwitchgear(func(*config.Modbus) {})
		s.completeAction("close 1")
		s.completeAction("open 1")

		s.server.updateState(func(state *serverState) { state.units[1].isStuck = true })
		s.failAction("close 1")
		s.requireVeto("close 1", resetCommandsName)
	})
}

package control

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// windowTime is what the stream leaves of an execution window.
const windowTime = 1800 * time.Millisecond

// addReadyPoint gives the device QN a ready point, which holds while isReady returns true. isReady runs with the server's state.
func (s *substation) addReadyPoint(unit byte, isReady func(*serverState) bool) {
	settings := s.writeConfig(s.server.address, "50ms")
	if device := settings.Equipment[fmt.Sprint("Q", unit)]; usesIEC104(s.t) {
		device.IEC104.Ready = []config.ObjectCondition{{SinglePoint: 2, Value: config.On}}
	} else {
		device.Modbus.Ready = []config.Condition{{Point: config.Point{DiscreteInput: new(config.Number(2)), Value: new(config.Number(1))}}}
	}
	s.replaceSwitchgear(settings)
	s.editMessages(func(state *serverState, request rawASDU, responses []rawASDU) []rawASDU {
		if request.typeID != typeInterrogation || request.unit != unit || !isReady(state) {
			return append(responses[:len(responses)-1:len(responses)-1], rawASDU{typeSinglePoint, causeInterrogated, request.unit, 2, []byte{0}}, responses[len(responses)-1])
		}
		return slices.Insert(responses, 1, rawASDU{typeSinglePoint, causeInterrogated, unit, 2, []byte{1}})
	})
	s.server.updateState(func(state *serverState) {
		state.editResponse = func(request serverRequest, response []byte) []byte {
			if request.unit == unit && request.function == modbus.FuncCodeReadDiscreteInputs && isReady(state) {
				response[2] |= 1 << 2 >> request.address
			}
			return response
		}
	})
}

func TestReadingCountsOnlyWhileItsDeviceIsReady(t *testing.T) {
	for name, unit := range map[string]byte{"required": 11, "set and in position": 1} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				var isReady bool
				setReady := func(value bool) { s.server.updateState(func(*serverState) { isReady = value }) }
				s.server.updateState(func(state *serverState) { state.units[1].position = addressClosed })
				s.addReadyPoint(unit, func(*serverState) bool { return isReady })
				s.requireVeto("close 1", fmt.Sprintf("Q%d: not ready", unit))

				setReady(true)
				s.updateDecision("close 1", func(d *client.Decision) { *d = client.Decision{} })
				s.acceptAction("close 1")
				setReady(false)
				s.executeAction("close 1", windowTime)
				time.Sleep(time.Minute)
				require.Zero(t, s.server.getUnit(1).commandCount)
				require.Empty(t, s.getDecision("close 1").Result)
			})
		})
	}
}

func TestBreakerThatRechargesIsReadBack(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.addReadyPoint(1, func(state *serverState) bool { return state.units[1].commandCount == 0 })
		s.completeAction("close 1")
	})
}

// setOperateTimeout gives Q1 a time in which it can be late without having failed, and adds the action "open 1".
func (s *substation) setOperateTimeout(timeout time.Duration) {
	device := s.switchgear.devices["Q1"]
	device.OperateTimeout = timeout
	s.switchgear.devices["Q1"], s.switchgear.actions["open 1"] = device, config.Action{Set: map[string]string{"Q1": "open"}}
}

func (s *substation) movePositionAfter(delay time.Duration, position uint16) {
	time.AfterFunc(delay, func() { s.server.updateState(func(state *serverState) { state.units[1].position = position }) })
}

func TestDeviceThatMovesLateWithNoCommandHasNoResult(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.setOperateTimeout(5 * time.Second)
		s.acceptAction("close 1")
		require.NoError(t, os.WriteFile(s.switchgear.lockoutPath, nil, 0o600))
		s.movePositionAfter(4*time.Second, addressClosed)
		s.executeAction("close 1", windowTime)
		time.Sleep(time.Minute)
		require.NoError(t, s.interlocks.Release("close 1"))
		s.waitUntil("the operation has ended", func() bool { return !s.file.hasOperation("close 1") })
		require.Empty(t, s.getDecision("close 1").Result)
	})
}

func TestAcknowledgedCommandMayTravelBeyondTheWindowAndARestart(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.setOperateTimeout(5 * time.Second)
		s.server.updateState(func(state *serverState) { state.units[1].isStuck = true })
		s.acceptAction("close 1")
		s.startStationClock()
		s.movePositionAfter(4*time.Second, addressClosed)
		require.Equal(t, client.ResultSwitched, s.resumeOperation(s.executeDuringShutdown("close 1", windowTime)))
	})
}

func TestDeviceStaysLockedWhileItsCommandMayArrive(t *testing.T) {
	runSubstation(t, "0s", func(t *testing.T, s *substation) {
		s.setOperateTimeout(time.Second)
		s.server.updateState(func(state *serverState) { state.units[1].position = addressClosed })
		s.acceptAction("close 1")
		s.delayCommand(maxCommandDelay)
		s.executeAction("close 1", windowTime)
		time.Sleep(maxCommandDelay - time.Second)
		require.Empty(t, s.getDecision("close 1").Result)
		require.NoError(t, s.interlocks.Release("close 1"))
		s.requireVeto("open 1", "may still arrive")
		s.requireResult("close 1", client.ResultSwitched)
		s.server.setInterceptor(nil)
		s.completeAction("open 1")
	})
}

func TestPositionAfterAReleaseAndAnOutageIsNoResult(t *testing.T) {
	for name, position := range map[string]uint16{"a crew has opened it": addressOpen, "a crew has closed it": addressClosed} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("close 1")
				s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
					state.units[1].isStuck = position == addressClosed
					return map[bool]byte{true: modbus.ExceptionCodeServerDeviceFailure}[request.function == modbus.FuncCodeReadDiscreteInputs && state.units[1].commandCount > 0]
				})
				s.executeAction("close 1", windowTime)
				time.Sleep(time.Minute)
				require.NoError(t, s.interlocks.Release("close 1"))
				s.server.updateState(func(state *serverState) { state.interceptRequest, state.units[1].position = nil, position })
				s.waitUntil("the operation has ended", func() bool { return !s.file.hasOperation("close 1") })
				require.Empty(t, s.getDecision("close 1").Result)
				require.Empty(t, s.switchgear.failures.exportAll())
			})
		})
	}
}

func TestDeviceInPositionKeepsTheRecordOfItsBrokenCommand(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.units[2].isStuck = true })
		for range maxCommandFailures {
			s.failAction("close 2")
		}
		s.server.updateState(func(state *serverState) { state.units[2].position = addressClosed })
		s.completeAction("close 2")
		s.server.updateState(func(state *serverState) { state.units[2].position = addressOpen })
		s.requireVeto("close 2", resetCommandsName)
	})
}

func TestRefusalsInPositionBarNoCommand(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			return map[bool]byte{true: modbus.ExceptionCodeIllegalDataValue}[request.isCommand() && state.units[1].position == request.address]
		})
		for _, position := range []uint16{addressClosed, addressClosed, addressOpen} {
			s.server.updateState(func(state *serverState) { state.units[1].position = position })
			s.completeAction("close 1")
		}
	})
}

func TestResultDoesNotWaitForAHungDisk(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.hangWrites()
		s.executeAction("close 1", windowTime)
		s.requireResult("close 1", client.ResultSwitched)
	})
}

func TestStoppingControllerWaitsForTheExecutionOfACommittedDecision(t *testing.T) {
	for timeToExecution, expectsWait := range map[time.Duration]bool{3 * time.Second: true, time.Hour: false} {
		t.Run(timeToExecution.String(), func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("close 1")
				decision := s.updateDecision("close 1", func(d *client.Decision) { d.ExecuteAt = d.CommitAt.Add(timeToExecution) })
				require.NoError(t, s.checkCapacity(decision, s.switchgear.actions["close 1"]))
				s.times.recordReading(client.ClockReading{Time: decision.CommitAt})
				signalled, sendSignal := context.WithCancel(s.ctx)
				delayed, cancel := s.shutdown.delayShutdown(signalled, s.hasExecutionNear)
				defer cancel()
				sendSignal()
				time.Sleep(3 * time.Second)
				require.Equal(t, expectsWait, delayed.Err() == nil)
				s.executeAction("close 1", windowTime)
				time.Sleep(time.Second)
				require.Error(t, delayed.Err())
			})
		})
	}
}

func TestStateFileWithNullMapsAcceptsAnOperation(t *testing.T) {
	f := newFixture(t, `{"interlocks": null, "operations": null, "interlock_holder": "d"}`, "", "")
	f.startOperation(t.Context(), client.Event{Type: client.EventExecute, Decision: client.Decision{ID: "d", Action: "close"}}, func(*state) {})
	f.requireEnd(t, "", client.ResultFailed)
}

func TestIEC104SecondCommandIgnoresWhatTheFirstHasChanged(t *testing.T) {
	runSubstation(t, "", func(t *testing.T, s *substation) {
		equipment := strings.Replace(deadLineEquipment, "Q1: closed", "Q1: closed, Q2: closed", 1) + fmt.Sprintf(iec104DeviceFormat, 1, "ADDRESS") + fmt.Sprintf(iec104DeviceFormat, 2, "ADDRESS")
		s.loadEquipment(equipment)
		var busyUntil time.Time
		s.editMessages(func(state *serverState, request rawASDU, responses []rawASDU) []rawASDU {
			switch {
			case request.isExecute():
				busyUntil = time.Now().Add(100 * time.Millisecond)
				return responses[:1]
			case request.isSelect() && time.Now().Before(busyUntil):
				return []rawASDU{request.withCause(causeConfirmation | negativeBit)}
			case request.typeID == typeInterrogation:
				voltage := 11 * float32(max(state.units[1].position, state.units[2].position))
				return slices.Insert(responses, 1, rawASDU{typeFloatValue, causeInterrogated, 1, 9, encodeFloat(voltage, 0)})
			}
			return responses
		})
		s.completeAction("energize")
	})
}

func TestIEC104Evidence(t *testing.T) {
	t.Parallel()
	runNamedTests(t, TestReadingCountsOnlyWhileItsDeviceIsReady, TestBreakerThatRechargesIsReadBack, TestDeviceThatMovesLateWithNoCommandHasNoResult,
		TestAcknowledgedCommandMayTravelBeyondTheWindowAndARestart, TestDeviceStaysLockedWhileItsCommandMayArrive,
		TestPositionAfterAReleaseAndAnOutageIsNoResult, TestDeviceInPositionKeepsTheRecordOfItsBrokenCommand, TestRefusalsInPositionBarNoCommand)
}

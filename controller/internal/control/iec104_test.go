package control

import (
	"context"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// TestIEC104Faults repeats the fault tests that use the equipment and do not depend on Modbus's pulses, exceptions or request counts.
func TestIEC104Faults(t *testing.T) {
	t.Parallel()
	runNamedTests(t,
		TestCheckBehindAHeldBusIsNotAbortedAndRepeated, TestCheckThatWaitsForADeadUnitCancelsBeforeCommitAt, TestChecksContinueUpToCommitAt,
		TestChecksFollowTheYesWhenCommitAtIsNear, TestCommandOfACrashedProcessCountsOnlyIfItIsSeenInsideTheWindow,
		TestCommandToADeviceInPositionEndsTheRefusal, TestDeadUnitIsNotCheckedBeforeTheCommandsOfAnotherAction,
		TestDeadUnitsArePolledOneAtATimeAndNotBeforeCommitAt, TestDeviceWithACommandStillSetIsRefusedUntilTheReset, TestDevicesMustBeInPositionTogether,
		TestDiskThatFailsAfterTheVoteCostsNoCommand, TestFailedCommandGetsNoFurtherYes, TestFastReadsReplaceTheWriteTimeOfASlowGateway,
		TestFirstCommandsThatOverrunTheWindowAreReportedAsFailed, TestFirstReadBackPrecedesWaitingChecks, TestGatewayThatSlowsDuringTheLastChecksCancels,
		TestInterruptedOperationKeepsItsTargetsAcrossAnEdit, TestLateCommandIsNotReportedUntilAnOperatorHasChecked, TestLockoutDuringTheLastCheckStopsEveryWrite,
		TestNextProcessKnowsOfAnUnansweredCommand, TestNoFailureIsReportedWhileACommandMayArrive, TestNothingIsWrittenWithoutAGo,
		TestReadBackOfASlowUnitCountsInLaterWindows, TestReadTimesOfReservedDevicesAreSaved, TestRefusalInPositionKeepsACommandThatHasWorkedUsable,
		TestRequirementThatIsViolatedOnlyDuringTheWindowIsAFailure, TestSavedOrderWithNoReadTimesTakesThoseOfItsConnection, TestShutdownDoesNotMakeATimelyCommandLate,
		TestSilentDevicesDoNotDelayAnotherBay, TestSlowCommandsCountAlthoughReadsAreFast, TestStarvedCheckStillCancelsBeforeCommitAt,
		TestSuccessBetweenTwoFailuresKeepsACommandUsable, TestUnansweredCommandThatActsAfterTheWindowIsNotReported, TestUnconfirmedTimeOfACommandIsRecorded,
		TestUnreadableDeviceIsNotPolledNearAnotherWindow, TestViolatedRequirementIsAFailure, TestViolationAfterAMissedWindowIsAFailureAlthoughItEnds,
		TestVoteAfterARestartCountsTheSavedOrders, TestVoteAtCommitAtPlansWithItsOwnReads, TestVoteIsNoOnceTheGatewayHasNoTimeLeftInTheWindow,
		TestVoteReadsUntilTheShareOfBusyRefusalsDecidesIt, TestVoteWaitsForAWindowThatCannotAffordATimeout,
	)
}

// runNamedTests runs each test as a subtest of t, with the name of its function.
func runNamedTests(t *testing.T, tests ...func(*testing.T)) {
	for _, test := range tests {
		_, name, _ := strings.Cut(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name(), ".Test")
		t.Run(name, test)
	}
}

// loadEquipment replaces the configuration. ADDRESS in text stands for that of the server.
func (s *substation) loadEquipment(text string) {
	s.replaceSwitchgear(s.loadConfig(strings.ReplaceAll(text, "ADDRESS", s.server.address)))
}

// editMessages also returns a function that lists the commands which the outstation has received.
func (s *substation) editMessages(edit func(state *serverState, request rawASDU, responses []rawASDU) []rawASDU) (listCommands func() []string) {
	var commands []string
	s.server.updateState(func(state *serverState) {
		state.editMessages = func(request rawASDU, responses []rawASDU) []rawASDU {
			if request.typeID != typeInterrogation {
				commands = append(commands, fmt.Sprintf("type %d cause %d %#x", request.typeID, request.cause, request.element[0]))
			}
			return edit(state, request, responses)
		}
	})
	return func() (listed []string) {
		s.server.updateState(func(*serverState) { listed = slices.Clone(commands) })
		return listed
	}
}

func keepResponses(_ *serverState, _ rawASDU, responses []rawASDU) []rawASDU { return responses }

const selectClosed, executeClosed, deselectClosed = "type 46 cause 6 0x82", "type 46 cause 6 0x2", "type 46 cause 8 0x82"

func TestIEC104CommandsAreEncodedAsConfigured(t *testing.T) {
	for command, expected := range map[string][]string{
		"double_command: 5":                            {selectClosed, executeClosed},
		"double_command: 5, direct: true, pulse: long": {"type 46 cause 6 0xa"},
		"single_command: 5, pulse: short":              {"type 45 cause 6 0x85", "type 45 cause 6 0x5"},
		"double_command: 5, time_tag: true":            {"type 59 cause 6 0x82", "type 59 cause 6 0x2"},
	} {
		t.Run(command, func(t *testing.T) {
			runSubstation(t, "", func(t *testing.T, s *substation) {
				s.loadEquipment("actions: {close: {members: any, set: {Q1: closed}}}\nequipment:\n" +
					strings.Replace(fmt.Sprintf(iec104DeviceFormat, 1, "ADDRESS"), "double_command: 5, value: on", command+", value: on", 1))
				listCommands := s.editMessages(keepResponses)
				s.acceptAction("close")
				require.Empty(t, listCommands(), "a vote selects nothing")
				s.executeAction("close", waitTimeout)
				s.requireResult("close", client.ResultSwitched)
				require.Equal(t, expected, listCommands())
			})
		})
	}
}

func TestIEC104ValueCountsOnlyIfItIsCurrentAndValid(t *testing.T) {
	const open, closed = 1, 2
	newPoint := func(cause, element byte) rawASDU { return rawASDU{typeDoublePoint, cause, 1, 1, []byte{element}} }
	confirmation := rawASDU{typeInterrogation, causeConfirmation, 1, 0, []byte{causeInterrogated}}
	termination := confirmation.withCause(causeTermination)
	answerWith := func(points ...rawASDU) []rawASDU {
		return slices.Concat([]rawASDU{confirmation}, points, []rawASDU{termination})
	}
	for name, test := range map[string]struct {
		responses    []rawASDU
		expectedNote string
	}{
		"good":                    {answerWith(newPoint(causeInterrogated, open)), ""},
		"invalid":                 {answerWith(newPoint(causeInterrogated, open|0x80)), "double_point 1 is invalid"},
		"not topical":             {answerWith(newPoint(causeInterrogated, open|0x40)), "double_point 1 is not topical"},
		"substituted":             {answerWith(newPoint(causeInterrogated, open|0x20)), "double_point 1 is substituted"},
		"blocked":                 {answerWith(newPoint(causeInterrogated, open|0x10)), "double_point 1 is blocked"},
		"intermediate":            {answerWith(newPoint(causeInterrogated, 0)), "the position is undefined"},
		"indeterminate":           {answerWith(newPoint(causeInterrogated, 3)), "double_point 1 is indeterminate"},
		"missing":                 {answerWith(), "has no double_point 1"},
		"test frame":              {answerWith(newPoint(causeInterrogated|testBit, open)), "has no double_point 1"},
		"other common address":    {answerWith(rawASDU{typeDoublePoint, causeInterrogated, 2, 1, []byte{open}}), "has no double_point 1"},
		"other type":              {answerWith(rawASDU{typeSinglePoint, causeInterrogated, 1, 1, []byte{0}}), "has another type"},
		"buffered event":          {answerWith(newPoint(causeInterrogated, closed), newPoint(causeSpontaneous, open)), "the position is closed"},
		"end of another master's": {append([]rawASDU{newPoint(causeInterrogated, open), termination}, answerWith()...), "has no double_point 1"},
		"unknown common address":  {[]rawASDU{confirmation.withCause(causeUnknownCommonAddress | negativeBit)}, "unknown-common-address"},
		"no termination":          {[]rawASDU{confirmation, newPoint(causeInterrogated, open)}, "no response"},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "", func(t *testing.T, s *substation) {
				// A value of an earlier interrogation must not stand in.
				s.repeatReads(1, "Q1")
				s.editMessages(func(*serverState, rawASDU, []rawASDU) []rawASDU { return test.responses })
				voted := s.proposeAction("only require")
				require.Contains(t, voted.Note, test.expectedNote)
				require.Equal(t, test.expectedNote == "", voted.Vote == client.VoteYes)
			})
		})
	}
}

func TestIEC104CommandIsExecutedAtMostOnceAndOnlyAfterItsOwnSelect(t *testing.T) {
	const window = 3 * time.Second
	refuse := func(request rawASDU) []rawASDU { return []rawASDU{request.withCause(causeConfirmation | negativeBit)} }
	for name, test := range map[string]struct {
		isEdited         func(rawASDU) bool
		respond          func(s *substation, request rawASDU) []rawASDU
		expectedCommands []string
		expectedVeto     string
	}{
		"negative select":  {rawASDU.isSelect, func(_ *substation, r rawASDU) []rawASDU { return refuse(r) }, []string{selectClosed}, "was refused: select"},
		"negative execute": {rawASDU.isExecute, func(_ *substation, r rawASDU) []rawASDU { return refuse(r) }, []string{selectClosed, executeClosed}, "was refused: execute"},
		"repeated confirmation of the select": {rawASDU.isExecute, func(_ *substation, r rawASDU) []rawASDU {
			return append([]rawASDU{{r.typeID, causeConfirmation, r.unit, r.address, []byte{r.element[0] | selectBit}}}, refuse(r)...)
		}, []string{selectClosed, executeClosed}, "was refused: execute"},
		"confirmation of the other value": {rawASDU.isSelect, func(_ *substation, r rawASDU) []rawASDU {
			return append([]rawASDU{{r.typeID, causeConfirmation, r.unit, r.address, []byte{r.element[0] ^ 3}}}, refuse(r)...)
		}, []string{selectClosed}, "was refused: select"},
		"unconfirmed execute": {rawASDU.isExecute, func(*substation, rawASDU) []rawASDU { return nil }, []string{selectClosed, executeClosed}, ""},
		"lockout after the select": {rawASDU.isSelect, func(s *substation, r rawASDU) []rawASDU {
			_ = os.WriteFile(s.switchgear.lockoutPath, nil, 0o600) // A failure shows in the commands.
			return []rawASDU{r.withCause(causeConfirmation)}
		}, []string{selectClosed, deselectClosed}, "locked out"},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "", func(t *testing.T, s *substation) {
				listCommands := s.editMessages(func(state *serverState, request rawASDU, responses []rawASDU) []rawASDU {
					if state.units[1].isStuck = true; test.isEdited(request) {
						return test.respond(s, request)
					}
					return responses
				})
				s.acceptAction("close 1")
				s.executeAction("close 1", window)
				s.requireResult("close 1", client.ResultFailed)
				require.Equal(t, test.expectedCommands, listCommands())
				s.waitUntil("the operation has ended", func() bool { return !s.file.hasOperation("close 1") })
				require.NoError(t, s.interlocks.Release("close 1"))
				s.requireVeto("close 1", test.expectedVeto)
			})
		})
	}
}

func TestIEC104SelectThatIsConfirmedAfterTheWindowIsNotExecuted(t *testing.T) {
	const window = time.Second
	runSubstation(t, "", func(t *testing.T, s *substation) {
		s.editMessages(func(_ *serverState, request rawASDU, responses []rawASDU) []rawASDU {
			if request.isSelect() {
				time.Sleep(window)
			}
			return responses
		})
		s.acceptAction("close 1")
		s.executeAction("close 1", window)
		s.requireResult("close 1", client.ResultFailed)
		require.Zero(t, s.server.getUnit(1).commandCount)
	})
}

func TestIEC104OutstationThatRunsOneCommandAtATimeGetsEach(t *testing.T) {
	const commandTime = 150 * time.Millisecond
	runSubstation(t, "", func(t *testing.T, s *substation) {
		var busyUntil time.Time
		s.editMessages(func(_ *serverState, request rawASDU, responses []rawASDU) []rawASDU {
			if request.isExecute() {
				busyUntil = time.Now().Add(commandTime)
				return responses[:1]
			} else if request.isSelect() && time.Now().Before(busyUntil) {
				return []rawASDU{request.withCause(causeConfirmation | negativeBit)}
			}
			return responses
		})
		s.loadEquipment("actions: {close both: {members: any, set: {Q1: closed, Q2: closed}}}\nequipment:\n" +
			strings.ReplaceAll(fmt.Sprintf(iec104DeviceFormat, 1, "ADDRESS")+fmt.Sprintf(iec104DeviceFormat, 2, "ADDRESS"), "300ms", "30s"))
		s.completeAction("close both")
		s.requireOnePulse(1)
		s.requireOnePulse(2)
		require.Greater(t, max(s.switchgear.devices["Q1"].EstimateLoad("closed").CommandTime, s.switchgear.devices["Q2"].EstimateLoad("closed").CommandTime), commandTime/2)
	})
}

const deadLineEquipment = `actions: {energize: {members: any, set: {Q1: closed}, require_before: {line: dead}}}
equipment:
  line: {iec104: {address: ADDRESS, common_address: 1, request_timeout: 2s, positions: {
      dead: {status: [{float_value: 9, max: 0.5}]}, live: {status: [{float_value: 9, min: 9}]}}}}
`

// addDeadLine adds a line that has the voltage of getVoltage while Q1 is open.
func (s *substation) addDeadLine(getVoltage func() []byte) {
	s.loadEquipment(deadLineEquipment + fmt.Sprintf(iec104DeviceFormat, 1, "ADDRESS"))
	s.editMessages(func(state *serverState, request rawASDU, responses []rawASDU) []rawASDU {
		if request.typeID != typeInterrogation {
			return responses
		}
		voltage := rawASDU{typeFloatValue, causeInterrogated, 1, 9, getVoltage()}
		if state.units[1].position == addressClosed {
			voltage.element = encodeFloat(11, 0)
		}
		return slices.Insert(responses, 1, voltage)
	})
}

func TestIEC104DeadLineIsRequiredOnlyBeforeTheCommand(t *testing.T) {
	voltage := encodeFloat(0.5, 0)
	runSubstation(t, "", func(t *testing.T, s *substation) {
		s.addDeadLine(func() []byte { return voltage })
		s.completeAction("energize")
		for expectedNote, element := range map[string][]byte{
			"line: the position is live":      encodeFloat(11, 0),
			"line: the position is undefined": encodeFloat(0.6, 0),
			"float_value 9 is invalid":        encodeFloat(0, 0x80),
			"float_value 9 is out of range":   encodeFloat(0, 0x01),
			"float_value 9 is indeterminate":  {0, 0, 0xC0, 0x7F, 0},
		} {
			s.server.updateState(func(state *serverState) { state.units[1], voltage = serverUnit{}, element })
			s.requireVeto("energize", expectedNote)
		}

		s.server.updateState(func(*serverState) { voltage = encodeFloat(0, 0) })
		s.updateDecision("energize", func(d *client.Decision) { *d = client.Decision{} })
		s.acceptAction("energize")
		s.server.updateState(func(*serverState) { voltage = encodeFloat(11, 0) })
		s.executeAction("energize", time.Second)
		s.requireResult("energize", client.ResultFailed)
		require.Zero(t, s.server.getUnit(1).commandCount)
	})
}

func TestIEC104DevicesOfOneCommonAddressShareAnInterrogation(t *testing.T) {
	const responseTime = 100 * time.Millisecond
	runSubstation(t, "", func(t *testing.T, s *substation) {
		s.addDeadLine(func() []byte { return encodeFloat(0, 0) })
		var requestCount int
		s.server.updateState(func(state *serverState) { state.responseTime = responseTime })
		s.server.setInterceptor(func(*serverState, serverRequest) byte {
			requestCount++
			return 0
		})
		for _, name := range slices.Repeat([]string{"Q1", "line"}, 10) {
			s.tasks.Go(func() error {
				_, err := s.switchgear.devices[name].ReadState(s.ctx, equipment.Priority{}, true)
				return err
			})
		}
		require.NoError(t, s.tasks.Wait())
		s.server.setInterceptor(nil)
		require.Less(t, requestCount, 5)
		require.Equal(t, s.switchgear.devices["Q1"].EstimateLoad("").ReadTime, s.switchgear.estimateLoads(s.switchgear.actions["energize"])[s.server.address].readTime)
	})
}

func TestIEC104ConnectionThatIsLostBeforeTheWindowCostsNoCommand(t *testing.T) {
	for name, loseConnection := range map[string]func(*memorySocket){
		"with a reset":   func(socket *memorySocket) { socket.Close() },
		"without notice": (*memorySocket).dropInput,
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "", func(t *testing.T, s *substation) {
				s.acceptAction("close 1")
				s.server.updateState(func(state *serverState) { loseConnection(state.lastConnection.(*memorySocket)) })
				// request_timeout would outlast this window.
				s.executeAction("close 1", 1800*time.Millisecond)
				s.requireResult("close 1", client.ResultSwitched)
				s.requireOnePulse(1)
			})
		})
	}
}

// pausedContext has a deadline and no timer, as a context has whose process was paused.
type pausedContext struct {
	context.Context
	deadline time.Time
}

func (c pausedContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestIEC104PauseAfterTheSelectSendsNoLateExecute(t *testing.T) {
	runSubstation(t, "", func(t *testing.T, s *substation) {
		s.repeatReads(1, "Q1")
		listCommands := s.editMessages(keepResponses)
		window := pausedContext{s.ctx, time.Now().Add(time.Second)}
		err := s.switchgear.devices["Q1"].SendCommand(window, "closed", func() error {
			if len(listCommands()) > 0 {
				time.Sleep(time.Until(window.deadline))
			}
			return nil
		})
		require.ErrorIs(t, err, equipment.ErrNotExecuted)
		require.NotContains(t, listCommands(), executeClosed)
	})
}

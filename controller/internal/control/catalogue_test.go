package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

func TestPollReportsAFaultOnlyAfterTwoFailedReads(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		for _, step := range []struct {
			failureCount     int
			expectedPosition string
		}{{1, "open"}, {2, ""}, {0, "open"}} {
			s.server.setInterceptor(func(*serverState, serverRequest) byte {
				if step.failureCount--; step.failureCount >= 0 {
					return modbus.ExceptionCodeServerDeviceFailure
				}
				return 0
			})
			last, _ := s.switchgear.states.getState("Q1")
			s.switchgear.pollDevice(s.ctx, equipment.Priority{}, last, s.logger)
			device := s.switchgear.buildEquipmentReport(nil).Devices[0]
			require.Equal(t, []any{step.expectedPosition, step.expectedPosition == ""}, []any{device.Position, device.Fault != ""})
		}
	})
}

func TestPollOfADeadUnitCostsAnotherUnitNoVote(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		settings := s.writeConfig(s.server.address, "50ms")
		for _, entry := range settings.Equipment {
			entry.Modbus.RequestTimeout = 500 * time.Millisecond
		}
		s.replaceSwitchgear(settings)
		// The gateway holds its bus for longer than request_timeout.
		s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
			if request.unit != 2 {
				return 0
			}
			time.Sleep(1200 * time.Millisecond)
			return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
		})
		s.switchgear.pollDevice(s.ctx, equipment.Priority{}, client.DeviceState{Name: "Q2"}, s.logger)
		dead, _ := s.switchgear.states.getState("Q2")
		require.Contains(t, dead.Fault, "no response")
		_, err := s.switchgear.checkAction(s.ctx, getVotePriority(), s.switchgear.actions["close 1"])
		require.NoError(t, err)
	})
}

func TestStationHasThePositionsOfAnOperationBeforeItsResult(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		require.False(t, s.switchgear.buildEquipmentReport(nil).Actions[0].InPosition)
		s.executeAction("close 1", waitTimeout)
		s.requireResult("close 1", client.ResultSwitched)
		require.NotEmpty(t, s.reportAtResult.Actions)
		require.Equal(t, client.ActionTemplate{Action: "close 1", Description: "sets Q1 closed; requires Q11 open", InPosition: true}, s.reportAtResult.Actions[0])
	})
}

func TestOverduePollYieldsOnlyToAWindowWithNoRoomForItsTimeout(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.times.recordReading(client.ClockReading{Time: scriptedTime})
		s.schedule.commitOperation(s.switchgear.planOperation(client.Decision{
			ID: "earliest", ExecutionMode: client.ExecutionEarliest, CommitAt: scriptedTime.Add(-time.Minute), ExecuteAt: scriptedTime.Add(time.Hour),
		}, s.switchgear.actions["close 1"]))
		s.unansweredCount.Add(1)
		const shortTimeout = 500 * time.Millisecond
		require.True(t, s.shouldDeferPoll(s.server.address, shortTimeout, false))
		require.False(t, s.shouldDeferPoll(s.server.address, shortTimeout, true))
		require.True(t, s.shouldDeferPoll(s.server.address, 2*time.Second, true))

		settings := s.writeConfig(s.server.address, "50ms")
		settings.Equipment["Q2"].Modbus.RequestTimeout = shortTimeout
		s.replaceSwitchgear(settings)
		s.switchgear.states.updateState("Q2", 0, func(*client.DeviceState) {})
		s.switchgear.states.pollTimes["Q2"] = time.Now().Add(-maxPollDeferral)
		s.server.updateState(func(state *serverState) { state.units[2].isSilent = true })
		s.tasks.Go(func() error {
			s.pollDevices(s.ctx, []string{"Q1", "Q2"})
			return nil
		})
		s.waitUntil("the fault is reported", func() bool {
			state, _ := s.switchgear.states.getState("Q2")
			return state.Fault != ""
		})
	})
}

func TestNoPollWhileAnEarliestDecisionCanExecute(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.times.recordReading(client.ClockReading{Time: scriptedTime})
		s.schedule.commitOperation(s.switchgear.planOperation(client.Decision{
			ID: "earliest", ExecutionMode: client.ExecutionEarliest, CommitAt: scriptedTime.Add(-time.Minute), ExecuteAt: scriptedTime.Add(time.Hour),
		}, s.switchgear.actions["close 1"]))
		s.watchDevices(s.ctx)
		isPolled := func() bool { return s.switchgear.buildEquipmentReport(nil).Devices[0].Position != "" }
		require.Never(t, isPolled, retryInterval, readBackInterval)
		s.schedule.markFinished("earliest")
		s.waitUntil("the device is polled", isPolled)
	})
}

func TestReportStaysWithinTheStationsLimits(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.switchgear.actions[strings.Repeat("a", maxReportedNameBytes+1)] = config.Action{}
		for index := range maxReportedActions {
			s.switchgear.actions[fmt.Sprint("step ", index)] = config.Action{}
		}
		report := s.switchgear.buildEquipmentReport(nil)
		require.Len(t, report.Actions, maxReportedActions)
		require.Equal(t, client.ActionTemplate{Action: "close 1", Description: "sets Q1 closed; requires Q11 open", InPosition: true}, report.Actions[0])
	})
}

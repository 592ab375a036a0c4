package control

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// TestKnownBays fixes the traits and the fault of cases that few seeds of TestDrawnEquipment draw. runActions judges each decision.
func TestKnownBays(t *testing.T) {
	const fast, slow = 100 * time.Millisecond, 3 * time.Second
	requireCompletions := func(r *drawnRun, expected int, fault drawnFault, secondDelay time.Duration, actions ...string) {
		r.t.Helper()
		require.Equal(r.t, expected, r.runActions(fault, secondDelay, actions...), "the completions of %q", actions)
	}
	serial := bayTraits{isSerial: true, terminates: true, showsTravel: true, travelTimes: [...]time.Duration{0, slow, fast, fast, fast}}
	refuseSecondAction := func(r *drawnRun) {
		r.completeActions("close 1", "close 3", "open 1", "open 3")
		requireCompletions(r, 1, drawnFault{}, 500*time.Millisecond, "close 1", "close 3")
	}
	for name, test := range map[string]struct {
		traits bayTraits
		run    func(*drawnRun)
	}{
		"brief loss at an outstation with one connection": {bayTraits{acceptsOneConnection: true}, func(r *drawnRun) {
			requireCompletions(r, 1, drawnFault{run: loseBriefly}, 0, "close 1")
		}},
		"late select": {bayTraits{}, func(r *drawnRun) { requireCompletions(r, 1, drawnFault{run: delaySelect}, 0, "close 1") }},
		"repeated old response": {bayTraits{repeatsUnacknowledged: true}, func(r *drawnRun) {
			requireCompletions(r, 0, drawnFault{mayCostCommands: true, run: earthDuringOutage}, 0, "close 1")
		}},
		"direct commands one at a time": {bayTraits{isDirect: true, isSerial: true, terminates: true, travelTimes: [...]time.Duration{0, fast, fast, fast, fast}}, func(r *drawnRun) {
			r.completeActions("energize", "open all")
		}},
		"slow confirmations": {bayTraits{isSerial: true, confirmationDelay: 900 * time.Millisecond}, func(r *drawnRun) {
			r.completeActions("close 1", "close 2", "close 3")
			requireCompletions(r, 0, drawnFault{}, 0, "open all")
			require.Contains(r.t, r.api.getDecision("004").Note, "can coincide")
		}},
		"travelling switch":                 {serial, refuseSecondAction},
		"travelling switch, no termination": {bayTraits{isSerial: true, travelTimes: serial.travelTimes}, refuseSecondAction},
		"the slowest command is sent last":  {serial, func(r *drawnRun) { r.completeActions("close 1", "close 2", "close 3", "open all") }},
		"an outstation that runs several": {bayTraits{terminates: true, travelTimes: serial.travelTimes}, func(r *drawnRun) {
			r.completeActions("close 1", "close 2", "close 3", "open all")
			requireCompletions(r, 2, drawnFault{}, 500*time.Millisecond, "close 1", "close 3")
		}},
		"selection that a lost execute has left": {bayTraits{responseTime: 10 * time.Millisecond}, func(r *drawnRun) {
			r.bay.update(func() { r.bay.setPosition(1, true) })
			requireCompletions(r, 1, drawnFault{mayCostCommands: true, run: func(r *drawnRun, _, executeAt time.Time) {
				time.Sleep(time.Until(executeAt) + 15*time.Millisecond)
				r.network.losePackets(r.bayAddress, 2500*time.Millisecond)
			}}, 0, "close 1")
			r.completeActions("open 1")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.traits.usesIEC104 = true
			synctest.Test(t, func(t *testing.T) { test.run(startDrawnRun(t, test.traits, 0)) })
		})
	}
	// The last check takes 20 ms, and its command follows.
	for name, loss := range map[string]struct{ start, duration time.Duration }{
		"before the last check": {-100 * time.Millisecond, 600 * time.Millisecond}, "before the command": {15 * time.Millisecond, time.Second},
	} {
		t.Run("loss at a Modbus server with one connection "+name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := startDrawnRun(t, bayTraits{acceptsOneConnection: true, responseTime: 10 * time.Millisecond}, 0)
				requireCompletions(r, 1, drawnFault{run: func(r *drawnRun, _, executeAt time.Time) {
					time.Sleep(time.Until(executeAt) + loss.start)
					r.network.losePackets(r.bayAddress, loss.duration)
				}}, 0, "close 1")
			})
		})
	}
	t.Run("Modbus server that has been busy during a travel", func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			r := startDrawnRun(t, serial, 0)
			requireCompletions(r, 1, drawnFault{}, 500*time.Millisecond, "close 1", "close 3")
			require.False(t, r.mayBeUnforeseen)
			r.completeActions("open 1")
			refuseSecondAction(r)
		})
	})
}

func TestVoteIsNoBeyondTheLimitOfCoincidingOperations(t *testing.T) {
	var schedule operationSchedule
	var holders []string
	admitAt := func(start time.Time) error {
		holders = append(holders, fmt.Sprint(len(holders)))
		return schedule.admitOperation(plannedOperation{decisionID: holders[len(holders)-1], earliestStart: start, latestStart: start}, commandBudget, func() []string { return holders })
	}
	for range maxCoincidingOperations {
		require.NoError(t, admitAt(scriptedTime))
	}
	require.ErrorContains(t, admitAt(scriptedTime.Add(time.Second)), "its limit")
	require.NoError(t, admitAt(scriptedTime.Add(commandBudget)))
}

func TestRestartKeepsTheFaultOfADevice(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.switchgear.states.updateState("Q1", 0, func(state *client.DeviceState) { state.Fault = "no response" })
		s.storeFaults()
		require.NoError(t, s.file.save(s.ctx))
		s.server.updateState(func(state *serverState) { state.units[1].isSilent = true })
		settings := s.writeConfig(s.server.address, "50ms")
		s.tasks.Go(func() error { return Run(s.ctx, s.station, settings, s.logger) })
		time.Sleep(2 * catalogueInterval)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		require.Equal(t, client.DeviceState{Name: "Q1", Fault: "no response"}, s.report.Devices[0])
	})
}

func TestCorrectedPulseGetsANewAttempt(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.units[1].isStuck = true })
		for range maxCommandFailures {
			s.failAction("close 1")
		}
		s.server.updateState(func(state *serverState) { state.units[1].isStuck = false })
		s.reloadSwitchgear(func(device *config.Modbus) { device.Positions["closed"].Command.Pulse = 200 * time.Millisecond })
		s.completeAction("close 1")
	})
}

func TestIEC104DevicesShareTheirPolls(t *testing.T) {
	const deviceCount, responseTime = 200, 150 * time.Millisecond
	runSubstation(t, "", func(t *testing.T, s *substation) {
		text := "actions: {check: {members: any, require: {Q1: open}}}\nequipment:\n"
		for index := 1; index <= deviceCount; index++ {
			text += fmt.Sprintf("  Q%[1]d: {iec104: {address: ADDRESS, common_address: 1, positions: {open: {status: [{double_point: %[1]d, value: off}]}, closed: {status: [{double_point: %[1]d, value: on}]}}}}\n", index)
		}
		s.loadEquipment(text)
		s.server.updateState(func(state *serverState) { state.responseTime = responseTime })
		s.watchDevices(s.ctx)
		time.Sleep(pollInterval / 2)
		for _, device := range s.switchgear.buildEquipmentReport(nil).Devices {
			require.NotEmpty(t, device.Position+device.Fault, device.Name)
		}
	})
}

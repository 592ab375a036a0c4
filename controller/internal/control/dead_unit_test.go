package control

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// openWindow sets the station's clock to the execute_at of action, and returns the end of its clearance.
func (s *substation) openWindow(action string) time.Time {
	now := time.Now()
	s.times.clock.Store(&clockSample{client.ClockReading{Time: s.getDecision(action).ExecuteAt}, now})
	return now.Add(windowClearance)
}

// failUnit makes the gateway time out on the requests to unit 1 that isFailing selects. It counts the requests to that unit
// from its first failure until the command to unit 3, or until clearanceEnd.
func (s *substation) failUnit(clearanceEnd time.Time, isFailing func(serverRequest) bool) *atomic.Int64 {
	var requestCount atomic.Int64
	s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
		if request.unit != 1 || requestCount.Load() == 0 && !isFailing(request) {
			return 0
		}
		if requestCount.Load() == 0 || state.units[3].commandCount == 0 && time.Now().Before(clearanceEnd) {
			requestCount.Add(1)
		}
		return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
	})
	return &requestCount
}

func TestRequestToADeadUnitIsNotRepeatedBeforeTheCommandsOfAnotherAction(t *testing.T) {
	for name, isFailing := range map[string]func(serverRequest) bool{"dies at the command": serverRequest.isCommand, "dies in the pulse": serverRequest.isReset} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("close 1")
				s.acceptAction("close 3")
				requestCount := s.failUnit(s.openWindow("close 3"), isFailing)
				s.executeAction("close 1", waitTimeout)
				s.waitUntil("the unit has died", func() bool { return requestCount.Load() > 0 })
				time.Sleep(retryInterval)
				s.executeAction("close 3", waitTimeout)
				s.requireResult("close 3", client.ResultSwitched)
				require.Equal(t, int64(1), requestCount.Load())
				s.server.setInterceptor(nil)
				s.waitUntil("the result is reported", func() bool { return s.getDecision("close 1").Result != "" })
				require.Equal(t, [2]bool{}, s.server.getUnit(1).coils)
			})
		})
	}
}

func TestDeadUnitIsNotCheckedBeforeTheCommandsOfAnotherAction(t *testing.T) {
	for name, checkAgain := range map[string]func(*substation){
		"vote": func(s *substation) { s.proposeAction("close 1") },
		"recheck after GO": func(s *substation) {
			s.cancelIfUnsafe(s.ctx, s.updateDecision("close 1", func(d *client.Decision) { d.Outcome = client.OutcomeGo }), -time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("close 1")
				s.acceptAction("close 3")
				requestCount := s.failUnit(s.openWindow("close 3"), func(serverRequest) bool { return true })
				s.cancelIfUnsafe(s.ctx, s.getDecision("close 1"), time.Minute)
				s.requireCancellation("close 1", "Q1")
				s.updateDecision("close 1", func(d *client.Decision) { *d = client.Decision{} })
				checkAgain(s)
				require.Equal(t, int64(1), requestCount.Load())
			})
		})
	}
}

func TestPulseEndAfterALongOutageUsesAGapBetweenWindows(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.times.recordReading(client.ClockReading{Time: scriptedTime})
		for index := range 20 {
			start := scriptedTime.Add(time.Duration(index) * (2*windowClearance - time.Millisecond))
			s.schedule.commitOperation(plannedOperation{decisionID: start.String(), earliestStart: start, latestStart: start,
				loads: map[string]connectionLoad{s.server.address: {busyTime: time.Millisecond}}})
		}
		s.server.setInterceptor(func(state *serverState, _ serverRequest) byte {
			state.interceptRequest, state.units[1] = nil, serverUnit{position: addressClosed, coils: [2]bool{addressClosed: true}, commandCount: 1}
			return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
		})
		ctx, cancel := context.WithTimeout(s.ctx, maxReadBackDeferral-time.Second)
		defer cancel()
		device := &deviceOperation{Device: s.switchgear.devices["Q1"], name: "Q1", target: "closed", isOutputSet: true, unknownSince: time.Now().Add(-2 * deadDeviceTime), logger: s.logger}
		s.replaceInterlocks(map[string]string{"Q1": "close 1"})
		require.NoError(t, s.readBack(ctx, "close 1", []*deviceOperation{device}))
		s.requireOnePulse(1)
	})
}

func TestDeadUnitsArePolledOneAtATimeAndNotBeforeCommitAt(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 3")
		var requestCount atomic.Int64
		s.server.setInterceptor(func(*serverState, serverRequest) byte {
			requestCount.Add(1)
			return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
		})
		var devices []*deviceOperation
		for _, name := range []string{"Q4", "Q5", "Q6"} {
			devices = append(devices, &deviceOperation{Device: s.switchgear.devices[name], name: name, target: "open", logger: s.logger})
			_, err := s.switchgear.devices[name].ReadState(s.ctx, equipment.Priority{}, false)
			require.Error(t, err)
		}
		countRequests := func(duration time.Duration) int64 {
			ctx, cancel := context.WithTimeout(s.ctx, duration)
			defer cancel()
			requestCount.Store(0)
			require.Error(t, s.readBack(ctx, "", devices))
			return requestCount.Load()
		}
		s.times.recordReading(client.ClockReading{Time: s.getDecision("close 3").CommitAt.Add(-2 * time.Second)})
		require.Zero(t, countRequests(retryInterval))
		s.times.clock.Store(nil)
		require.LessOrEqual(t, countRequests(retryInterval/2), int64(1))
	})
}

func TestVoteEndsAtTheFirstUnitThatDoesNotAnswer(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		var requestCount atomic.Int64
		s.server.setInterceptor(func(*serverState, serverRequest) byte {
			requestCount.Add(1)
			return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
		})
		for unit := 2; unit <= unitCount; unit++ {
			s.switchgear.actions["only require"].Require[fmt.Sprint("Q", unit)] = "open"
		}
		require.Contains(t, s.proposeAction("only require").Note, "exception")
		require.Less(t, requestCount.Load(), int64(unitCount/2))
	})
}

func TestVoteWaitsForAWindowThatCannotAffordATimeout(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 3")
		clearanceEnd := s.openWindow("close 3")
		var earlyRequestCount atomic.Int64
		s.server.setInterceptor(func(*serverState, serverRequest) byte {
			if time.Now().Before(clearanceEnd) {
				earlyRequestCount.Add(1)
			}
			return 0
		})
		s.acceptAction("close 1")
		require.Zero(t, earlyRequestCount.Load())
	})
}

func TestWindowAffordsATimeoutOnlyWithinItsSlack(t *testing.T) {
	var schedule operationSchedule
	schedule.commitOperation(plannedOperation{decisionID: "d", earliestStart: scriptedTime, latestStart: scriptedTime, loads: map[string]connectionLoad{
		"idle": {busyTime: 100 * time.Millisecond}, "full": {busyTime: commandBudget - 100*time.Millisecond},
	}})
	const timeout = 500 * time.Millisecond
	require.True(t, schedule.canAffordTimeout(scriptedTime, "idle", timeout))
	require.True(t, schedule.canAffordTimeout(scriptedTime.Add(-400*time.Millisecond), "full", timeout))
	require.False(t, schedule.canAffordTimeout(scriptedTime.Add(-300*time.Millisecond), "full", timeout))
	schedule.markFinished("d")
	require.True(t, schedule.canAffordTimeout(scriptedTime, "full", timeout))
}

func TestCheckBehindAHeldBusIsNotAbortedAndRepeated(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 3")
		s.acceptAction("close 4")
		var isBusHeld atomic.Bool
		readCounts := map[byte]int{}
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			if request.unit == 1 {
				isBusHeld.Store(true)
				time.Sleep(time.Second)
				return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
			}
			readCounts[request.unit]++
			return 0
		})
		var reads sync.WaitGroup
		reads.Go(func() {
			_, _ = s.switchgear.devices["Q1"].ReadState(s.ctx, equipment.Priority{FailsIfPreempted: true}, false) // It only holds the bus.
		})
		s.waitUntil("the gateway waits for the dead unit", isBusHeld.Load)
		for _, name := range []string{"Q3", "Q4", "Q13", "Q14"} {
			reads.Go(func() {
				_, _ = s.switchgear.devices[name].ReadState(s.ctx, equipment.Priority{Urgency: equipment.UrgencyCheck}, false) // The server counts it.
			})
		}
		reads.Wait()
		time.Sleep(retryInterval)
		s.server.setInterceptor(nil)
		// Without the rule the first three are each sent twice. A busy host may preempt one that follows the first response.
		require.Less(t, readCounts[3]+readCounts[4]+readCounts[13]+readCounts[14], 7)
	})
}

func TestPulseEndsOnTimeAfterOneLostResponse(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.acceptAction("close 3")
		s.times.recordReading(client.ClockReading{Time: s.getDecision("close 3").CommitAt.Add(-3 * time.Second)})
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			if !request.isCommand() {
				return 0
			}
			state.units[1] = serverUnit{position: addressClosed, coils: [2]bool{addressClosed: true}, commandCount: 1}
			return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
		})
		s.executeAction("close 1", waitTimeout)
		s.waitUntil("the command has been executed", func() bool { return s.server.getUnit(1).commandCount == 1 })
		require.Eventually(t, func() bool { return s.server.getUnit(1).coils == [2]bool{} }, urgentPulseEndTime, time.Millisecond)
		s.requireResult("close 1", client.ResultSwitched)
	})
}

func TestDecisionThatWillNotExecuteDefersNoRequest(t *testing.T) {
	endDecision := func(s *substation, group client.Group) client.Decision {
		s.acceptAction("close 3")
		pending := s.getDecision("close 3")
		ended := s.updateDecision("close 3", func(d *client.Decision) { d.Outcome, d.Group = client.OutcomeNoGo, group })
		require.NoError(s.t, s.handleEvent(s.ctx, client.Event{Decision: ended}, client.StreamState{}))
		return pending
	}
	for name, decide := range map[string]func(*substation){
		"test decision": func(s *substation) {
			s.updateDecision("close 3", func(d *client.Decision) { d.Test = true })
			s.acceptAction("close 3")
		},
		"veto during a check": func(s *substation) {
			require.NoError(s.t, s.checkCapacity(endDecision(s, client.GroupAllNoGo), s.switchgear.actions["close 3"]))
		},
		"NO-GO during a check, with the interlock held": func(s *substation) {
			require.NoError(s.t, s.checkCapacity(endDecision(s, ""), s.switchgear.actions["close 3"]))
		},
		"NO-GO during a check after commit_at": func(s *substation) {
			s.cancelIfUnsafe(s.ctx, endDecision(s, client.GroupAllNoGo), -time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				decide(s)
				require.False(t, s.schedule.hasWindowNear(s.getDecision("close 3").ExecuteAt, s.server.address, time.Second))
			})
		})
	}
}

func TestUnitThatWaitedForAHeldBusIsCheckedBeforeTheDeadOne(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		for _, action := range []string{"close 1", "close 3", "close 4"} {
			s.acceptAction(action)
		}
		// The first request to Q3 gets no response, as behind a bus that Q1 holds.
		var units []byte
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			units = append(units, request.unit)
			state.units[request.unit].isSilent = request.unit == 1 || len(units) <= 2
			return 0
		})
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		for index, name := range []string{"Q1", "Q3", "Q4"} {
			s.tasks.Go(func() error {
				_, _ = s.switchgear.devices[name].ReadState(ctx, equipment.Priority{Urgency: equipment.UrgencyCheck, DueAt: scriptedTime.Add(time.Duration(index))}, false) // The server records it.
				return nil
			})
			s.waitUntil("the request has been sent", func() (isSent bool) {
				s.server.updateState(func(*serverState) { isSent = len(units) > index })
				return isSent
			})
		}
		s.waitUntil("a silent unit is checked again", func() (isChecked bool) {
			s.server.updateState(func(*serverState) { isChecked = len(units) > 3 })
			return isChecked
		})
		s.server.setInterceptor(nil)
		require.Equal(t, []byte{1, 3, 4, 3}, units[:4])
	})
}

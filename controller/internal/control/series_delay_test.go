package control

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// plannedDevice is behind a gateway that takes 60 ms for each request. One that is set has a pulse of 200 ms.
type plannedDevice struct {
	address, sharedOutput string
	isSet                 bool
	// extraReadTime is for a unit that is slower than its gateway.
	extraReadTime time.Duration
}

type plannedAction struct {
	start   time.Duration
	devices []plannedDevice
}

// admitActions returns which of actions the schedule accepts, in order.
func admitActions(actions ...plannedAction) (verdicts []bool) {
	const requestTime = 60 * time.Millisecond
	gear := &switchgear{devices: map[string]equipment.Device{}}
	var schedule operationSchedule
	var holders []string
	for _, planned := range actions {
		action := config.Action{Set: map[string]string{}, Require: map[string]string{}}
		for _, device := range planned.devices {
			name, load := fmt.Sprint(len(gear.devices)), timing.Load{Address: device.address, ResponseTime: requestTime + device.extraReadTime, ReadTime: requestTime + device.extraReadTime}
			if device.isSet {
				action.Set[name], load.WriteTime, load.SharedOutput, load.HoldTime = "closed", 2*requestTime, device.sharedOutput, 4*requestTime+210*time.Millisecond
			} else {
				action.Require[name] = "open"
			}
			gear.devices[name] = equipment.Device{LoadEstimator: fixedLoad(load)}
		}
		decision := client.Decision{ID: fmt.Sprint(len(verdicts)), ExecuteAt: scriptedTime.Add(planned.start)}
		err := schedule.admitOperation(gear.planOperation(decision, action), commandBudget, func() []string { return holders })
		if verdicts = append(verdicts, err == nil); err == nil {
			holders = append(holders, decision.ID)
		}
	}
	return verdicts
}

func describeTie(address string, start time.Duration) plannedAction {
	return plannedAction{start, []plannedDevice{{address: address, isSet: true}, {address: address}}}
}

func TestWaitForAGatewayAddsToTheWaitForASharedOutput(t *testing.T) {
	shared := plannedDevice{address: "gateway", sharedOutput: "register", isSet: true}
	bay := plannedAction{devices: []plannedDevice{shared, shared, shared, {address: "gateway"}}}
	tie := describeTie("gateway", 0)
	require.Equal(t, []bool{true, true, true, false}, admitActions(tie, tie, tie, bay))
	require.Equal(t, []bool{true, true, false}, admitActions(bay, tie, tie))
	require.Equal(t, []bool{true, true, false}, admitActions(bay, describeTie("gateway", 300*time.Millisecond), describeTie("gateway", 600*time.Millisecond)))
	require.NotContains(t, admitActions(bay, describeTie("gateway", 2*time.Second), describeTie("gateway", -time.Second), describeTie("other", 0), describeTie("other", 0)), false)
}

func TestWaitForOneGatewayAddsToTheCommandsAtAnother(t *testing.T) {
	breaker, tie := plannedDevice{address: "second", isSet: true}, describeTie("first", 0)
	bay := plannedAction{devices: []plannedDevice{breaker, breaker, breaker, breaker, breaker, breaker, {address: "first"}}}
	require.Equal(t, []bool{true, true, true, true, true, false}, admitActions(tie, tie, tie, tie, tie, bay))
	require.Equal(t, []bool{true, true, true, false}, admitActions(bay, tie, tie, tie))
}

func TestOutputThatNoOtherCommandNeedsCostsNoCapacity(t *testing.T) {
	var actions []plannedAction
	for index := range 6 {
		actions = append(actions, plannedAction{devices: []plannedDevice{{address: "gateway", sharedOutput: fmt.Sprint("register ", index), isSet: true}, {address: "gateway"}}})
	}
	require.NotContains(t, admitActions(actions...), false)
}

func TestCommandThatWaitsForASharedOutputIsCheckedOnceMore(t *testing.T) {
	runSubstation(t, "300ms", func(t *testing.T, s *substation) {
		settings := s.writeConfig(s.server.address, "300ms")
		settings.Equipment["Q2"].Modbus.Unit = settings.Equipment["Q1"].Modbus.Unit
		s.replaceSwitchgear(settings)
		require.NoError(t, s.interlocks.Reserve("close both", "Q1", "Q2"))
		var readCount atomic.Int64
		s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
			if state.units[1].commandCount == 1 && !request.isCommand() && !request.isReset() {
				readCount.Add(1)
			}
			return 0
		})
		s.executeAction("close both", waitTimeout)
		s.requireResult("close both", client.ResultSwitched)
		require.Equal(t, int64(1), readCount.Load())
	})
}

func TestRecheckOfASlowUnitCountsInEveryEarlierWindow(t *testing.T) {
	tie := describeTie("gateway", 0)
	describeSlowOrder := func(start time.Duration) plannedAction {
		return plannedAction{start, []plannedDevice{{address: "gateway", extraReadTime: 600 * time.Millisecond}}}
	}
	later, earlier := describeSlowOrder(10*time.Minute), describeSlowOrder(-time.Minute)
	require.Equal(t, []bool{true, true, true, true, true, false}, admitActions(later, tie, tie, tie, tie, tie))
	require.Equal(t, []bool{true, true, true, true, true, false}, admitActions(tie, tie, tie, tie, tie, later))
	require.NotContains(t, admitActions(tie, tie, tie, tie, later), false)
	require.NotContains(t, admitActions(tie, tie, tie, earlier, tie, tie, tie), false)
}

func TestActionThatUsesTwoGatewaysAtOnceCountsOnce(t *testing.T) {
	action := plannedAction{devices: []plannedDevice{{address: "first", isSet: true}, {address: "second", isSet: true}}}
	require.NotContains(t, admitActions(slices.Repeat([]plannedAction{action}, 8)...), false)
}

func TestReadBackOfASlowUnitCountsInLaterWindows(t *testing.T) {
	const readTime = 400 * time.Millisecond
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		var isReadable atomic.Bool
		isReadable.Store(true)
		s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
			if request.unit == 1 && !isReadable.Load() {
				return modbus.ExceptionCodeServerDeviceFailure
			} else if request.unit == 1 {
				time.Sleep(readTime)
			}
			return 0
		})
		s.acceptAction("only require")
		isReadable.Store(false)
		s.executeAction("only require", 0)
		getBlockingTime := func() time.Duration {
			s.schedule.mutex.Lock()
			defer s.schedule.mutex.Unlock()
			for _, planned := range s.schedule.listOperations(time.Time{}, time.Time{}, s.switchgear.planOperation(client.Decision{ID: "later"}, s.switchgear.actions["close 3"])) {
				if planned.decisionID == "later" && s.schedule.operations["only require"].isFinished {
					return planned.loads[s.server.address].responseTime
				}
			}
			return -1
		}
		s.waitUntil("the read-back has begun", func() bool { return getBlockingTime() >= 0 })
		require.GreaterOrEqual(t, getBlockingTime(), readTime)
		isReadable.Store(true)
		s.waitUntil("the read-back has ended", func() bool {
			current, _ := s.file.findOperation("only require")
			return current.Result == client.ResultSwitched
		})
		require.Zero(t, getBlockingTime())
	})
}

func TestRecheckEstimatesOnlyTheOperationsNearItsTime(t *testing.T) {
	var schedule operationSchedule
	var holders []string
	estimateCount := 0
	estimateLoads := func() map[string]connectionLoad {
		estimateCount++
		return map[string]connectionLoad{"gateway": {busyTime: time.Millisecond}}
	}
	for index := range 200 {
		start := scriptedTime.Add(time.Duration(index) * 10 * time.Second)
		holders = append(holders, fmt.Sprint(index))
		schedule.commitOperation(plannedOperation{decisionID: holders[index], earliestStart: start, latestStart: start, loads: estimateLoads(), estimateLoads: estimateLoads})
	}
	estimateCount = 0
	require.NoError(t, schedule.admitOperation(schedule.operations["100"], commandBudget, func() []string { return holders }))
	require.Equal(t, 1, estimateCount)
}

func TestRequestsInsideTheHoldOfASharedOutputCountOnce(t *testing.T) {
	action := plannedAction{devices: []plannedDevice{{address: "gateway", sharedOutput: "register", isSet: true}, {address: "gateway"}}}
	require.Equal(t, []bool{true, true, true, false}, admitActions(action, action, action, action))
	require.Equal(t, []bool{true, true, true, false}, admitActions(describeTie("gateway", 0), action, action, action))
}

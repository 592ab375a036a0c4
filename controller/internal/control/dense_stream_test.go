package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// runDenseStream executes an order every 0.6 s on a gateway that answers in 60 ms. After the command of the first order, lateCount
// responses to its unit's requests of function each come just too late for the check of another order. It returns the time
// from the first order's execution to its result.
func (s *substation) runDenseStream(function byte, lateCount int) time.Duration {
	const orderCount, interval = unitCount, 600 * time.Millisecond
	api, settings := newTimedStation(), s.writeConfig(s.server.address, "200ms")
	for unit := 1; unit <= unitCount; unit++ {
		name := fmt.Sprint("Q", unit)
		device := settings.Equipment[name].Modbus
		useDefaultTimeout(device)
		// The end of the pulse then precedes the next window by 0.12 s.
		device.Positions["closed"].Command.Pulse = 360 * time.Millisecond
		settings.Actions[fmt.Sprint("order ", unit)] = config.Action{Members: config.Members{IsAny: true}, Set: map[string]string{name: "closed"}}
	}
	s.server.updateState(func(state *serverState) { state.responseTime = 60 * time.Millisecond })
	station := s.startStation(api, nil)
	s.tasks.Go(func() error { return Run(s.ctx, station, settings, s.logger) })
	time.Sleep(20 * time.Second)
	firstExecuteAt := time.Now().Add(4 * time.Second)
	s.server.setInterceptor(func(state *serverState, request serverRequest) byte {
		if request.unit == 1 && request.function == function && state.units[1].commandCount > 0 && lateCount > 0 {
			lateCount--
			time.Sleep(max(interval-time.Since(firstExecuteAt)%interval, 170*time.Millisecond))
		}
		return 0
	})
	for index := range orderCount {
		executeAt := firstExecuteAt.Add(time.Duration(index) * interval)
		api.openDecision(fmt.Sprintf("%03d", index), fmt.Sprint("order ", index+1), executeAt.Add(-time.Second), executeAt)
		time.Sleep(interval)
	}
	s.waitUntil("the first order has a result", func() bool { return api.getDecision("000").Result != "" })
	require.Equal(s.t, client.ResultSwitched, api.getDecision("000").Result)
	return api.getDecision("000").ResultAt.Sub(firstExecuteAt)
}

func TestOneLateResponseInADenseStreamDelaysNoResult(t *testing.T) {
	for name, function := range map[string]byte{"read-back": modbus.FuncCodeReadDiscreteInputs, "end of the pulse": modbus.FuncCodeWriteSingleCoil} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				require.Less(t, s.runDenseStream(function, 1), 3*time.Second)
			})
		})
	}
}

func TestKnownIssueLateResponsesInARowInADenseStreamRaiseUnconfirmed(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		require.Greater(t, s.runDenseStream(modbus.FuncCodeReadDiscreteInputs, 3), deadDeviceTime, "the known issue is fixed: invert this test, and remove its entry")
	})
}

package control

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// busyGateway answers each request after responseTime, and refuses those for whose number, from 1, isRefused holds.
type busyGateway struct {
	connection   timing.Connection
	responseTime time.Duration
	isRefused    func(requestNumber int) bool
	requestCount int
}

type busyDriver struct {
	equipment.Driver
	gateway *busyGateway
	times   *timing.Device
}

func (d busyDriver) ReadState(context.Context, equipment.Priority, bool) (equipment.State, error) {
	for isRefused := true; isRefused; {
		time.Sleep(d.gateway.responseTime)
		d.gateway.requestCount++
		isRefused = d.gateway.isRefused(d.gateway.requestCount)
		d.gateway.connection.Busy.RecordResponse(isRefused)
	}
	d.times.RecordRead("status", d.gateway.responseTime)
	return equipment.State{Position: "open"}, nil
}

func (busyDriver) DescribeCheck(bool) timing.Check { return timing.Check{Reads: []any{"status"}} }

func TestVoteReadsUntilTheShareOfBusyRefusalsDecidesIt(t *testing.T) {
	isNever := func(int) bool { return false }
	for name, test := range map[string]struct {
		breakerCount        int
		responseTime        time.Duration
		isRefused           func(int) bool
		expectsYes          bool
		expectedMaxRequests int
	}{
		"small action":                   {1, 60 * time.Millisecond, isNever, true, 2},
		"fast server":                    {6, time.Millisecond, isNever, true, 6},
		"large action":                   {8, 60 * time.Millisecond, isNever, true, 13},
		"action that can never fit":      {10, 60 * time.Millisecond, isNever, false, 10},
		"one refusal":                    {6, 60 * time.Millisecond, func(number int) bool { return number == 3 }, true, 14},
		"refusals after the first reads": {4, 80 * time.Millisecond, func(number int) bool { return number > 4 && number%2 == 1 }, false, 10},
		"small action, many refusals":    {1, 60 * time.Millisecond, func(number int) bool { return number%3 == 1 }, true, 14},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				gateway := &busyGateway{connection: timing.Connection{Address: "gateway"}, responseTime: test.responseTime, isRefused: test.isRefused}
				s.times.recordReading(client.ClockReading{Time: scriptedTime})
				decision, action := client.Decision{ID: "d", VoteBy: scriptedTime.Add(time.Second)}, config.Action{Set: map[string]string{}}
				for index := range test.breakerCount {
					name := fmt.Sprint("B", index)
					driver := busyDriver{gateway: gateway, times: gateway.connection.NewDevice(name)}
					s.switchgear.devices[name] = new(equipment.Builder).NewDevice(name, driver, driver.times, 0, map[string]equipment.Command{"closed": {Pulse: time.Second}})
					action.Set[name] = "closed"
					_, err := driver.ReadState(t.Context(), equipment.Priority{}, true)
					require.NoError(t, err)
				}
				require.NoError(t, s.sampleRefusals(t.Context(), decision, action))
				require.Less(t, s.times.estimateNow(), decision.VoteBy)
				err := s.checkLatestCapacity(decision, action)
				require.Equal(t, test.expectsYes, err == nil, "%v", err)
				require.LessOrEqual(t, gateway.requestCount, test.expectedMaxRequests)
			})
		})
	}
}

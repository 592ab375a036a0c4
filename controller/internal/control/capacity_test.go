package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

func TestVoteIsNoOnceTheGatewayHasNoTimeLeftInTheWindow(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		// One bay needs 3 requests up to its command, and each further one 4.
		s.server.updateState(func(state *serverState) { state.responseTime = 250 * time.Millisecond })
		s.acceptAction("close 1")
		refused := s.proposeAction("close 2")
		require.Equal(t, client.VoteNo, refused.Vote)
		require.Contains(t, refused.Note, "can coincide")
	})
}

func TestScheduleCountsOnlyOperationsThatCanCoincide(t *testing.T) {
	const operationCount = 10
	load := connectionLoad{busyTime: 240 * time.Millisecond, tailTime: 120 * time.Millisecond, responseTime: 60 * time.Millisecond}
	for name, test := range map[string]struct {
		// An operation may start up to uncertainty before its time.
		spacing, uncertainty        time.Duration
		addressCount, expectedCount int
	}{
		"one time":             {0, 0, 1, 6},
		"two gateways":         {0, 0, 2, 10},
		"spaced":               {250 * time.Millisecond, 0, 1, 10},
		"spaced, latest first": {-250 * time.Millisecond, 0, 1, 10},
		"too closely spaced":   {20 * time.Millisecond, 0, 1, 7},
		"earliest execution":   {time.Second, time.Minute, 1, 6},
	} {
		var schedule operationSchedule
		var holders []string
		for index := range operationCount {
			start := scriptedTime.Add(time.Duration(index) * test.spacing)
			planned := plannedOperation{decisionID: fmt.Sprint(index), earliestStart: start.Add(-test.uncertainty), latestStart: start,
				loads: map[string]connectionLoad{fmt.Sprint(index % test.addressCount): load}}
			if schedule.admitOperation(planned, commandBudget, func() []string { return holders }) == nil {
				holders = append(holders, planned.decisionID)
			}
		}
		require.Len(t, holders, test.expectedCount, name)
	}
}

func TestSlowCommandsCountAlthoughReadsAreFast(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.setInterceptor(func(_ *serverState, request serverRequest) byte {
			if request.isCommand() {
				time.Sleep(900 * time.Millisecond)
			}
			return 0
		})
		s.acceptAction("close 3")
		s.executeAction("close 3", waitTimeout)
		s.requireResult("close 3", client.ResultSwitched)
		require.NoError(t, s.interlocks.Release("close 3"))
		s.acceptAction("close both")
		require.Contains(t, s.proposeAction("close 3").Note, "can coincide")
	})
}

func TestSharedOutputDelaysOnlyTheCommandsThatUseIt(t *testing.T) {
	settings := &config.Config{Equipment: map[string]config.Equipment{}, Actions: map[string]config.Action{}}
	for index := range 9 {
		command := &config.Command{Point: config.Point{HoldingRegister: new(config.Number(index / 3)), Value: new(config.Number(index + 1))}, Pulse: time.Second}
		settings.Equipment[fmt.Sprint(index)] = config.Equipment{Modbus: &config.Modbus{
			Address: "gateway", Unit: new(config.Number(1)), Positions: map[string]config.Position{"closed": {Command: command}},
		}}
	}
	admitAction := func(first, second, third string) error {
		planned := newSwitchgear(settings).planOperation(client.Decision{}, config.Action{Set: map[string]string{first: "closed", second: "closed", third: "closed"}})
		return new(operationSchedule).admitOperation(planned, commandBudget, func() []string { return nil })
	}
	require.NoError(t, admitAction("0", "3", "6"))
	require.ErrorContains(t, admitAction("0", "1", "2"), "holding_register 0")
}

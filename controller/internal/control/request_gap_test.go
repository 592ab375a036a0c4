package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

func useDefaultTimeout(device *config.Modbus) { device.RequestTimeout = 500 * time.Millisecond }

func TestServerThatClosesOnAnEarlyRequestGetsEachCommand(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.minGap, state.closesOnEarlyRequest = 30*time.Millisecond, true })
		s.reloadSwitchgear(useDefaultTimeout)
		for range 3 {
			s.server.updateState(func(state *serverState) { state.units[1] = serverUnit{position: addressClosed} })
			s.updateDecision("open 1", func(d *client.Decision) { *d = client.Decision{} })
			s.acceptAction("open 1")
			for range 3 {
				time.Sleep(superviseInterval)
				s.repeatReads(1, "Q1")
			}
			time.Sleep(superviseInterval)
			s.executeAction("open 1", windowTime)
			s.requireResult("open 1", client.ResultSwitched)
			s.requireOnePulse(1)
			s.waitUntil("the operation has ended", func() bool { return !s.file.hasOperation("open 1") })
		}
	})
}

func TestVoteAfterAnOutageDoesNotMeasureTheGapFromZero(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.minGap = 150 * time.Millisecond })
		time.Sleep(time.Second)
		s.reloadSwitchgear(useDefaultTimeout)
		require.NoError(t, s.switchgear.rehearseDevice(s.ctx, equipment.Priority{}, "Q1"))
		s.server.updateState(func(state *serverState) { state.units[1].isSilent = true })
		_, err := s.switchgear.devices["Q1"].ReadState(s.ctx, equipment.Priority{}, true)
		require.Error(t, err)
		s.server.updateState(func(state *serverState) { state.units[1].isSilent = false })
		time.Sleep(time.Minute)
		startedAt := time.Now()
		s.acceptAction("open 1")
		require.Less(t, time.Since(startedAt), 1500*time.Millisecond)
	})
}

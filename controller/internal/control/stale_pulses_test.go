package control

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// isPulseSetAfterLostState starts a controller without state.json while the pulse of "close 1" is set, and runs it for two minutes.
// Unless stationHasDecision, the station lists nothing, as one does that has lost its disk and is cut off.
func (s *substation) isPulseSetAfterLostState(stationHasDecision bool) bool {
	s.server.updateState(func(state *serverState) {
		state.units[1] = serverUnit{position: addressClosed, coils: [2]bool{addressClosed: true}}
	})
	if stationHasDecision {
		s.updateDecision("close 1", func(d *client.Decision) {
			d.CreatedAt, d.ExecuteAt = scriptedTime.Add(-time.Minute), scriptedTime.Add(-time.Second)
			d.Vote, d.Outcome, d.Execution, d.Confirmation = client.VoteYes, client.OutcomeGo, client.ExecutionExecuted, client.ConfirmationPending
		})
	}
	return s.isCoilSetAfterRunWithoutState("50ms")
}

// isCoilSetAfterRunWithoutState runs a controller without state.json for two minutes, and then reads the coil that closes unit 1.
func (s *substation) isCoilSetAfterRunWithoutState(pulse string) bool {
	station := s.startStation(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/events" {
			s.ServeHTTP(w, r)
			return
		}
		for ; r.Context().Err() == nil; _ = sleep(r.Context(), client.HeartbeatInterval) {
			_, _ = io.WriteString(w, ": keepalive\n\n") // A closed connection ends the context.
			_ = http.NewResponseController(w).Flush()
		}
	}), nil)
	settings := s.writeConfig(s.server.address, pulse)
	settings.Directory = s.t.TempDir()
	ctx, cancel := context.WithCancel(s.ctx)
	var process errgroup.Group
	process.Go(func() error { return Run(ctx, station, settings, s.logger) })
	time.Sleep(2 * time.Minute)
	unit := s.server.getUnit(1)
	cancel()
	require.ErrorIs(s.t, process.Wait(), context.Canceled)
	require.Zero(s.t, unit.commandCount)
	return unit.coils[addressClosed]
}

func TestPulseOfAnEarlierProcessEndsWhateverTheStationKnows(t *testing.T) {
	for name, stationHasDecision := range map[string]bool{"the station has the decision": true, "the station has lost the decision": false} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				require.False(t, s.isPulseSetAfterLostState(stationHasDecision), "the coil is set")
			})
		})
	}
	t.Run("the station is down", func(t *testing.T) {
		runSubstation(t, "50ms", func(t *testing.T, s *substation) {
			s.isStationDown.Store(true)
			require.False(t, s.isPulseSetAfterLostState(false), "the coil is set")
		})
	})
}

func TestStalePulseGetsANoUntilItIsEndedWithAnAlarm(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		var log bytes.Buffer
		s.logger = slog.New(slog.NewTextHandler(&log, nil))
		s.server.updateState(func(state *serverState) { state.units[1].coils[addressOpen] = true })
		s.reloadSwitchgear(func(*config.Modbus) {})
		s.requireVeto("close 1", "coil 0: the pulse of an earlier command has not ended")
		s.endStalePulses(s.ctx, s.switchgear.listNames())
		require.Equal(t, 1, strings.Count(log.String(), "ALARM"), log.String())
		require.Equal(t, []int{1, 0}, []int{s.server.getUnit(1).writeCount, s.server.getUnit(2).writeCount})
		s.completeAction("close 1")
	})
}

func TestVoteWaitsForTheEndOfAPulseAtAnOutputThatShowsThePosition(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.setInterceptor(func(state *serverState, _ serverRequest) byte {
			state.units[1].coils[addressOpen] = state.units[1].position == addressOpen
			return 0
		})
		s.reloadSwitchgear(func(*config.Modbus) {})
		s.times.recordReading(client.ClockReading{Time: scriptedTime})
		s.updateDecision("close 1", func(d *client.Decision) { d.VoteBy = scriptedTime.Add(time.Second) })
		s.tasks.Go(func() error {
			s.endStalePulses(s.ctx, []string{"Q1"})
			return nil
		})
		s.acceptAction("close 1")
	})
}

func TestPulseThatEndsByItselfGetsNoWriteAndAnUnreadableOutputAnAlarm(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		var log bytes.Buffer
		s.logger = slog.New(slog.NewTextHandler(&log, nil))
		s.server.updateState(func(state *serverState) { state.units[2].coils[addressOpen] = true })
		time.AfterFunc(maxCommandDelay+200*time.Millisecond, func() { s.server.updateState(func(state *serverState) { state.units[2].coils = [2]bool{} }) })
		s.reloadSwitchgear(func(device *config.Modbus) { device.Positions["closed"].Command.IsWriteOnly = true })
		s.endStalePulses(s.ctx, s.switchgear.listNames())
		require.Equal(t, 1, strings.Count(log.String(), "ALARM"), log.String())
		require.Contains(t, log.String(), "coil 1 is write_only")
		require.Zero(t, s.server.getUnit(1).writeCount+s.server.getUnit(2).writeCount)
	})
}

package control

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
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
	settings := s.writeConfig(s.server.address, "50ms")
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

func TestKnownIssuePulseStaysSetUntilTheStationRecoversItsDecision(t *testing.T) {
	t.Run("the station has the decision", func(t *testing.T) {
		runSubstation(t, "50ms", func(t *testing.T, s *substation) {
			require.False(t, s.isPulseSetAfterLostState(true), "the coil is set")
		})
	})
	t.Run("the station has lost the decision", func(t *testing.T) {
		runSubstation(t, "50ms", func(t *testing.T, s *substation) {
			require.True(t, s.isPulseSetAfterLostState(false), "the known issue is fixed: invert this test, and remove its entry")
		})
	})
}

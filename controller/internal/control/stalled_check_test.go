package control

import (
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

func TestCheckThatWaitsForADeadUnitCancelsBeforeCommitAt(t *testing.T) {
	for name, timeToCommit := range map[string]time.Duration{"continuous checks": 1500 * time.Millisecond, "regular check": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("close 3")
				// The bus is held until the cancellation has been seen, so no read can have caused it.
				var isBusHeld atomic.Bool
				s.server.setInterceptor(func(state *serverState, _ serverRequest) byte {
					state.interceptRequest = nil
					isBusHeld.Store(true)
					<-s.ctx.Done()
					return modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond
				})
				for _, deadName := range []string{"Q1", "Q2", "Q4"} {
					s.tasks.Go(func() error {
						_, _ = s.switchgear.devices[deadName].ReadState(s.ctx, equipment.Priority{}, false) // It only holds the connection.
						return nil
					})
				}
				s.waitUntil("the gateway waits for the dead unit", isBusHeld.Load)
				s.cancelIfUnsafe(s.ctx, s.getDecision("close 3"), timeToCommit)
				s.requireCancellation("close 3", "before commit_at")
			})
		})
	}
}

func TestSlowRoundOfChecksCancelsNothingWhileEveryDeviceAnswers(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.server.updateState(func(state *serverState) { state.responseTime = 380 * time.Millisecond })
		s.acceptAction("close 3")
		s.cancelIfUnsafe(s.ctx, s.getDecision("close 3"), 1500*time.Millisecond)
		require.Equal(t, client.OutcomePending, s.getDecision("close 3").Outcome)
	})
}

// stalledEstimator reports a scripted Load.StallTime, and implements nothing else.
type stalledEstimator struct {
	equipment.LoadEstimator
	stallTime *atomic.Int64
}

func (d stalledEstimator) EstimateLoad(string) timing.Load {
	return timing.Load{Address: "gateway", StallTime: time.Duration(d.stallTime.Load())}
}

func TestOneDefaultTimeoutCancelsNothingHoweverOldTheCheck(t *testing.T) {
	t.Parallel()
	var stallTime atomic.Int64
	c := &controller{switchgear: &switchgear{devices: map[string]equipment.Device{"Q1": {LoadEstimator: stalledEstimator{stallTime: &stallTime}}}}}
	stallTime.Store(int64(time.Hour))
	ctx, _, stop := c.watchForStalledCheck(t.Context(), config.Action{Require: map[string]string{"Q1": "open"}}, time.Now().Add(1200*time.Millisecond))
	defer stop()
	stallTime.Add(int64(510 * time.Millisecond))
	require.NoError(t, sleep(ctx, 1300*time.Millisecond))
}

package control

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

const (
	// maxCheckStallTime exceeds the default request_timeout, so one request to a dead device with that timeout cancels no other bay's decision.
	maxCheckStallTime = 700 * time.Millisecond
	// cancellationMargin and one request to the station are the time that a cancellation needs before commit_at.
	cancellationMargin = 150 * time.Millisecond
)

// stallTimes has Load.StallTime by the address of the connection.
type stallTimes map[string]time.Duration

func (s *switchgear) readStallTimes(action config.Action) stallTimes {
	times := stallTimes{}
	for _, name := range listEquipment(action) {
		load := s.devices[name].EstimateLoad("")
		times[load.Address] = load.StallTime
	}
	return times
}

// watchForStalledCheck returns a context for the checks of action. It ends, in time for a cancellation, if requests with no timely
// response have held one of the action's connections for maxCheckStallTime since the start of the last check that passed.
// A cause may have arisen meanwhile, and nothing can read it before commitAt. recordCheck takes the stallTimes at that start.
func (c *controller) watchForStalledCheck(ctx context.Context, action config.Action, commitAt time.Time) (_ context.Context, recordCheck func(stallTimes), stop func()) {
	var atLastCheck atomic.Pointer[stallTimes]
	atLastCheck.Store(new(c.switchgear.readStallTimes(action)))
	ctx, cancel := context.WithCancelCause(ctx)
	roundTripTime, _ := c.roundTripTimes.GetStatistics()
	timer := time.AfterFunc(time.Until(commitAt)-cancellationMargin-roundTripTime, func() {
		for address, total := range c.switchgear.readStallTimes(action) {
			if stallTime := total - (*atLastCheck.Load())[address]; stallTime > maxCheckStallTime {
				cancel(fmt.Errorf("no check for %v before commit_at, since a device at %s does not answer", stallTime.Round(time.Millisecond), address))
			}
		}
	})
	return ctx, func(times stallTimes) { atLastCheck.Store(&times) }, func() {
		timer.Stop()
		cancel(nil)
	}
}

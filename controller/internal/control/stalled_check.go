package control

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

const (
	// maxStalledCheckAge exceeds the default request_timeout, so one dead device with that timeout cancels no other bay's decision.
	maxStalledCheckAge = 800 * time.Millisecond
	// cancellationMargin and one request to the station are the time that a cancellation needs before commit_at.
	cancellationMargin = 150 * time.Millisecond
)

// watchForStalledCheck returns a context for the checks of action. It ends, in time for a cancellation, if a request that got no
// timely response has held one of the action's connections, and no check that began within maxStalledCheckAge has passed.
// A cause may have arisen meanwhile, and nothing can read it before commitAt. recordCheck takes the start of each check that passes.
func (c *controller) watchForStalledCheck(ctx context.Context, action config.Action, commitAt time.Time) (_ context.Context, recordCheck func(time.Time), stop func()) {
	var checkedAt atomic.Pointer[time.Time]
	checkedAt.Store(new(time.Now()))
	ctx, cancel := context.WithCancelCause(ctx)
	roundTripTime, _ := c.roundTripTimes.GetStatistics()
	timer := time.AfterFunc(time.Until(commitAt)-cancellationMargin-roundTripTime, func() {
		since := *checkedAt.Load()
		for _, name := range listEquipment(action) {
			if load := c.switchgear.devices[name].EstimateLoad(""); time.Since(since) > maxStalledCheckAge && load.StalledUntil.After(since) {
				cancel(fmt.Errorf("%s: no check for %v before commit_at, since a device at %s does not answer", name, time.Since(since).Round(time.Millisecond), load.Address))
			}
		}
	})
	return ctx, func(startedAt time.Time) { checkedAt.Store(&startedAt) }, func() {
		timer.Stop()
		cancel(nil)
	}
}

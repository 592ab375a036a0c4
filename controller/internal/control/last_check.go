package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

const (
	// maxCheckAge is how long before commit_at the oldest reading of the last check that passed may be. It covers a regular check and a full window.
	maxCheckAge = 3 * time.Second
	// overdueCheckLead is the time before commit_at at which the check of a decision with no such check is promoted.
	overdueCheckLead = 2 * time.Second
	// stateCheckInterval separates the writes that test the state file before commit_at.
	stateCheckInterval = 100 * time.Millisecond
	// maxCheckStallTime exceeds the default request_timeout, so one request to a dead device with that timeout cancels no other bay's decision.
	maxCheckStallTime = 700 * time.Millisecond
	// cancellationMargin and one request to the station are the time that a cancellation needs before commit_at.
	cancellationMargin = 150 * time.Millisecond
)

// checkTimes holds, by decision ID, the time of the oldest reading of the latest check that has passed. It is safe for concurrent use.
type checkTimes struct {
	mutex  sync.Mutex
	starts map[string]time.Time
}

func (t *checkTimes) recordCheck(decisionID string, startedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.starts == nil {
		t.starts = map[string]time.Time{}
	}
	if startedAt.After(t.starts[decisionID]) {
		t.starts[decisionID] = startedAt
	}
}

// isOverdue reports whether no check of the decision counts for commitAt. fallback stands for the last check if this process has made none.
func (t *checkTimes) isOverdue(decisionID string, commitAt, fallback time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return commitAt.Sub(cmp.Or(t.starts[decisionID], fallback)) > maxCheckAge
}

func (t *checkTimes) retainHolders(holderIDs []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.starts, func(id string, _ time.Time) bool { return !slices.Contains(holderIDs, id) })
}

// getPromotionTime returns the PromoteAt of the decision's next check.
func (c *controller) getPromotionTime(decisionID string, commitAt time.Time) time.Time {
	switch {
	case !c.checkTimes.isOverdue(decisionID, commitAt, time.Time{}):
		return time.Time{}
	case time.Until(commitAt) < replanLead && c.schedule.hasWindowBeforeCommit(decisionID):
		return commitAt.Add(readBackInterval - maxCheckAge) // As checkLastChecks has planned.
	default:
		return commitAt.Add(-overdueCheckLead)
	}
}

// watchForOverdueCheck returns a context for the checks of a decision, which may starve on a busy connection. It ends, in time for a
// cancellation, if none has passed on readings from within maxCheckAge before commitAt. It also ends if the state file cannot be written,
// which it tests during the last overdueCheckLead whatever the reads do.
func (c *controller) watchForOverdueCheck(ctx context.Context, decisionID string, commitAt time.Time) context.Context {
	watchedAt := time.Now()
	ctx, cancel := c.times.checkBeforeCommit(ctx, commitAt, func(context.Context) error {
		if c.checkTimes.isOverdue(decisionID, commitAt, watchedAt) {
			return fmt.Errorf("the equipment's connections were too busy for a check in the %v before commit_at", maxCheckAge)
		}
		return nil
	})
	c.tasks.Go(func() error {
		for delay := max(time.Until(commitAt)-overdueCheckLead, stateCheckInterval); sleep(ctx, delay) == nil && time.Now().Before(commitAt); delay = stateCheckInterval {
			if err := c.checkStateFile(ctx); err != nil {
				cancel(err)
			}
		}
		return nil
	})
	return ctx
}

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
	ctx, cancel := c.times.checkBeforeCommit(ctx, commitAt, func(context.Context) error {
		for address, total := range c.switchgear.readStallTimes(action) {
			if stallTime := total - (*atLastCheck.Load())[address]; stallTime > maxCheckStallTime {
				return fmt.Errorf("no check for %v before commit_at, since a device at %s does not answer", stallTime.Round(time.Millisecond), address)
			}
		}
		return nil
	})
	return ctx, func(times stallTimes) { atLastCheck.Store(&times) }, func() { cancel(nil) }
}

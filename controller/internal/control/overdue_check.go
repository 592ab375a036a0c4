package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// maxCheckAge is how long before commit_at the oldest reading of the last check that passed may be. It covers a regular check and a full window.
	maxCheckAge = 3 * time.Second
	// overdueCheckLead is the time before commit_at at which the check of a decision with no such check is promoted.
	overdueCheckLead = 2 * time.Second
	// stateCheckInterval separates the writes that test the state file before commit_at.
	stateCheckInterval = 100 * time.Millisecond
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

// getStart returns fallback for a decision that this process has yet to check.
func (t *checkTimes) getStart(decisionID string, fallback time.Time) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if startedAt, isFound := t.starts[decisionID]; isFound {
		return startedAt
	}
	return fallback
}

func (t *checkTimes) retainHolders(holderIDs []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range t.starts {
		if !slices.Contains(holderIDs, id) {
			delete(t.starts, id)
		}
	}
}

// isCheckOverdue reports whether no check of the decision counts for commitAt.
func (c *controller) isCheckOverdue(decisionID string, commitAt, fallback time.Time) bool {
	return commitAt.Sub(c.checkTimes.getStart(decisionID, fallback)) > maxCheckAge
}

// getPromotionTime returns the PromoteAt of the decision's next check.
func (c *controller) getPromotionTime(decisionID string, commitAt time.Time) time.Time {
	switch {
	case !c.isCheckOverdue(decisionID, commitAt, time.Time{}):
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
func (c *controller) watchForOverdueCheck(ctx context.Context, decisionID string, commitAt time.Time) (_ context.Context, stop func()) {
	checkCtx, cancel := context.WithCancelCause(ctx)
	watchedAt := time.Now()
	c.tasks.Go(func() error {
		for delay := max(time.Until(commitAt)-overdueCheckLead, stateCheckInterval); sleep(checkCtx, delay) == nil && time.Now().Before(commitAt); delay = stateCheckInterval {
			if err := c.checkStateFile(checkCtx); err != nil {
				cancel(err)
			}
		}
		return nil
	})
	roundTripTime, _ := c.roundTripTimes.GetStatistics()
	cancelTimer := time.AfterFunc(time.Until(commitAt)-cancellationMargin-roundTripTime, func() {
		if c.isCheckOverdue(decisionID, commitAt, watchedAt) {
			cancel(fmt.Errorf("the equipment's connections were too busy for a check in the %v before commit_at", maxCheckAge))
		}
	})
	return checkCtx, func() {
		cancelTimer.Stop()
		cancel(nil)
	}
}

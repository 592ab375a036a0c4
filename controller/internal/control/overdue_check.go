package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

const (
	// maxCheckAge is how long before commit_at the last check that passed may have begun. It covers a regular check and a full window.
	maxCheckAge = 3 * time.Second
	// overdueCheckLead is the time before commit_at at which a decision with no such check gets one ahead of all other background requests.
	overdueCheckLead = 2 * time.Second
)

// checkTimes holds, by decision ID, the start of the latest check that has passed. It is safe for concurrent use.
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

// watchForOverdueCheck returns a context for the checks of a decision, which may starve on a busy connection. If none that began within
// maxCheckAge before commitAt has passed, it makes one with precedence. The context ends if that fails, or is too late for a cancellation.
func (c *controller) watchForOverdueCheck(ctx context.Context, decisionID string, action config.Action, commitAt time.Time) (_ context.Context, stop func()) {
	checkCtx, cancel := context.WithCancelCause(ctx)
	watchedAt := time.Now()
	isOverdue := func() bool { return commitAt.Sub(c.checkTimes.getStart(decisionID, watchedAt)) > maxCheckAge }
	checkTimer := time.AfterFunc(time.Until(commitAt)-overdueCheckLead, func() {
		if startedAt := time.Now(); isOverdue() {
			if _, err := c.switchgear.checkAction(checkCtx, equipment.Priority{DueAt: commitAt.Add(-time.Hour)}, action); err != nil {
				cancel(err)
			} else {
				c.checkTimes.recordCheck(decisionID, startedAt)
			}
		}
	})
	roundTripTime, _ := c.roundTripTimes.GetStatistics()
	cancelTimer := time.AfterFunc(time.Until(commitAt)-cancellationMargin-roundTripTime, func() {
		if isOverdue() {
			cancel(fmt.Errorf("the equipment's connections were too busy for a check in the %v before commit_at", maxCheckAge))
		}
	})
	return checkCtx, func() {
		checkTimer.Stop()
		cancelTimer.Stop()
		cancel(nil)
	}
}

package centre

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// historyScanCount bounds the time for which the search for acknowledged alarms holds the disk.
const historyScanCount = 1000

// acknowledgedIDs has the decisions that may have an acknowledged alarm whose incident is unresolved. It is safe for concurrent use.
type acknowledgedIDs struct {
	mutex sync.Mutex
	// counts tells a further acknowledgement from the one that a listing has found settled.
	counts map[decision.ID]int
}

func (a *acknowledgedIDs) addID(id decision.ID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.counts == nil {
		a.counts = map[decision.ID]int{}
	}
	a.counts[id]++
}

func (a *acknowledgedIDs) getCounts() map[decision.ID]int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.counts)
}

func (a *acknowledgedIDs) removeID(id decision.ID, count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.counts[id] == count {
		delete(a.counts, id)
	}
}

// isAwaitingResolution reports whether the alarm at index is acknowledged, and the controllers still hold their interlocks for its cause.
func isAwaitingResolution(summary *database.Summary, index int) bool {
	occurrence := &summary.Alarms[index]
	return summary.Spec != nil && summary.Resolution == nil && occurrence.EndedAt.IsZero() && !occurrence.AcknowledgedAt.IsZero()
}

// findAcknowledgedAlarms reads the alarm history once after a start, newest first, since no index has these.
func (c *Centre) findAcknowledgedAlarms(ctx context.Context) {
	var span database.HistorySpan
	for isDone := false; !isDone && ctx.Err() == nil; {
		scannedCount := 0
		cursor, err := c.db.ScanHistory(span, func(entry database.HistoryEntry) bool {
			if entry.Summary != nil && isAwaitingResolution(entry.Summary, entry.Number-1) {
				c.acknowledged.addID(entry.Summary.ID)
			}
			scannedCount++
			return scannedCount <= historyScanCount
		})
		if err != nil {
			c.config.Logger.Error("cannot list the acknowledged incidents from before the start; see the alarm history", "error", err)
		}
		span.Cursor, isDone = cursor, err != nil || cursor == nil
	}
}

// ListAcknowledgedAlarms returns the acknowledged alarms of the newest limit decisions that await a resolution, and whether there are others.
func (c *Centre) ListAcknowledgedAlarms(limit int) (alarms []DecisionAlarm, hasMore bool) {
	counts, listedCount := c.acknowledged.getCounts(), 0
	for _, id := range slices.Backward(slices.SortedFunc(maps.Keys(counts), decision.CompareIDs)) {
		// A damaged block must not hide the open alarms. The disk's fault is shown with them.
		summary, err := c.db.FindSummary(id)
		earlierCount := len(alarms)
		for index := 0; summary != nil && index < len(summary.Alarms); index++ {
			if !isAwaitingResolution(summary, index) {
				continue
			} else if listedCount == limit {
				return alarms, true
			}
			described := c.DescribeAlarm(summary, index+1)
			described.Members = summary.FindAlarmCauses()[described.Type]
			alarms = append(alarms, described)
		}
		if len(alarms) > earlierCount {
			listedCount++
		} else if err == nil {
			c.acknowledged.removeID(id, counts[id])
		}
	}
	return alarms, false
}

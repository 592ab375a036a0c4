package centre

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
)

// cancellationLog has the times at which this process's recent Cancel calls ended.
type cancellationLog struct {
	mutex   sync.Mutex
	endedAt map[decision.ID]time.Time
}

func (l *cancellationLog) addCancellation(now time.Time, id decision.ID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.endedAt == nil {
		l.endedAt = map[decision.ID]time.Time{}
	}
	maps.DeleteFunc(l.endedAt, func(_ decision.ID, at time.Time) bool { return now.Sub(at).Abs() > writeTimeout })
	l.endedAt[id] = now
}

func (l *cancellationLog) getEndTime(id decision.ID) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.endedAt[id]
}

// dateRetry returns the feed.Call.IssuedAt of a retry of previous whose request has just arrived, at receivedAt. The initiator
// subtracts twice MaxClockError. The result offsets that if the centre already knows of a cancellation within this margin.
func (c *Centre) dateRetry(previous decision.ID, receivedAt time.Time) time.Time {
	margin, times := 2*c.config.Settings.MaxClockError, []time.Time{c.cancellations.getEndTime(previous)}
	if summary, _ := c.db.FindSummary(previous); summary != nil { // Without it, the cancellation covers the retry.
		for _, state := range summary.States {
			if state.Reason == decision.ReasonCancelled {
				times = append(times, state.VotedAt)
			}
		}
	}
	if slices.ContainsFunc(times, receivedAt.Add(-margin).Before) {
		return receivedAt.Add(margin)
	}
	return receivedAt
}

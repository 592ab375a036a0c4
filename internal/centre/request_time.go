package centre

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// cancellationLifetime outlasts the automatic retries of a retry that was requested just before a cancellation.
	cancellationLifetime = 24 * time.Hour
	// maxLoggedCancellations bounds memory. A cancellation beyond it needs a quorum, or a member that knows of every vote.
	maxLoggedCancellations = 1 << 16
)

// clockSample is a member's Reply.AnsweredAt.
type clockSample struct {
	answeredAt time.Time
	// receivedAt has the centre's monotonic time.
	receivedAt time.Time
}

// getEarliestTime returns a lower bound of the member's clock at the centre's monotonic time at.
func (s clockSample) getEarliestTime(at time.Time) time.Time {
	return s.answeredAt.Add(-max(s.receivedAt.Sub(at), 0))
}

// cancellationLog has what this process's Cancel calls leave for later retries.
type cancellationLog struct {
	mutex sync.Mutex
	clock decision.CancellationClock
	// byDecision has the cancellations of each decision that no quorum is known to have saved. Their LearnedAt is by the centre's clock.
	byDecision map[decision.ID][]decision.HeldCancellation
	count      int
	prunedAt   time.Time
	// samples has the last sample that each member gave after a cancellation.
	samples map[fleet.StationID]clockSample
}

func (l *cancellationLog) issueTime(now time.Time) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.clock.IssueTime(now)
}

// addCancellation returns false if the log is full.
func (l *cancellationLog) addCancellation(now time.Time, id decision.ID, cancellation decision.Cancellation) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byDecision == nil {
		l.byDecision = map[decision.ID][]decision.HeldCancellation{}
	}
	if now.Sub(l.prunedAt).Abs() > time.Minute {
		l.prunedAt = now
		maps.DeleteFunc(l.byDecision, func(_ decision.ID, held []decision.HeldCancellation) bool {
			isExpired := now.Sub(held[len(held)-1].LearnedAt.Wall) > 2*cancellationLifetime
			if isExpired {
				l.count -= len(held)
			}
			return isExpired
		})
	}
	if l.count == maxLoggedCancellations {
		return false
	}
	l.byDecision[id] = append(l.byDecision[id], decision.HeldCancellation{Cancellation: cancellation, LearnedAt: decision.ClockReading{Wall: now}})
	l.count++
	return true
}

func (l *cancellationLog) removeCancellation(id decision.ID, cancellation decision.Cancellation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	held := l.byDecision[id]
	if index := slices.IndexFunc(held, func(other decision.HeldCancellation) bool { return other.Cancellation == cancellation }); index >= 0 {
		l.byDecision[id], l.count = slices.Delete(held, index, index+1), l.count-1
	}
	if len(l.byDecision[id]) == 0 {
		delete(l.byDecision, id)
	}
}

func (l *cancellationLog) listCancellations(id decision.ID) []decision.HeldCancellation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.byDecision[id])
}

func (l *cancellationLog) addSamples(samples map[fleet.StationID]clockSample) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.samples == nil {
		l.samples = map[fleet.StationID]clockSample{}
	}
	maps.Copy(l.samples, samples)
}

func (l *cancellationLog) getSample(member fleet.StationID) clockSample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.samples[member]
}

// dateRetry returns the feed.Call.IssuedAt of a retry, and whether that is by the clock of its initiator. The request arrived
// at receivedAt by the centre's clock, and at the monotonic time startedAt.
func (c *Centre) dateRetry(pings *pingRound, initiator fleet.StationID, receivedAt, startedAt time.Time) (issuedAt time.Time, isStationTime bool) {
	sample, hasSample := pings.samples[initiator]
	if !hasSample {
		return receivedAt, false
	}
	issuedAt = sample.getEarliestTime(startedAt)
	// This puts the request after the centre's own cancellations, however late the answer to the ping was.
	if earlier := c.cancellations.getSample(initiator); !earlier.receivedAt.After(startedAt) && earlier.answeredAt.After(issuedAt) && !earlier.answeredAt.After(sample.answeredAt) {
		issuedAt = earlier.answeredAt
	}
	// A pause of the centre's machine can stop its monotonic clock.
	return slices.MinFunc([]time.Time{issuedAt, receivedAt.Add(2 * c.config.Settings.MaxClockError)}, time.Time.Compare), true
}

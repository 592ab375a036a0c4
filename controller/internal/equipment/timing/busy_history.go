package timing

import (
	"math"
	"math/bits"
	"sync"
	"time"
)

const (
	busyHistoryLength = 32
	// busyHistoryLifetime is how long a response says something about the server's present state.
	busyHistoryLifetime = 5 * time.Second
	// maxBusyShare keeps the time of the repeats finite.
	maxBusyShare = 1 - 1.0/busyHistoryLength
	// A plan allows for the upper bound of the share at plannedDeviations standard deviations. A vote reads on until the plan would
	// also fit at worstDeviations, where the responses so far have a chance of about 1%.
	plannedDeviations = 1
	worstDeviations   = 2.5
)

// BusyHistory estimates the share of requests that a server refuses as busy, from however few responses there have been.
// The zero value is empty. It is safe for concurrent use.
type BusyHistory struct {
	mutex sync.Mutex
	// refusals has a bit for each of the last responseCount responses, set for a refusal. The lowest is the latest.
	refusals      uint32
	responseCount int
	// recentCount is how many of those have followed the last idle period of busyHistoryLifetime.
	recentCount                   int
	lastResponseAt, lastRefusalAt time.Time
}

// RecordResponse takes each response of the server.
func (h *BusyHistory) RecordResponse(isRefusal bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.lastResponseAt) > busyHistoryLifetime {
		h.recentCount = 0
	}
	h.responseCount, h.recentCount = min(h.responseCount+1, busyHistoryLength), min(h.recentCount+1, busyHistoryLength)
	h.refusals, h.lastResponseAt = h.refusals<<1, time.Now()
	if isRefusal {
		h.refusals, h.lastRefusalAt = h.refusals|1, h.lastResponseAt
	}
}

// getCurrentRefusals returns refusals, or 0 once the server has answered long after the last one. It requires the mutex.
func (h *BusyHistory) getCurrentRefusals() uint32 {
	if h.lastResponseAt.Sub(h.lastRefusalAt) > busyHistoryLifetime {
		return 0
	}
	return h.refusals
}

// estimateUsualShare counts a history that is not full as answered, since later checks will correct the plan.
func (h *BusyHistory) estimateUsualShare() float64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return min(float64(bits.OnesCount32(h.getCurrentRefusals()))/busyHistoryLength, maxBusyShare)
}

// estimateLatestShares returns the share for a plan that nothing will correct, and the highest that the responses do not rule out.
// Earlier responses do not dilute the recent ones, and their refusals count only if there were slowdownReadCount separate runs.
func (h *BusyHistory) estimateLatestShares() (planned, worst float64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	recent, current := h.refusals&(1<<h.recentCount-1), h.getCurrentRefusals()
	planned = float64(bits.OnesCount32(current)) / busyHistoryLength
	switch runCount := countRuns(recent); {
	case runCount == 1:
		// One busy period may be all that there is.
		planned = max(planned, calculateShareBound(recent, h.recentCount, 0))
	case runCount > 1:
		planned = max(planned, calculateShareBound(recent, h.recentCount, plannedDeviations))
	}
	if countRuns(h.refusals) >= slowdownReadCount {
		planned = max(planned, calculateShareBound(h.refusals, h.responseCount, plannedDeviations))
	}
	if countRuns(current) >= slowdownReadCount {
		// The server may have become busy at the oldest of them.
		planned = max(planned, float64(bits.OnesCount32(current))/float64(bits.Len32(current)))
	}
	if h.recentCount < busyHistoryLength {
		worst = calculateShareBound(recent, h.recentCount, worstDeviations)
	}
	return min(planned, maxBusyShare), min(max(planned, worst), maxBusyShare)
}

func countRuns(refusals uint32) int { return bits.OnesCount32(refusals &^ (refusals >> 1)) }

// calculateShareBound takes the lower of two bounds. Under independent refusals the runs per answered request estimate the same
// share as the refusals per response, but one busy period raises only the latter, and alternation only the former.
func calculateShareBound(refusals uint32, responseCount int, deviations float64) float64 {
	refusalCount, runCount := bits.OnesCount32(refusals), countRuns(refusals)
	return min(calculateWilsonBound(refusalCount, responseCount, deviations), calculateWilsonBound(runCount, max(responseCount-refusalCount, runCount), deviations))
}

// calculateWilsonBound returns the upper end of the Wilson score interval.
func calculateWilsonBound(eventCount, trialCount int, deviations float64) float64 {
	if trialCount == 0 {
		return 1
	}
	events, trials, variance := float64(eventCount), float64(trialCount), deviations*deviations
	return (events + variance/2 + deviations*math.Sqrt(events*(trials-events)/trials+variance/4)) / (trials + variance)
}

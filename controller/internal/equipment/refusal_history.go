package equipment

import (
	"math"
	"math/bits"
	"sync"
	"time"
)

const refusalHistoryLength = 32

// refusalHistory bounds the share of requests that a server refuses as busy, from however few responses there have been.
// The zero value is empty. It is safe for concurrent use.
type refusalHistory struct {
	mutex sync.Mutex
	// refusals has a bit for each of the last responseCount responses, set for a refusal. The lowest is the latest.
	refusals      uint32
	responseCount int
	// recentCount is how many of those have followed the last idle period of busyHistoryLifetime.
	recentCount    int
	lastResponseAt time.Time
}

func (h *refusalHistory) recordResponse(isRefusal bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.refusals <<= 1; isRefusal {
		h.refusals |= 1
	}
	if time.Since(h.lastResponseAt) > busyHistoryLifetime {
		h.recentCount = 0
	}
	h.responseCount, h.recentCount = min(h.responseCount+1, refusalHistoryLength), min(h.recentCount+1, refusalHistoryLength)
	h.lastResponseAt = time.Now()
}

// estimateShareBound returns a value below 1, which is 0 if no refusal counts. Earlier responses do not dilute the recent ones,
// and their refusals count only if there were slowdownReadCount separate runs.
func (h *refusalHistory) estimateShareBound() float64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	share := calculateShareBound(h.refusals&(1<<h.recentCount-1), h.recentCount)
	if countRuns(h.refusals) >= slowdownReadCount {
		share = max(share, calculateShareBound(h.refusals, h.responseCount))
	}
	return min(share, 1-1.0/refusalHistoryLength)
}

func countRuns(refusals uint32) int { return bits.OnesCount32(refusals &^ (refusals >> 1)) }

// calculateShareBound takes the lower of two bounds. Under independent refusals the runs per answered request estimate the same
// share as the refusals per response, but one busy period raises only the latter, and alternation only the former.
func calculateShareBound(refusals uint32, responseCount int) float64 {
	if refusals == 0 {
		return 0
	}
	refusalCount, runCount := bits.OnesCount32(refusals), countRuns(refusals)
	return min(calculateWilsonBound(refusalCount, responseCount), calculateWilsonBound(runCount, max(responseCount-refusalCount, runCount)))
}

// calculateWilsonBound returns the upper end of the Wilson score interval at one standard deviation.
func calculateWilsonBound(eventCount, trialCount int) float64 {
	events, trials := float64(eventCount), float64(trialCount)
	return (events + 0.5 + math.Sqrt(events*(trials-events)/trials+0.25)) / (trials + 1)
}

package modbus

import (
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// crossingInterval is an execution window. Two requests that cross a closing within it, the second at a known count, show a server that keeps closing.
const crossingInterval = 2 * time.Second

// closingHistory records when a server has closed its connections, since some limit the requests on each. The zero value is empty.
type closingHistory struct {
	// answerCount is that of the present connection.
	answerCount int
	// closingCounts has each answerCount at which the server has closed a connection, and has not answered one more request since.
	closingCounts map[int]bool
	// requestLimit, unless zero, is the last of closingCounts at which the server has closed a second connection.
	requestLimit  int
	lastCrossedAt time.Time
	// lastCrossedCount is the answerCount at lastCrossedAt.
	lastCrossedCount int
	// crossesAtOneCount means that the last two crossings had the same answerCount, so that reuse is safe at the others.
	crossesAtOneCount bool
	// keepsClosingUntil is crossingInterval after a crossing that followed another, at an answerCount in closingCounts.
	keepsClosingUntil time.Time
}

func (h *closingHistory) recordAnswer() {
	delete(h.closingCounts, h.answerCount)
	if h.answerCount == h.requestLimit {
		h.requestLimit = 0
	}
	h.answerCount++
}

func (h *closingHistory) recordClosing() {
	if h.closingCounts == nil {
		h.closingCounts = map[int]bool{}
	}
	if h.closingCounts[h.answerCount] {
		h.requestLimit = h.answerCount
	}
	h.closingCounts[h.answerCount] = true
}

// recordCrossing is recordClosing for a connection on which a request had been written.
func (h *closingHistory) recordCrossing() {
	if h.closingCounts[h.answerCount] && time.Since(h.lastCrossedAt) < crossingInterval {
		h.keepsClosingUntil = time.Now().Add(crossingInterval)
	}
	h.recordClosing()
	h.crossesAtOneCount = h.answerCount == h.lastCrossedCount
	h.lastCrossedAt, h.lastCrossedCount = time.Now(), h.answerCount
}

// forbidsReuse reports whether a request needs a new connection. A command cannot be repeated, any other request only
// maxConnectionErrors times, and an urgent one would lose its turn.
func (h *closingHistory) forbidsReuse(urgency equipment.Urgency, hasLostConnection bool) bool {
	avoidsCrossing := urgency > equipment.UrgencyBackground && time.Now().Before(h.keepsClosingUntil)
	if h.closingCounts[h.answerCount] {
		return urgency == equipment.UrgencyCommand || hasLostConnection || avoidsCrossing
	}
	return avoidsCrossing && !h.crossesAtOneCount
}

// estimateReconnectionTimes returns the set-up time of a server with a request limit, and each request's share of it.
// With a limit of one, every response time includes the set-up already.
func (c *connection) estimateReconnectionTimes() (setupTime, timePerRequest time.Duration) {
	requestLimit := c.requestLimit.Load()
	if requestLimit < 2 {
		return 0, 0
	}
	setupTime = c.setupTimes.GetMedian()
	return setupTime, setupTime / time.Duration(requestLimit)
}

package equipment

import "time"

// crossingInterval is an execution window. Two requests that cross a closing within it, the second at a known count, show a server that keeps closing.
const crossingInterval = 2 * time.Second

// closingHistory records when a server has closed its connections, since some limit the requests on each. The zero value is empty.
type closingHistory struct {
	// answerCount is that of the present connection.
	answerCount int
	// closingCounts has each answerCount at which the server has closed a connection, and has not answered one more request since.
	closingCounts map[int]bool
	lastCrossedAt time.Time
	// keepsClosingUntil is crossingInterval after a crossing that followed another, at an answerCount in closingCounts.
	keepsClosingUntil time.Time
}

func (h *closingHistory) recordAnswer() {
	delete(h.closingCounts, h.answerCount)
	h.answerCount++
}

func (h *closingHistory) recordClosing() {
	if h.closingCounts == nil {
		h.closingCounts = map[int]bool{}
	}
	h.closingCounts[h.answerCount] = true
}

// recordCrossing is recordClosing for a connection on which a request had been written.
func (h *closingHistory) recordCrossing() {
	if h.closingCounts[h.answerCount] && time.Since(h.lastCrossedAt) < crossingInterval {
		h.keepsClosingUntil = time.Now().Add(crossingInterval)
	}
	h.recordClosing()
	h.lastCrossedAt = time.Now()
}

// forbidsReuse reports whether a request needs a new connection. A command cannot be repeated, any other request only
// maxConnectionErrors times, and an urgent one would lose its turn.
func (h *closingHistory) forbidsReuse(urgency Urgency, hasLostConnection bool) bool {
	return (urgency == urgencyCommand || hasLostConnection) && h.closingCounts[h.answerCount] || urgency > UrgencyBackground && time.Now().Before(h.keepsClosingUntil)
}

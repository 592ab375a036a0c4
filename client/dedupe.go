package client

import (
	"maps"
	"time"
)

const (
	recentEventCount = 4096
	// executeRetention is how long after its window an execute ID is kept. The station repeats an execute
	// only inside the window; the rest covers a step of the wall clock across a restart.
	executeRetention = 10 * time.Minute
)

// recentIDs holds at least the last recentEventCount IDs and at most twice as many.
type recentIDs struct{ current, previous map[string]struct{} }

// add reports whether id is new.
func (r *recentIDs) add(id string) bool {
	_, inCurrent := r.current[id]
	_, inPrevious := r.previous[id]
	if inCurrent || inPrevious {
		return false
	}
	if r.current == nil || len(r.current) == recentEventCount {
		r.previous, r.current = r.current, map[string]struct{}{}
	}
	r.current[id] = struct{}{}
	return true
}

// executeLog maps execute event IDs to the ends of their windows. Entries leave by age and never by
// count, so no volume of other events can cause a second execution.
type executeLog struct {
	notAfter map[string]time.Time
	prunedAt time.Time
}

// add reports whether id is new.
func (l *executeLog) add(id string, notAfter, now time.Time) bool {
	if _, found := l.notAfter[id]; found {
		return false
	}
	if now.Sub(l.prunedAt) > time.Minute {
		l.prunedAt = now
		maps.DeleteFunc(l.notAfter, func(_ string, t time.Time) bool { return now.Sub(t) > executeRetention })
	}
	l.notAfter[id] = notAfter
	return true
}

package actionsync

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// A client may name a refusal by itself if that is older than the client's first send. This file gives a lower bound of a
// refusal's age from the node's own monotonic clock, so no wall clock can make it too high.

const (
	// MaxRefusalTime is the longest time from the start of the round that saves a refusal to its answer.
	MaxRefusalTime = action.RoundTimeout + 500*time.Millisecond
	// maxRefusalTimes bounds memory.
	maxRefusalTimes = 4096
)

type refusalKey struct {
	action  decision.ActionID
	refusal decision.RefusalID
}

// refusalTimes has monotonic times by which refusals have been answered, if at all.
type refusalTimes struct {
	answeredBy map[refusalKey]time.Duration
	// evictedAnsweredBy is the latest time that has been evicted.
	evictedAnsweredBy time.Duration
}

func (r *refusalTimes) setTime(key refusalKey, answeredBy time.Duration) {
	if r.answeredBy == nil || len(r.answeredBy) == maxRefusalTimes {
		for _, evicted := range r.answeredBy {
			r.evictedAnsweredBy = max(r.evictedAnsweredBy, evicted)
		}
		r.answeredBy = map[refusalKey]time.Duration{}
	}
	r.answeredBy[key] = answeredBy
}

// mergeMessage is Merge for the state of a request or a reply, which alone can bring a refusal.
func (t *Table) mergeMessage(now clock.Now, a *Action, state action.State) {
	for _, refusal := range state.Refusals {
		key := refusalKey{a.id, refusal.ID}
		if _, hasTime := t.refusals.answeredBy[key]; !hasTime && a.state.FindRefusal(refusal.Key) != refusal.ID {
			t.refusals.setTime(key, now.Mono+MaxRefusalTime)
		}
	}
	t.Merge(a, state)
}

// MarkRefusalAnswered follows the node's own answer with the refusal id.
func (t *Table) MarkRefusalAnswered(now clock.Now, a *Action, id decision.RefusalID) {
	t.refusals.setTime(refusalKey{a.id, id}, now.Mono)
}

// GetRefusalAge returns a lower bound of the time since the refusal id was answered, or zero if the node has none. The process
// has started at startedAt.
func (t *Table) GetRefusalAge(now clock.Now, a *Action, id decision.RefusalID, startedAt time.Duration) time.Duration {
	answeredBy, hasTime := t.refusals.answeredBy[refusalKey{a.id, id}]
	if !hasTime {
		if !slices.ContainsFunc(a.state.Refusals, func(refusal action.Refusal) bool { return refusal.ID == id }) {
			return 0
		}
		answeredBy = max(startedAt+MaxRefusalTime, t.refusals.evictedAnsweredBy)
	}
	return max(now.Mono-answeredBy, 0)
}

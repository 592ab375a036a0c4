package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// refreshLive runs a live decision's timers and returns it, or nil.
func (e *Engine) refreshLive(now clock.Now, id decision.ID) *liveDecision {
	e.now = now
	if m := e.live[id]; m != nil && now.Mono >= min(m.getCloseAt(), m.getExecuteAt()) {
		m.advance(now)
	}
	return e.live[id]
}

// Get returns a decision. It may start a recovery; a decided event follows if that proves an outcome.
func (e *Engine) Get(now clock.Now, id decision.ID) (decision.View, error) {
	if m := e.refreshLive(now, id); m != nil {
		return m.buildView(now), nil
	}
	e.checkStartTime(now)
	return e.reconciler.Get(e.correctClock(now), id)
}

// Describe is Get for a record that the caller has just read from the store, as in a listing.
func (e *Engine) Describe(now clock.Now, record *decision.Record) (decision.View, error) {
	if m := e.refreshLive(now, record.Spec.ID); m != nil {
		return m.buildView(now), nil
	}
	// The entry takes precedence, because the store may return a write whose sync has not completed.
	now, entry := e.correctClock(now), e.records.GetEntry(record.Spec.ID)
	if entry == nil {
		entry = e.records.NewEntry(now, *record, true)
	}
	return e.records.Describe(now, entry), nil
}

// Inspect returns the reports known so far and asks the members that have not reported. Poll it.
func (e *Engine) Inspect(now clock.Now, id decision.ID) (decision.Inspection, error) {
	if m := e.refreshLive(now, id); m != nil {
		view := m.buildView(now)
		return decision.Inspection{}, decision.NewError(decision.CodeTooEarly, "", "the decision can be inspected once its results are known, by %s",
			formatTime(view.GetLastWindowEnd().Add(e.settings.ConfirmTimeout)))
	}
	return e.reconciler.Inspect(e.correctClock(now), id)
}

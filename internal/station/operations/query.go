package operations

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Get returns a decision. It may start a recovery; a decided event follows if that proves an outcome.
func (s *Service) Get(now clock.Now, id decision.ID) (decision.View, error) {
	if m := s.live.Refresh(now, id); m != nil {
		return m.BuildView(now), nil
	}
	s.CheckStartTime(now)
	return s.Reconciler.Get(s.CorrectClock(now), id)
}

// Describe is Get for a record that the caller has just read from the store, as in a listing.
func (s *Service) Describe(now clock.Now, record *decision.Record) (decision.View, error) {
	if m := s.live.Refresh(now, record.Spec.ID); m != nil {
		return m.BuildView(now), nil
	}
	// The entry takes precedence, because the store may return a write whose sync has not completed.
	now, entry := s.CorrectClock(now), s.Records.GetEntry(record.Spec.ID)
	if entry == nil {
		entry = s.Records.NewEntry(now, *record, true)
	}
	return s.Records.Describe(now, entry), nil
}

// Inspect returns the reports known so far and asks the members that have not reported. Poll it.
func (s *Service) Inspect(now clock.Now, id decision.ID) (decision.Inspection, error) {
	if m := s.live.Refresh(now, id); m != nil {
		view := m.BuildView(now)
		return decision.Inspection{}, decision.NewError(decision.CodeTooEarly, "", "the decision can be inspected once its results are known, by %s",
			formatTime(view.GetLastWindowEnd().Add(s.ConfirmTimeout)))
	}
	return s.Reconciler.Inspect(s.CorrectClock(now), id)
}

// IsSaved reports whether the decision is admitted, and its spec, vote, result and conflicting result are on disk.
func (s *Service) IsSaved(id decision.ID) bool {
	entry, m := s.Records.GetEntry(id), s.live.Get(id)
	return entry == nil || entry.IsInputSaved() && (m == nil || !m.IsAwaitingReservation())
}

package database

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// Span is where a listing starts: at From, or below it if IsDescending. A zero From or Limit sets no bound.
type Span struct {
	From         decision.ID
	IsDescending bool
	Limit        int
}

func (s *Span) containsID(id decision.ID) bool {
	return s.From.IsZero() || decision.CompareIDs(id, s.From) < 0 == s.IsDescending
}

// AdvanceCyclically moves a descending span past listed, which it has returned. After the last page it starts again.
func (s *Span) AdvanceCyclically(listed []*Summary) {
	s.From = decision.ID{}
	if len(listed) == s.Limit {
		s.From = listed[len(listed)-1].ID
	}
}

// getBounds returns the range of the keys that consist of prefix and an ID in the span.
func (s *Span) getBounds(prefix []byte) (lower, upper []byte) {
	if s.IsDescending && !s.From.IsZero() {
		return prefix, makeKey(prefix, s.From)
	}
	return makeKey(prefix, s.From), kv.FindUpperBound(prefix)
}

func parseID(key []byte) decision.ID { return decision.ID(key[len(key)-len(decision.ID{}):]) }

// FindSummary returns nil if the centre has heard nothing of the decision.
func (d *Database) FindSummary(id decision.ID) (*Summary, error) {
	summary := &Summary{ID: id}
	if isFound, err := d.disk.readValue(makeSummaryKey(id), summary); !isFound || err != nil {
		return nil, err
	}
	return summary, d.linkUpgradedRetry(summary)
}

// listByPrefix returns the summaries that load gives for the keys of prefix and an ID in span.
func (d *Database) listByPrefix(prefix []byte, span Span, load func(key, value []byte) (*Summary, error)) (summaries []*Summary, err error) {
	lower, upper := span.getBounds(prefix)
	err = d.disk.scanRange(lower, upper, span.IsDescending, func(key, value []byte) error {
		summary, err := load(key, value)
		if summary != nil && err == nil {
			summaries = append(summaries, summary)
		}
		if err == nil && len(summaries) == span.Limit {
			return kv.ErrStop
		}
		return err
	})
	return summaries, err
}

func decodeSummary(key, value []byte) (*Summary, error) {
	summary := &Summary{ID: parseID(key)}
	return summary, decodeValue(key, value, summary)
}

// listIndexed gives a damaged summary only its ID, so that it does not hide the others.
func (d *Database) listIndexed(prefix []byte, span Span) ([]*Summary, error) {
	return d.listByPrefix(prefix, span, func(key, _ []byte) (*Summary, error) {
		summary, err := d.FindSummary(parseID(key))
		if pebble.IsCorruptionError(err) {
			d.disk.isIncomplete.CompareAndSwap(false, prefix[0] == timerPrefix || prefix[0] == alarmPrefix || prefix[0] == incidentPrefix)
			return &Summary{ID: parseID(key)}, nil
		}
		return summary, err
	})
}

// ListAll returns the decisions in span, or with an error those that precede it.
func (d *Database) ListAll(span Span) ([]*Summary, error) {
	return d.listByPrefix([]byte{summaryPrefix}, span, decodeSummary)
}

// ListSpecLacking returns the decisions in span that have no spec.
func (d *Database) ListSpecLacking(span Span) ([]*Summary, error) {
	return d.listIndexed([]byte{specLackingPrefix}, span)
}

// ListAlarmed returns the decisions in span that have an open alarm of the given type.
func (d *Database) ListAlarmed(alarmType alarm.Type, span Span) ([]*Summary, error) {
	return d.listIndexed(makeAlarmPrefix(alarmType), span)
}

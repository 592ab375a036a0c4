package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// ErrRecordsLost means that a damaged block of the archive may have held the requested records.
var ErrRecordsLost = decision.ErrRecordsLost

// maxCreationLead is how far a decision's creation time can be ahead of the clock of a station that joins it.
const maxCreationLead = time.Minute

// maxNamedRanges keeps an error within the last line of an export. The last range covers any further ones.
const maxNamedRanges = 4

// lostSpanPrefixes + Span.From + Span.Before has no value. The two copies sort to both ends of the archive, so no block holds both
// unless it holds everything.
var lostSpanPrefixes = []byte{'d', 'x'}

// findFirstID returns the lowest ID whose record key is at or above key, if there is one.
func findFirstID(key []byte) (id decision.ID, found bool) {
	if key[0] != recordPrefix {
		return id, key[0] < recordPrefix
	}
	if copy(id[:], key[1:]); bytes.Compare(makeRecordKey(id), key) < 0 {
		id = getNextID(id)
	}
	return id, true
}

func getNextID(id decision.ID) decision.ID {
	for index := len(id) - 1; index >= 0; index-- {
		if id[index]++; id[index] != 0 {
			break
		}
	}
	return id
}

// saveLostSpan notes the record keys from fromKey to before beforeKey, in a table that was written at writtenAt.
func saveLostSpan(batch *pebble.Batch, fromKey, beforeKey []byte, writtenAt time.Time) {
	from, hasRecords := findFirstID(fromKey)
	before, isBounded := findFirstID(beforeKey)
	if !isBounded {
		before = decision.GetLowestID(slices.MaxFunc([]time.Time{writtenAt, from.CreatedAt()}, time.Time.Compare).Add(maxCreationLead))
	}
	if hasRecords && decision.CompareIDs(from, before) < 0 {
		addLostSpan(batch, from, before)
	}
}

// saveLostSideValues notes a gap that may have held side values as an empty span, which only GetDroppedUntil reports.
func saveLostSideValues(batch *pebble.Batch, fromKey, beforeKey []byte, writtenAt time.Time) {
	if fromKey[0] <= slices.Max(sidePrefixes) && beforeKey[0] >= slices.Min(sidePrefixes) {
		until := decision.GetLowestID(writtenAt.Add(maxCreationLead))
		addLostSpan(batch, until, until)
	}
}

func addLostSpan(batch *pebble.Batch, from, before decision.ID) {
	for _, prefix := range lostSpanPrefixes {
		_ = batch.Set(slices.Concat([]byte{prefix}, from[:], before[:]), nil, nil)
	}
}

func (a *archive) loadLostSpans() error {
	var spans []Span
	for _, prefix := range lostSpanPrefixes {
		if err := a.db.ScanPrefix([]byte{prefix}, func(key, _ []byte) error {
			var span Span
			copy(span.Before[:], key[1+copy(span.From[:], key[1:]):])
			spans = append(spans, span)
			return nil
		}); err != nil {
			return err
		}
		a.lostSpans.Store(new(slices.Clone(spans)))
	}
	return nil
}

func (s Span) overlapsSpan(other Span) bool {
	return other.containsID(s.From) || s.containsID(other.From)
}

// describeLoss returns nil unless span overlaps one of lost, and otherwise cause with ranges that cover each such one.
func describeLoss(cause error, span Span, lost []Span) error {
	lost = slices.DeleteFunc(slices.Clone(lost), func(other Span) bool { return !span.overlapsSpan(other) })
	slices.SortFunc(lost, func(a, b Span) int { return decision.CompareIDs(a.From, b.From) })
	var merged []Span
	for _, next := range lost {
		if last := len(merged) - 1; last < 0 || len(merged) < maxNamedRanges && !merged[last].containsID(next.From) {
			merged = append(merged, next)
		} else if decision.CompareIDs(next.Before, merged[last].Before) > 0 {
			merged[last].Before = next.Before
		}
	}
	var ranges []string
	for _, named := range merged {
		ranges = append(ranges, fmt.Sprintf("from %s to %s", named.From.CreatedAt().UTC().Format(time.RFC3339Nano), named.Before.CreatedAt().UTC().Format(time.RFC3339Nano)))
	}
	if ranges == nil {
		return nil
	}
	return fmt.Errorf("%w; decisions created %s may be missing", cause, strings.Join(ranges, " and "))
}

// checkSpan returns ErrRecordsLost if span overlaps a lost one that retention has not passed.
func (a *archive) checkSpan(span Span) error {
	spans := a.lostSpans.Load()
	if spans == nil || !slices.ContainsFunc(*spans, span.overlapsSpan) {
		return nil
	}
	prunedUntil := a.getPrunedUntil()
	return describeLoss(ErrRecordsLost, span, slices.DeleteFunc(slices.Clone(*spans), func(lost Span) bool { return lost.From == lost.Before || lost.Before.CreatedAt().Before(prunedUntil) }))
}

// CheckSpan returns ErrRecordsLost or errLogLost if a scan of span may have lacked records. Call it after the scan.
func (s *Store) CheckSpan(span Span) error {
	return s.readArchive(func(a *archive) error {
		return errors.Join(a.checkSpan(span), s.lostLogs.checkSpan(span, a.getPrunedUntil()))
	})
}

// GetDroppedUntil returns the end of the latest span of decisions whose records, action states or keys may be lost, or zero.
func (s *Store) GetDroppedUntil() (until time.Time) {
	_ = s.readArchive(func(a *archive) error { // The read that this call follows has the same error.
		if spans := a.lostSpans.Load(); spans != nil && len(*spans) > 0 {
			until = slices.MaxFunc(*spans, func(a, b Span) int { return decision.CompareIDs(a.Before, b.Before) }).Before.CreatedAt()
		}
		return nil
	})
	return until
}

package database

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// errStop ends a scan without an error.
var errStop = errors.New("the scan has stopped")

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
	return makeKey(prefix, s.From), findUpperBound(prefix)
}

// scanRange visits the keys from lower to below upper. It ends at visit's first error.
func (d *Database) scanRange(lower, upper []byte, isDescending bool, visit func(key, value []byte) error) error {
	return d.useIterator(func(iterator *pebble.Iterator) error {
		iterator.SetBounds(lower, upper)
		return visitKeys(iterator, isDescending, visit)
	})
}

func (d *Database) useIterator(use func(*pebble.Iterator) error) error {
	return d.useDisk(func(current *instance) error {
		iterator, err := current.db.NewIter(nil)
		if err != nil {
			return err
		}
		return cmp.Or(use(iterator), iterator.Close())
	})
}

func visitKeys(iterator *pebble.Iterator, isDescending bool, visit func(key, value []byte) error) (err error) {
	seekFirst, seekNext := iterator.First, iterator.Next
	if isDescending {
		seekFirst, seekNext = iterator.Last, iterator.Prev
	}
	for isValid := seekFirst(); isValid && err == nil; isValid = seekNext() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	if errors.Is(err, errStop) {
		return nil
	}
	return cmp.Or(err, iterator.Error())
}

func (d *Database) scanPrefix(prefix []byte, visit func(key, value []byte) error) error {
	return d.scanRange(prefix, findUpperBound(prefix), false, visit)
}

func parseID(key []byte) decision.ID { return decision.ID(key[len(key)-len(decision.ID{}):]) }

// FindSummary returns nil if the centre has heard nothing of the decision.
func (d *Database) FindSummary(id decision.ID) (*Summary, error) {
	summary := &Summary{ID: id}
	if isFound, err := d.readValue(makeSummaryKey(id), summary); !isFound || err != nil {
		return nil, err
	}
	return summary, d.linkUpgradedRetry(summary)
}

// listByPrefix returns the summaries that load gives for the keys of prefix and an ID in span.
func (d *Database) listByPrefix(prefix []byte, span Span, load func(key, value []byte) (*Summary, error)) (summaries []*Summary, err error) {
	lower, upper := span.getBounds(prefix)
	err = d.scanRange(lower, upper, span.IsDescending, func(key, value []byte) error {
		summary, err := load(key, value)
		if summary != nil && err == nil {
			summaries = append(summaries, summary)
		}
		if err == nil && len(summaries) == span.Limit {
			return errStop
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
			d.isIncomplete.CompareAndSwap(false, prefix[0] == timerPrefix || prefix[0] == alarmPrefix)
			return &Summary{ID: parseID(key)}, nil
		}
		return summary, err
	})
}

// ListAll returns the decisions in span, or with an error those that precede it.
func (d *Database) ListAll(span Span) ([]*Summary, error) {
	return d.listByPrefix([]byte{summaryPrefix}, span, decodeSummary)
}

// ListPending returns the decisions in span that have a spec and no outcome.
func (d *Database) ListPending(span Span) ([]*Summary, error) {
	return d.listIndexed([]byte{pendingPrefix}, span)
}

// ListSpecLacking returns the decisions in span that have no spec.
func (d *Database) ListSpecLacking(span Span) ([]*Summary, error) {
	return d.listIndexed([]byte{specLackingPrefix}, span)
}

// ListAlarmed returns the decisions in span that have an open alarm of the given type.
func (d *Database) ListAlarmed(alarmType alarm.Type, span Span) ([]*Summary, error) {
	return d.listIndexed(makeAlarmPrefix(alarmType), span)
}

// ListByMember returns the decisions in span of which station is a member, or with an error those that precede it.
func (d *Database) ListByMember(station fleet.StationID, span Span) (summaries []*Summary, err error) {
	start, step := span.From.CreatedAt().UnixMilli(), int64(1)
	if span.IsDescending {
		if step = -1; span.From.IsZero() {
			start = (math.MaxUint32 - 1) * dayMilliseconds
		}
	}
	for len(summaries) < span.Limit && start >= 0 {
		times, indexErr := d.listMemberTimes(station, start, span.IsDescending, span.Limit-len(summaries))
		if len(times) == 0 {
			return summaries, indexErr
		}
		found, err := d.listCreatedAt(times, span.IsDescending)
		for _, simultaneous := range found {
			for _, summary := range simultaneous {
				if span.containsID(summary.ID) && slices.Contains(summary.Stations, station) {
					summaries = append(summaries, summary)
				}
			}
		}
		if err = cmp.Or(err, indexErr); err != nil && len(summaries) < span.Limit {
			return summaries, err
		}
		start = times[len(times)-1] + step
	}
	return summaries[:min(len(summaries), span.Limit)], nil
}

// listMemberTimes returns up to limit creation times of station's decisions, in Unix milliseconds,
// from start on. They are all of the first day that has any.
func (d *Database) listMemberTimes(station fleet.StationID, start int64, isDescending bool, limit int) (times []int64, err error) {
	for day, hasDay := start/dayMilliseconds, true; hasDay && len(times) == 0 && err == nil; {
		first, last := int64(0), dayMilliseconds-1
		otherLower, otherUpper := makeDayPrefix(day+1), findUpperBound([]byte{memberPrefix})
		if isDescending {
			last, otherLower, otherUpper = min(last, start-day*dayMilliseconds), []byte{memberPrefix}, makeDayPrefix(day)
		} else {
			first = max(first, start-day*dayMilliseconds)
		}
		err = d.scanRange(makeMemberKey(day, station, first), makeMemberKey(day, station, last+1), isDescending, func(key, _ []byte) error {
			_, millisecond := parseMemberKey(key)
			if times = append(times, day*dayMilliseconds+millisecond); len(times) == limit {
				return errStop
			}
			return nil
		})
		if hasDay = false; len(times) == 0 && err == nil {
			err = d.scanRange(otherLower, otherUpper, isDescending, func(key, _ []byte) error {
				day, _ = parseMemberKey(key)
				hasDay = true
				return errStop
			})
		}
	}
	return times, err
}

// lookupsPerWorker gives a page 32 reads at a time. That hides the disk's latency, since each of one
// station's decisions is in another block.
const lookupsPerWorker = 8

// listCreatedAt returns the summaries created in each of the given Unix milliseconds, or with an error those that precede it.
func (d *Database) listCreatedAt(times []int64, isDescending bool) ([][]*Summary, error) {
	found, isRead := make([][]*Summary, len(times)), make([]bool, len(times))
	var workers errgroup.Group
	for first := 0; first < len(times); first += lookupsPerWorker {
		workers.Go(func() error {
			return d.useIterator(func(iterator *pebble.Iterator) (err error) {
				for index := first; index < min(first+lookupsPerWorker, len(times)) && err == nil; index++ {
					iterator.SetBounds(makeSummaryKey(findFirstID(times[index])), makeSummaryKey(findFirstID(times[index]+1)))
					err = visitKeys(iterator, isDescending, func(key, value []byte) error {
						summary, err := decodeSummary(key, value)
						if err == nil {
							found[index] = append(found[index], summary)
						}
						return err
					})
					isRead[index] = err == nil
				}
				return err
			})
		})
	}
	err := workers.Wait()
	if index := slices.Index(isRead, false); index >= 0 {
		found = found[:index+1]
	}
	return found, err
}

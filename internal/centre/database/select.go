package database

import (
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// Selection narrows a listing with the indexes by member and by state.
type Selection struct {
	// Member is zero for all stations.
	Member fleet.StationID
	// Filter applies to the views at Now. The listing may also hold decisions that do not match it.
	Filter Filter
	Now    time.Time
}

// ListByMember returns the decisions in span of which station is a member, or with an error those that precede it.
func (d *Database) ListByMember(station fleet.StationID, span Span) ([]*Summary, error) {
	return d.ListSelected(Selection{Member: station}, span)
}

// ListSelected returns the selected decisions in span, or with an error those that precede it. span must have a limit.
func (d *Database) ListSelected(selection Selection, span Span) (summaries []*Summary, err error) {
	switch {
	case selection.Filter == Filter{} && selection.Member == 0:
		return d.ListAll(span)
	case selection.Filter == Filter{}:
		return d.listAtIndexedTimes(selection.Member, nil, span)
	}
	err = d.disk.useIterator(func(iterator *pebble.Iterator) error {
		cursor, err := newFilterCursor(iterator, selection.Filter, selection.Now, span.IsDescending)
		if err == nil {
			summaries, err = d.listAtIndexedTimes(selection.Member, cursor, span)
		}
		return err
	})
	return summaries, err
}

// listAtIndexedTimes reads the summaries of the milliseconds that both indexes hold. Either member may be zero, or cursor nil.
func (d *Database) listAtIndexedTimes(member fleet.StationID, cursor *filterCursor, span Span) (summaries []*Summary, err error) {
	start := span.From.CreatedAt().UnixMilli()
	if span.IsDescending && span.From.IsZero() {
		start = endOfTime - 1
	}
	for len(summaries) < span.Limit && start >= 0 && start < endOfTime {
		var times []int64
		var indexErr, filterErr error
		if member == 0 {
			times, indexErr = cursor.listTimes(start, span.Limit-len(summaries))
		} else {
			times, indexErr = d.listMemberTimes(member, start, span.IsDescending, span.Limit-len(summaries))
		}
		if len(times) == 0 {
			return summaries, indexErr
		}
		if start = times[len(times)-1] + getStep(span.IsDescending); member != 0 && cursor != nil {
			times, start, filterErr = cursor.selectTimes(times)
		}
		found, err := d.listCreatedAt(times, span.IsDescending)
		for _, summary := range slices.Concat(found...) {
			if span.containsID(summary.ID) && (member == 0 || slices.Contains(summary.Stations, member)) {
				summaries = append(summaries, summary)
			}
		}
		if err = cmp.Or(err, filterErr, indexErr); err != nil && len(summaries) < span.Limit {
			return summaries, err
		}
	}
	return summaries[:min(len(summaries), span.Limit)], nil
}

// listMemberTimes returns up to limit creation times of station's decisions, in Unix milliseconds,
// from start on. They are all of the first day that has any.
func (d *Database) listMemberTimes(station fleet.StationID, start int64, isDescending bool, limit int) (times []int64, err error) {
	for day, hasDay := start/dayMilliseconds, true; hasDay && len(times) == 0 && err == nil; {
		first, last := int64(0), dayMilliseconds-1
		otherLower, otherUpper := makeDayPrefix(day+1), kv.FindUpperBound([]byte{memberPrefix})
		if isDescending {
			last, otherLower, otherUpper = min(last, start-day*dayMilliseconds), []byte{memberPrefix}, makeDayPrefix(day)
		} else {
			first = max(first, start-day*dayMilliseconds)
		}
		err = d.disk.scanRange(makeMemberKey(day, station, first), makeMemberKey(day, station, last+1), isDescending, func(key, _ []byte) error {
			_, millisecond := parseMemberKey(key)
			if times = append(times, day*dayMilliseconds+millisecond); len(times) == limit {
				return kv.ErrStop
			}
			return nil
		})
		if hasDay = false; len(times) == 0 && err == nil {
			err = d.disk.scanRange(otherLower, otherUpper, isDescending, func(key, _ []byte) error {
				day, _ = parseMemberKey(key)
				hasDay = true
				return kv.ErrStop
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
			return d.disk.useIterator(func(iterator *pebble.Iterator) (err error) {
				for index := first; index < min(first+lookupsPerWorker, len(times)) && err == nil; index++ {
					lower, upper := makeSummaryKey(findFirstID(times[index])), makeSummaryKey(findFirstID(times[index]+1))
					err = kv.VisitRange(iterator, lower, upper, isDescending, func(key, value []byte) error {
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

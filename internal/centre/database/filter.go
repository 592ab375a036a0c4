package database

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// stateIndexVersion must rise when formatState changes for any stored summary. The index by state is then filled again.
const stateIndexVersion = 1

// statusProgression is the order in which the status of an unchanged summary moves with the clock.
var statusProgression = []decision.Status{decision.StatusPending, decision.StatusRecovering, decision.StatusUnknown}

// Filter selects decisions by the fields of their view. A zero field selects all.
type Filter struct {
	Status       decision.Status
	Group        protocol.Group
	Execution    decision.Execution
	Confirmation decision.Confirmation
}

// Matches reports whether view has every field of f.
func (f Filter) Matches(view *decision.View) bool {
	return (f.Status == "" || f.Status == view.Status) && (f.Group == "" || f.Group == view.Group) &&
		(f.Execution == "" || f.Execution == view.Execution) && (f.Confirmation == "" || f.Confirmation == view.Confirmation)
}

// mayMatch reports whether a summary with the given result of formatState matches f at any time.
func (f Filter) mayMatch(state string) bool {
	fields := append(strings.Split(state, ","), "", "", "")
	view := decision.View{
		Status: decision.Status(fields[0]), Group: protocol.Group(fields[1]), Execution: decision.Execution(fields[2]), Confirmation: decision.Confirmation(fields[3]),
	}
	if index := slices.Index(statusProgression, view.Status); index >= 0 && slices.Contains(statusProgression[index:], f.Status) {
		view.Status = f.Status
	}
	return f.Matches(&view)
}

// findEarliestTime returns the Unix millisecond before which no decision that matches f at now was created.
func (f Filter) findEarliestTime(now time.Time) int64 {
	if f.Status == decision.StatusPending || f.Execution == decision.ExecutionScheduled {
		return max(now.Add(-decision.MaxDeadline).UnixMilli(), 0)
	}
	return 0
}

// formatState returns the fields of a Filter, as they are before any of the decision's times has passed.
func formatState(summary *Summary) string {
	view := summary.BuildGroupView(time.Time{})
	return string(view.Status) + "," + string(view.Group) + "," + string(view.Execution) + "," + string(view.Confirmation)
}

func makeStateDayPrefix(day int64) []byte {
	return binary.BigEndian.AppendUint32([]byte{statePrefix}, uint32(day))
}

// stateTerminator keeps one state from being the prefix of another.
const stateTerminator = ";"

func makeStatePrefix(summary *Summary) string {
	return string(makeStateDayPrefix(getDay(summary.ID.CreatedAt()))) + formatState(summary) + stateTerminator
}

// resetStateIndex empties the index by state, and has IndexMigratedSummaries fill it.
func (d *disk) resetStateIndex() error {
	next := d.header
	next.stateIndexVersion, next.unindexedBefore = stateIndexVersion, highestID
	return d.writeBatchWithHeader(&next, func(batch *pebble.Batch) error {
		for _, prefix := range [][]byte{{statePrefix}, {pendingPrefix}} {
			_ = batch.DeleteRange(prefix, kv.FindUpperBound(prefix), nil)
		}
		return nil
	})
}

// endOfTime is the result of a search that finds nothing, in ascending order. In descending order that is -1.
const endOfTime = (math.MaxUint32 - 1) * dayMilliseconds

// filterCursor finds the Unix milliseconds in which decisions that may match a filter were created. It reads one snapshot.
// After an error of its iterator, it finds nothing.
type filterCursor struct {
	iterator     *pebble.Iterator
	filter       Filter
	isDescending bool
	earliest     int64
	// indexedFrom is the millisecond before which the index may lack summaries, so that all of them count as matches.
	indexedFrom int64
	// prefixes are the matching states that have entries on day.
	day      int64
	prefixes [][]byte
}

func newFilterCursor(iterator *pebble.Iterator, filter Filter, now time.Time, isDescending bool) (*filterCursor, error) {
	c := &filterCursor{iterator: iterator, filter: filter, isDescending: isDescending, earliest: filter.findEarliestTime(now), indexedFrom: endOfTime, day: -1}
	var stored header
	if key := c.seekKey([]byte{headerKey}, []byte{headerKey}, false); key != nil {
		if err := decodeValue(key, iterator.Value(), &stored); err != nil {
			return nil, err
		}
	}
	if stored.stateIndexVersion == stateIndexVersion && stored.unindexedBefore != highestID {
		if c.indexedFrom = 0; !stored.unindexedBefore.IsZero() {
			c.indexedFrom = stored.unindexedBefore.CreatedAt().UnixMilli() + 1
		}
	}
	return c, iterator.Error()
}

// seekKey returns the first key with prefix from bound on, or with isDescending the last one below bound, or nil.
func (c *filterCursor) seekKey(prefix, bound []byte, isDescending bool) []byte {
	// A seek clears the iterator's error.
	if c.iterator.Error() != nil {
		return nil
	}
	c.iterator.SetBounds(prefix, kv.FindUpperBound(prefix))
	if isDescending && c.iterator.SeekLT(bound) || !isDescending && c.iterator.SeekGE(bound) {
		return c.iterator.Key()
	}
	return nil
}

// seekTime returns the first millisecond from start on that has a key of prefix and an ID.
func (c *filterCursor) seekTime(prefix []byte, start int64) (millisecond int64, isFound bool) {
	if c.isDescending {
		start++
	}
	key := c.seekKey(prefix, makeKey(prefix, findFirstID(min(start, highestID.CreatedAt().UnixMilli()))), c.isDescending)
	if key == nil {
		return 0, false
	}
	return parseID(key).CreatedAt().UnixMilli(), true
}

// loadDay moves to the first day from day on that has entries.
func (c *filterCursor) loadDay(day int64) (isFound bool) {
	if c.isDescending {
		day++
	}
	key := c.seekKey([]byte{statePrefix}, makeStateDayPrefix(day), c.isDescending)
	if key == nil {
		return false
	}
	c.day, c.prefixes = int64(binary.BigEndian.Uint32(key[1:])), nil
	dayPrefix := makeStateDayPrefix(c.day)
	for bound := dayPrefix; ; {
		if key = c.seekKey([]byte{statePrefix}, bound, false); !strings.HasPrefix(string(key), string(dayPrefix)) {
			return true
		}
		prefix := slices.Clone(key[:len(key)-len(decision.ID{})])
		if bound = kv.FindUpperBound(prefix); c.filter.mayMatch(strings.TrimSuffix(string(prefix[len(dayPrefix):]), stateTerminator)) {
			c.prefixes = append(c.prefixes, prefix)
		}
	}
}

func (c *filterCursor) seekIndexed(start int64) (millisecond int64, isFound bool) {
	for day := start / dayMilliseconds; day >= c.earliest/dayMilliseconds && (day == c.day || c.loadDay(day)); day = c.day + getStep(c.isDescending) {
		for _, prefix := range c.prefixes {
			if candidate, hasEntry := c.seekTime(prefix, start); hasEntry && (!isFound || candidate < millisecond != c.isDescending) {
				millisecond, isFound = candidate, true
			}
		}
		if isFound {
			break
		}
	}
	return millisecond, isFound
}

// seekMatch returns the first millisecond from start on that may have a match, or else endOfTime or -1.
func (c *filterCursor) seekMatch(start int64) int64 {
	if c.isDescending {
		millisecond, isFound := c.seekIndexed(start)
		if (!isFound || millisecond < c.indexedFrom) && c.indexedFrom > 0 {
			millisecond, isFound = c.seekTime([]byte{summaryPrefix}, min(start, c.indexedFrom-1))
		}
		if !isFound || millisecond < c.earliest {
			return -1
		}
		return millisecond
	}
	if start = max(start, c.earliest); start < c.indexedFrom {
		if millisecond, isFound := c.seekTime([]byte{summaryPrefix}, start); isFound && millisecond < c.indexedFrom {
			return millisecond
		}
	}
	if millisecond, isFound := c.seekIndexed(max(start, c.indexedFrom)); isFound {
		return millisecond
	}
	return endOfTime
}

// listTimes returns up to limit milliseconds from start on that may have a match.
func (c *filterCursor) listTimes(start int64, limit int) (times []int64, err error) {
	for ; len(times) < limit && start >= 0; start += getStep(c.isDescending) {
		if start = c.seekMatch(start); start < 0 || start == endOfTime || c.iterator.Error() != nil {
			break
		}
		times = append(times, start)
	}
	return times, c.iterator.Error()
}

// selectTimes returns those of candidates that may have a match, and the first millisecond after them that may have one.
func (c *filterCursor) selectTimes(candidates []int64) (times []int64, next int64, err error) {
	step := getStep(c.isDescending)
	next = candidates[0] - step
	for _, candidate := range candidates {
		if int64(cmp.Compare(candidate, next)) == step {
			next = c.seekMatch(candidate)
		}
		if err = c.iterator.Error(); err != nil {
			return times, next, err
		}
		if next == candidate {
			times = append(times, candidate)
		}
	}
	if next == candidates[len(candidates)-1] {
		next += step
	}
	return times, next, nil
}

func getStep(isDescending bool) int64 {
	if isDescending {
		return -1
	}
	return 1
}

package database

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// Change is a summary before and after a transaction. Before has only its ID if the decision is new.
type Change struct{ Before, After *Summary }

func (c Change) isEmpty() bool {
	a, b := c.Before, c.After
	return a.Spec == b.Spec && slices.Equal(a.States, b.States) && a.Reason == b.Reason && a.GroupState == b.GroupState &&
		a.IsOverdue == b.IsOverdue && slices.Equal(a.Alarms, b.Alarms)
}

// Transaction collects changes that are saved together. Its first error fails the whole of it.
type Transaction struct {
	database *Database
	now      time.Time
	changes  []Change
	indexes  map[decision.ID]int
	stations map[fleet.StationID]Station
	err      error
}

// Update runs change, saves its result with one sync, and returns the summaries that differ from before.
func (d *Database) Update(now time.Time, change func(*Transaction)) ([]Change, error) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	t := &Transaction{database: d, now: decision.TruncateTime(now), indexes: map[decision.ID]int{}, stations: map[fleet.StationID]Station{}}
	if change(t); t.err != nil {
		return nil, t.err
	}
	alarmCounts := d.alarmCounts
	changes := slices.DeleteFunc(t.changes, Change.isEmpty)
	err := d.writeBatch(func(batch *pebble.Batch) error {
		for _, c := range changes {
			c.After.ChangedAt = t.now
			c.After.updateAlarms(t.now, c.Before)
			_ = batch.Set(makeSummaryKey(c.After.ID), encodeValue(c.After), nil)
			updateIndexes(batch, c, &alarmCounts)
		}
		for id, station := range t.stations {
			_ = batch.Set(makeStationKey(id), encodeValue(&station), nil)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.alarmCounts = alarmCounts
	maps.Copy(d.stations, t.stations)
	for _, c := range changes {
		d.setTimer(c.After)
	}
	return changes, nil
}

func updateIndexes(batch *pebble.Batch, c Change, alarmCounts *[AlarmTypeCount]int) {
	id := c.After.ID
	createdAt := id.CreatedAt().UnixMilli()
	for _, station := range c.After.Stations {
		if _, isIndexed := slices.BinarySearch(c.Before.Stations, station); !isIndexed {
			_ = batch.Set(makeMemberKey(createdAt/dayMilliseconds, station, createdAt%dayMilliseconds), nil, nil)
		}
	}
	if c.Before.Spec == nil && c.After.Spec != nil {
		addTagKeys(batch, c.After.Spec)
	}
	before, after := listIndexPrefixes(c.Before), listIndexPrefixes(c.After)
	for _, prefix := range slices.Concat(before, after) {
		countChange := 1
		switch {
		case !slices.Contains(before, prefix):
			_ = batch.Set(makeKey([]byte(prefix), id), nil, nil)
		case !slices.Contains(after, prefix):
			_, countChange = batch.Delete(makeKey([]byte(prefix), id), nil), -1
		default:
			continue
		}
		if prefix[0] == alarmPrefix {
			alarmCounts[prefix[1]] += countChange
		}
	}
}

// loadSummary returns the version of a summary that the transaction will save.
func (t *Transaction) loadSummary(id decision.ID) *Summary {
	if index, isLoaded := t.indexes[id]; isLoaded {
		return t.changes[index].After
	}
	before := &Summary{ID: id}
	if _, err := t.database.readValue(makeSummaryKey(id), before); err != nil {
		t.err, before = errors.Join(t.err, err), &Summary{ID: id}
	}
	after := *before
	after.Stations, after.States, after.Alarms = slices.Clone(before.Stations), slices.Clone(before.States), slices.Clone(before.Alarms)
	t.indexes[id], t.changes = len(t.changes), append(t.changes, Change{before, &after})
	return &after
}

// AddEntry merges what station reported. It ignores a decision that is past retention.
func (t *Transaction) AddEntry(station fleet.StationID, entry *feed.Entry) {
	if !entry.ID.CreatedAt().Before(t.database.header.prunedBefore) {
		t.loadSummary(entry.ID).mergeEntry(station, entry)
	}
}

// EditSummary applies edit to a decision that some station has reported.
func (t *Transaction) EditSummary(id decision.ID, edit func(summary *Summary, now time.Time) error) {
	switch summary := t.loadSummary(id); {
	case t.err != nil:
	case len(summary.Stations) == 0:
		t.err = decision.NewError(decision.CodeNotFound, "id", "no station has reported decision %s", id)
	default:
		t.err = edit(summary, t.now)
	}
}

// GetStation returns the zero value for a station that has never reported.
func (t *Transaction) GetStation(id fleet.StationID) Station {
	if station, isChanged := t.stations[id]; isChanged {
		return station
	}
	return t.database.stations[id]
}

// SetStation replaces a station's state.
func (t *Transaction) SetStation(id fleet.StationID, station Station) { t.stations[id] = station }

// Opening is the use of an idempotency key at this centre.
type Opening struct {
	// Digest identifies the request.
	Digest uint64
	// ID is zero until a member has confirmed the decision.
	ID     decision.ID
	UsedAt time.Time
}

func (o *Opening) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &o.Digest, math.MaxUint64)
	c.Fixed(o.ID[:])
	c.Time(&o.UsedAt)
}

// UpdateOpening replaces the opening of key, which is nil if there is none, by the result of change.
func (d *Database) UpdateOpening(key string, change func(stored *Opening) *Opening) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	stored := new(Opening)
	if isFound, err := d.readValue(makeOpeningKey(key), stored); err != nil {
		return err
	} else if !isFound {
		stored = nil
	}
	next := change(stored)
	return d.writeBatch(func(batch *pebble.Batch) error {
		switch next {
		case stored:
			return nil
		case nil:
			return batch.Delete(makeOpeningKey(key), nil)
		default:
			return batch.Set(makeOpeningKey(key), encodeValue(next), nil)
		}
	})
}

// DeleteBefore deletes the decisions that were created, the alarms that were raised and the idempotency keys that were used, on
// the days (UTC) before that of limit.
func (d *Database) DeleteBefore(limit time.Time) error {
	day := limit.UnixMilli() / dayMilliseconds
	first := findFirstID(day * dayMilliseconds)
	if day <= 0 || !first.CreatedAt().After(d.GetPrunedBefore()) {
		return nil
	}
	if err := d.writeBatch(func(batch *pebble.Batch) error { return d.deleteOpenings(batch, first.CreatedAt()) }); err != nil {
		return err
	}
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	next := header{version: formatVersion, prunedBefore: first.CreatedAt()}
	err := d.writeBatch(func(batch *pebble.Batch) error {
		prefixes := [][]byte{{summaryPrefix}, {specLackingPrefix}, {pendingPrefix}, {timerPrefix}, {undeliveredPrefix}}
		for alarm := range AlarmTypeCount {
			prefixes = append(prefixes, makeAlarmPrefix(alarm))
		}
		for _, prefix := range prefixes {
			_ = batch.DeleteRange(prefix, makeKey(prefix, first), nil)
		}
		_ = batch.DeleteRange([]byte{memberPrefix}, makeDayPrefix(day), nil)
		_ = batch.DeleteRange([]byte{tagPrefix}, makeTagDayPrefix(day), nil)
		_ = batch.DeleteRange([]byte{historyPrefix}, makeHistoryPrefix(first.CreatedAt(), 0), nil)
		return batch.Set([]byte{headerKey}, encodeValue(&next), nil)
	})
	if err != nil {
		return err
	}
	d.mutex.Lock()
	d.header = next
	d.mutex.Unlock()
	return errors.Join(d.countAlarms(), d.loadTimers())
}

func (d *Database) deleteOpenings(batch *pebble.Batch, before time.Time) error {
	return d.scanPrefix([]byte{openingPrefix}, func(key, value []byte) error {
		var opening Opening
		if err := decodeValue(key, value, &opening); err != nil || !opening.UsedAt.Before(before) {
			return err
		}
		return batch.Delete(key, nil)
	})
}

package database

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// Change is a summary before and after a transaction. Before has only its ID if the decision is new.
type Change struct {
	Before, After *Summary
	// stalePrefixes has the indexes of a damaged summary, which Before does not show.
	stalePrefixes []string
	// isOperation means that no station could repeat the change.
	isOperation bool
}

func (c Change) isEmpty() bool {
	a, b := c.Before, c.After
	return a.Spec == b.Spec && slices.Equal(a.States, b.States) && a.Reason == b.Reason && a.GroupState == b.GroupState &&
		a.IsOverdue == b.IsOverdue && slices.Equal(a.Alarms, b.Alarms)
}

// Transaction collects changes that are saved together. Its first error fails the whole of it.
type Transaction struct {
	database *Database
	now      time.Time
	header   header
	changes  []Change
	indexes  map[decision.ID]int
	stations map[fleet.StationID]Station
	// refills has the zero time for one that has ended.
	refills map[fleet.StationID]time.Time
	// openings has nil for a deleted one.
	openings map[string]*Opening
	// names is nil unless the transaction changes them.
	names nameTable
	err   error
}

// Update runs change, saves its result with one sync, or two if it holds an operation, and returns the summaries that differ from before.
func (d *Database) Update(now time.Time, change func(*Transaction)) ([]Change, error) {
	if err := d.disk.lockWrites(); err != nil {
		return nil, err
	}
	defer d.disk.unlockWrites()
	t := &Transaction{
		database: d, now: decision.TruncateTime(now), header: d.disk.header,
		indexes: map[decision.ID]int{}, stations: map[fleet.StationID]Station{}, refills: map[fleet.StationID]time.Time{},
		openings: map[string]*Opening{},
	}
	if change(t); t.err != nil {
		return nil, t.err
	}
	alarmCounts := d.cache.alarmCounts
	changes := slices.DeleteFunc(t.changes, Change.isEmpty)
	var operations []operation
	err := d.disk.writeBatchWithHeader(&t.header, func(batch *pebble.Batch) error {
		operations = t.saveOpenings(batch)
		for _, c := range changes {
			c.After.ChangedAt = t.now
			c.After.updateAlarms(t.now, c.Before)
			key, value := makeSummaryKey(c.After.ID), encodeValue(c.After)
			_ = batch.Set(key, value, nil)
			if d.updateIndexes(batch, c, &alarmCounts); c.isOperation {
				operations = append(operations, operation{key: string(key), value: string(value)})
			}
		}
		t.saveRefills(batch)
		for id, station := range t.stations {
			_ = batch.Set(makeStationKey(id), encodeValue(&station), nil)
			if station.Disk != d.cache.stations[id].Disk {
				_ = batch.Set(makeDiskKey(id), encodeValue(&storedDisk{station.Disk}), nil)
			}
			if t.names != nil {
				saveNameRows(batch, id, (*d.cache.names.Load())[id], t.names[id])
			}
		}
		return nil
	})
	if err == nil && len(operations) > 0 {
		err = d.disk.logOperations(operations)
	}
	if err != nil {
		return nil, err
	}
	if t.names != nil {
		d.cache.names.Store(new(t.names))
	}
	d.cache.mutex.Lock()
	defer d.cache.mutex.Unlock()
	d.cache.alarmCounts = alarmCounts
	maps.Copy(d.cache.stations, t.stations)
	t.applyRefills()
	for _, c := range changes {
		d.cache.setTimer(c.After)
		d.cache.setIncident(c.After)
	}
	return changes, nil
}

// addLookupKeys extends the indexes by member and by tag.
func addLookupKeys(batch *pebble.Batch, c Change) {
	createdAt := c.After.ID.CreatedAt().UnixMilli()
	for _, station := range c.After.Stations {
		if _, isIndexed := slices.BinarySearch(c.Before.Stations, station); !isIndexed {
			_ = batch.Set(makeMemberKey(createdAt/dayMilliseconds, station, createdAt%dayMilliseconds), nil, nil)
		}
	}
	if c.Before.Spec == nil && c.After.Spec != nil {
		addTagKeys(batch, c.After.Spec)
	}
}

func (d *Database) updateIndexes(batch *pebble.Batch, c Change, alarmCounts *alarm.Counts) {
	id := c.After.ID
	if addLookupKeys(batch, c); len(c.Before.Stations) == 0 {
		d.disk.markDay(batch, id.CreatedAt())
	}
	for _, occurrence := range c.After.Alarms[min(len(c.Before.Alarms), len(c.After.Alarms)):] {
		d.disk.markDay(batch, occurrence.RaisedAt)
	}
	before, after := append(listIndexPrefixes(c.Before), c.stalePrefixes...), listIndexPrefixes(c.After)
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
	change, err := t.database.startChange(id)
	t.indexes[id], t.changes, t.err = len(t.changes), append(t.changes, change), cmp.Or(t.err, err)
	return change.After
}

// startChange returns the stored summary and a copy of it. One that is undecodable, or in a damaged table, counts as
// absent: otherwise no report that shares a transaction with that ID could ever be stored.
func (d *Database) startChange(id decision.ID) (Change, error) {
	change := Change{Before: &Summary{ID: id}}
	_, err := d.disk.readValue(makeSummaryKey(id), change.Before)
	if err != nil {
		change.Before = &Summary{ID: id}
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, errUndecodable) {
		change.stalePrefixes, err = d.disk.listStaleIndexPrefixes(id), nil
	}
	after := *change.Before
	after.Stations, after.States, after.Alarms = slices.Clone(after.Stations), slices.Clone(after.States), slices.Clone(after.Alarms)
	change.After = &after
	return change, err
}

// AddEntry merges what station reported. It ignores the replay of a decision that retention has deleted.
func (t *Transaction) AddEntry(station fleet.StationID, entry *feed.Entry) {
	d, summary, createdAt := t.database, t.loadSummary(entry.ID), entry.ID.CreatedAt()
	isPruned := createdAt.Before(selectLatestTime(d.disk.header.prunedBefore, d.disk.header.format2PrunedBefore)) && d.IsExpired(t.now, createdAt)
	if !entry.IsReplay || !isPruned || len(summary.Stations) > 0 {
		if summary.Spec == nil && entry.Spec != nil && station == entry.ID.Initiator() && isTimeout(entry.Own.Reason) && !entry.IsReplay {
			summary.firstTimeouts.connected = t.findConnectedMembers(entry.Spec)
		}
		summary.mergeEntry(station, entry)
		summary.firstTimeouts.observeEntry(t.now, station, entry)
	}
	if entry.IsReplay && t.predatesDatabase(entry.ID) {
		t.StartRefill(station)
	}
}

// EditSummary applies edit to a decision that some station has reported.
func (t *Transaction) EditSummary(id decision.ID, edit func(summary *Summary, now time.Time) error) {
	switch summary := t.loadSummary(id); {
	case t.err != nil:
	case len(summary.Stations) == 0:
		t.err = decision.NewError(decision.CodeNotFound, "id", "no station has reported decision %s", id)
	default:
		t.err, t.changes[t.indexes[id]].isOperation = edit(summary, t.now), true
	}
}

// GetStation returns the zero value for a station that has never reported.
func (t *Transaction) GetStation(id fleet.StationID) Station {
	if station, isChanged := t.stations[id]; isChanged {
		return station
	}
	return t.database.cache.stations[id]
}

// SetStation replaces a station's state.
func (t *Transaction) SetStation(id fleet.StationID, station Station) {
	if previous := t.GetStation(id); !station.getConfirmedAt().Equal(previous.getConfirmedAt()) {
		station.contactStart = previous.findContactStart(station.getConfirmedAt())
	}
	t.stations[id] = station
}

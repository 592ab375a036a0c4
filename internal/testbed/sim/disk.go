package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

var errDiskFull = errors.New("no space left on the simulated disk")

// disk is a station's durable state, and its decision.Archive. It shares no memory with an engine.
type disk struct {
	records map[decision.ID]storedRecord
	// ids is in increasing order.
	ids                       []decision.ID
	idByKey                   map[string]decision.ID
	tagged                    map[decision.Tag][]decision.ID
	actions                   map[decision.ActionID][]byte
	isLost                    bool
	lostBefore                time.Time
	diskOrigin                decision.DiskOrigin
	wasDrained                bool
	crashFreeSince, drainedAt time.Time
	// snapshot is the last published revision that the station has accepted, or nil.
	snapshot *fleetsync.Snapshot
}

type storedRecord struct {
	store.EncodedRecord
	isFinished bool
}

func newDisk() *disk {
	return &disk{records: map[decision.ID]storedRecord{}, idByKey: map[string]decision.ID{}, tagged: map[decision.Tag][]decision.ID{}, actions: map[decision.ActionID][]byte{}, isLost: true}
}

// makeCopy returns a backup, which a station recognizes as a restored copy.
func (d *disk) makeCopy() *disk {
	backup := newDisk()
	backup.ids, backup.idByKey, backup.lostBefore = slices.Clone(d.ids), maps.Clone(d.idByKey), d.lostBefore
	backup.tagged, backup.actions, backup.snapshot = maps.Clone(d.tagged), maps.Clone(d.actions), d.snapshot
	for id, record := range d.records {
		backup.records[id] = storedRecord{slices.Clone(record.EncodedRecord), record.isFinished}
	}
	return backup
}

func (d *disk) findIndex(id decision.ID) int {
	index, _ := slices.BinarySearchFunc(d.ids, id, decision.CompareIDs)
	return index
}

// applyBatch fails if batch breaks the contract of decision.Batch.
func (d *disk) applyBatch(batch *decision.Batch) error {
	for index := range batch.Records {
		record := &batch.Records[index]
		id := record.Spec.ID
		stored, found := d.records[id]
		if !found {
			d.ids = slices.Insert(d.ids, d.findIndex(id), id)
			for _, tag := range store.ListIndexTags(record) {
				d.tagged[tag] = append(slices.Clip(d.tagged[tag]), id) // A backup shares the slice.
			}
		}
		stored.Encode(record)
		d.records[id] = storedRecord{stored.EncodedRecord, record.Finished}
		if record.IdempotencyKey != "" {
			d.idByKey[record.IdempotencyKey] = id
		}
	}
	for _, saved := range batch.Actions {
		d.actions[saved.ID] = slices.Clone(saved.State)
	}
	for _, binding := range batch.Keys {
		d.idByKey[binding.Key] = binding.ID
	}
	for _, update := range batch.Levels {
		stored, found := d.records[update.ID]
		if !found || stored.isFinished {
			return fmt.Errorf("batch raises decision %v to level %d, but the disk has no unfinished record of it", update.ID, update.Level)
		}
		stored.SetLevel(update.Level)
	}
	d.wasDrained = batch.DrainMark.Apply(d.wasDrained)
	if batch.DrainMark != decision.DrainUnchanged {
		d.crashFreeSince, d.drainedAt = batch.CrashFreeSince, batch.DrainedAt
	}
	if !batch.LostBefore.IsZero() {
		d.isLost, d.lostBefore, d.diskOrigin = false, batch.LostBefore, batch.DiskOrigin
	}
	return nil
}

func (d *disk) recoverState() (decision.Recovered, error) {
	recovered := decision.Recovered{DiskLost: d.isLost, LostBefore: d.lostBefore, DiskOrigin: d.diskOrigin, WasDrained: d.wasDrained, CrashFreeSince: d.crashFreeSince, DrainedAt: d.drainedAt}
	for _, id := range d.ids {
		if d.records[id].isFinished {
			continue
		}
		record, _, err := d.FindRecord(id)
		if err != nil {
			return recovered, err
		}
		recovered.Unfinished = append(recovered.Unfinished, record)
	}
	return recovered, nil
}

// FindRecord implements decision.Archive.
func (d *disk) FindRecord(id decision.ID) (decision.Record, bool, error) {
	stored, found := d.records[id]
	if !found {
		return decision.Record{}, false, nil
	}
	record, err := stored.Decode(id)
	return record, err == nil, err
}

// FindIdempotencyKey implements decision.Archive.
func (d *disk) FindIdempotencyKey(key string) (decision.ID, bool, error) {
	id, found := d.idByKey[key]
	return id, found, nil
}

// ListTagged implements decision.Archive.
func (d *disk) ListTagged(tag decision.Tag) ([]decision.ID, error) {
	return slices.SortedFunc(slices.Values(d.tagged[tag]), decision.CompareIDs), nil
}

// FindAction implements decision.Archive.
func (d *disk) FindAction(id decision.ActionID) (state []byte, records []decision.ID, err error) {
	records, err = d.ListTagged(decision.Tag(id))
	return d.actions[id], records, err
}

// ScanActions implements decision.Archive.
func (d *disk) ScanActions(visit func(state []byte) error) error {
	for _, state := range d.actions {
		if err := visit(state); err != nil {
			return err
		}
	}
	return nil
}

// ScanRecords implements decision.Archive.
func (d *disk) ScanRecords(from decision.ID, visit func(decision.Record) bool) error {
	for _, id := range d.ids[d.findIndex(from):] {
		if record, _, err := d.FindRecord(id); err != nil || !visit(record) {
			return err
		}
	}
	return nil
}

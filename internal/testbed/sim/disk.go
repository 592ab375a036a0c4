package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
)

var errDiskFull = errors.New("no space left on the simulated disk")

// disk is a station's durable state, and its decision.Archive. It shares no memory with an engine.
type disk struct {
	records map[decision.ID]*decision.Record
	// ids is in increasing order.
	ids        []decision.ID
	idByKey    map[string]decision.ID
	isLost     bool
	lostBefore time.Time
	wasDrained bool
}

func newDisk() *disk {
	return &disk{records: map[decision.ID]*decision.Record{}, idByKey: map[string]decision.ID{}, isLost: true}
}

func cloneRecord(record *decision.Record) decision.Record {
	clone := *record
	clone.Spec.Members, clone.Reports = slices.Clone(record.Spec.Members), slices.Clone(record.Reports)
	return clone
}

// makeCopy returns a backup, which a station recognizes as a restored copy.
func (d *disk) makeCopy() *disk {
	backup := newDisk()
	backup.ids, backup.idByKey, backup.lostBefore = slices.Clone(d.ids), maps.Clone(d.idByKey), d.lostBefore
	for id, record := range d.records {
		clone := cloneRecord(record)
		backup.records[id] = &clone
	}
	return backup
}

func (d *disk) findIndex(id decision.ID) int {
	index, _ := slices.BinarySearchFunc(d.ids, id, func(a, b decision.ID) int { return bytes.Compare(a[:], b[:]) })
	return index
}

// applyBatch fails if batch breaks the contract of decision.Batch.
func (d *disk) applyBatch(batch *decision.Batch) error {
	for index := range batch.Records {
		record := &batch.Records[index]
		id := record.Spec.ID
		stored := d.records[id]
		if stored == nil {
			stored = new(decision.Record)
			d.records[id], d.ids = stored, slices.Insert(d.ids, d.findIndex(id), id)
		}
		members, reports := append(stored.Spec.Members[:0], record.Spec.Members...), append(stored.Reports[:0], record.Reports...)
		*stored = *record
		stored.Spec.Members, stored.Reports = members, reports
		if record.IdempotencyKey != "" {
			d.idByKey[record.IdempotencyKey] = id
		}
	}
	for _, update := range batch.Levels {
		stored := d.records[update.ID]
		if stored == nil || stored.Finished {
			return fmt.Errorf("batch raises decision %v to level %d, but the disk has no unfinished record of it", update.ID, update.Level)
		}
		stored.Level = update.Level
	}
	d.wasDrained = batch.DrainMark.Apply(d.wasDrained)
	if !batch.LostBefore.IsZero() {
		d.isLost, d.lostBefore = false, batch.LostBefore
	}
	return nil
}

func (d *disk) recoverState() decision.Recovered {
	recovered := decision.Recovered{DiskLost: d.isLost, LostBefore: d.lostBefore, WasDrained: d.wasDrained}
	for _, id := range d.ids {
		if record := d.records[id]; !record.Finished {
			recovered.Unfinished = append(recovered.Unfinished, cloneRecord(record))
		}
	}
	return recovered
}

// FindRecord implements decision.Archive.
func (d *disk) FindRecord(id decision.ID) (decision.Record, bool, error) {
	if record := d.records[id]; record != nil {
		return cloneRecord(record), true, nil
	}
	return decision.Record{}, false, nil
}

// FindIdempotencyKey implements decision.Archive.
func (d *disk) FindIdempotencyKey(key string) (decision.ID, bool, error) {
	id, found := d.idByKey[key]
	return id, found, nil
}

// ListSameKey implements decision.Archive.
func (d *disk) ListSameKey(id decision.ID) (ids []decision.ID, err error) {
	for _, other := range d.ids {
		if other.GetKeyTag() == id.GetKeyTag() {
			ids = append(ids, other)
		}
	}
	return ids, nil
}

// ScanRecords implements decision.Archive.
func (d *disk) ScanRecords(from decision.ID, visit func(decision.Record) bool) error {
	for _, id := range d.ids[d.findIndex(from):] {
		if !visit(cloneRecord(d.records[id])) {
			break
		}
	}
	return nil
}

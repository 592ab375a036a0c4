package lifecycle

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// LoadRecord returns a stored record, which the caller must not modify, or nil.
func (r *Reader) LoadRecord(id decision.ID) (*decision.Record, error) {
	return loadResult(r, query{kind: queryRecord, id: id}, func(archive decision.Archive) (*decision.Record, error) {
		return fetchRecord(archive, id)
	})
}

func fetchRecord(archive decision.Archive, id decision.ID) (*decision.Record, error) {
	record, found, err := archive.FindRecord(id)
	if err != nil || !found {
		return nil, err
	}
	return &record, nil
}

// IDPage is the result of a scan. Next is where the following scan starts, or zero after the last page.
type IDPage struct {
	IDs  []decision.ID
	Next decision.ID
}

// IDScan selects IDs from the records at or above From.
type IDScan struct {
	From decision.ID
	// CreatedUntil, unless zero, ends the scan.
	CreatedUntil       time.Time
	MaxScanned, MaxIDs int
	IsSelected         func(*decision.Record) bool
}

func (s IDScan) fetchPage(archive decision.Archive) (page IDPage, err error) {
	scannedCount := 0
	err = archive.ScanRecords(s.From, func(record decision.Record) bool {
		id := record.Spec.ID
		if !s.CreatedUntil.IsZero() && id.CreatedAt().After(s.CreatedUntil) {
			return false
		}
		if scannedCount++; scannedCount > s.MaxScanned || len(page.IDs) == s.MaxIDs {
			page.Next = id
			return false
		}
		if s.IsSelected == nil || s.IsSelected(&record) {
			page.IDs = append(page.IDs, id)
		}
		return true
	})
	return page, err
}

// ScanIDs returns the first page of scan. name tells it from other scans with the same From.
func (r *Reader) ScanIDs(name string, scan IDScan) (IDPage, error) {
	return loadResult(r, query{kind: queryScan, id: scan.From, text: name}, scan.fetchPage)
}

// LoadRecords returns the first limit stored records with IDs at or above from. They may predate the latest writes, and
// the caller must not modify them.
func (r *Reader) LoadRecords(from decision.ID, limit int) ([]decision.Record, error) {
	return loadResult(r, query{kind: queryRecordPage, id: from, text: strconv.Itoa(limit)}, func(archive decision.Archive) (records []decision.Record, err error) {
		err = archive.ScanRecords(from, func(record decision.Record) bool {
			records = append(records, record)
			return len(records) < limit
		})
		return records, err
	})
}

// StoredAction is what the disk holds of one action.
type StoredAction struct {
	State action.State
	// Records may include writes whose sync has not completed.
	Records []*decision.Record
}

// LoadAction reads an action once for each value of loadID. loadExtra, unless nil, runs with the read and adds to the state.
func (r *Reader) LoadAction(id decision.ActionID, loadID uint64, loadExtra func(decision.ActionID) (action.State, error)) (StoredAction, error) {
	return loadResult(r, query{kind: queryAction, serial: loadID}, func(archive decision.Archive) (stored StoredAction, err error) {
		encoded, ids, err := archive.FindAction(id)
		if err == nil {
			stored.State, err = action.DecodeState(encoded)
		}
		if err == nil {
			stored.Records, err = fetchRecords(archive, ids)
		}
		if loadExtra != nil {
			extra, extraErr := loadExtra(id)
			stored.State.Merge(extra)
			err = errors.Join(err, extraErr)
		}
		return stored, err
	})
}

// LoadCancelledActions returns the stored states that have a cancellation from since on, in order of encoding. It reads every action.
func (r *Reader) LoadCancelledActions(since time.Time) ([]action.State, error) {
	return loadResult(r, query{kind: queryScan, id: decision.GetLowestID(since), text: "cancelled actions"}, func(archive decision.Archive) (states []action.State, err error) {
		err = archive.ScanActions(func(encoded []byte) error {
			state, err := action.DecodeState(encoded)
			if slices.ContainsFunc(state.Cancellations, func(held decision.ActionCancellation) bool { return !held.At.Before(since) }) {
				states = append(states, state)
			}
			return err
		})
		slices.SortFunc(states, func(a, b action.State) int { return slices.Compare(a.Encode(), b.Encode()) })
		return states, err
	})
}

func fetchRecords(archive decision.Archive, ids []decision.ID) (records []*decision.Record, err error) {
	for index := 0; index < len(ids) && err == nil; index++ {
		var record *decision.Record
		if record, err = fetchRecord(archive, ids[index]); record != nil {
			records = append(records, record)
		}
	}
	return records, err
}

// LoadSpec runs findSpec like a read of the archive.
func (r *Reader) LoadSpec(id decision.ID, findSpec func(decision.ID) (*decision.Spec, error)) (*decision.Spec, error) {
	return loadResult(r, query{kind: queryAction, id: id}, func(decision.Archive) (*decision.Spec, error) { return findSpec(id) })
}

// StoredKey is what the disk holds of one idempotency key.
type StoredKey struct {
	// BoundID is the result of Archive.FindIdempotencyKey, or zero. Its record is in Records, unless the station lacks it.
	BoundID decision.ID
	Records []*decision.Record
}

// LoadKey reads the decision of key, which may be empty, and the records under tags, once for each value of loadID.
func (r *Reader) LoadKey(key string, tags []decision.Tag, loadID uint64) (StoredKey, error) {
	return loadResult(r, query{kind: queryKey, serial: loadID}, func(archive decision.Archive) (StoredKey, error) { return fetchKey(archive, key, tags) })
}

func fetchKey(archive decision.Archive, key string, tags []decision.Tag) (stored StoredKey, err error) {
	var ids []decision.ID
	if key != "" {
		stored.BoundID, _, err = archive.FindIdempotencyKey(key)
	}
	if !stored.BoundID.IsZero() {
		ids = append(ids, stored.BoundID)
	}
	for _, tag := range tags {
		tagged, listErr := archive.ListTagged(tag)
		ids, err = append(ids, tagged...), errors.Join(err, listErr)
	}
	if slices.SortFunc(ids, decision.CompareIDs); err == nil {
		stored.Records, err = fetchRecords(archive, slices.Compact(ids))
	}
	return stored, err
}

// ListTagged returns the stored records under tags, which the caller must not modify. The result can be ResultLifetime old.
func (r *Reader) ListTagged(tags []decision.Tag) ([]*decision.Record, error) {
	stored, err := loadResult(r, query{kind: queryKey, text: fmt.Sprint(tags)}, func(archive decision.Archive) (StoredKey, error) { return fetchKey(archive, "", tags) })
	return stored.Records, err
}

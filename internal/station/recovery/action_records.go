package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// This file has what the engine needs of the records for the rules of actions.

// StoredAction is what the disk holds of one action.
type StoredAction struct {
	State action.State
	// Records may include writes whose sync has not completed.
	Records []*decision.Record
}

// LoadAction reads an action once for each value of loadID. loadExtra, unless nil, runs with the read and adds to the state.
func (r *Reconciler) LoadAction(id decision.ActionID, loadID uint64, loadExtra func(decision.ActionID) (action.State, error)) (StoredAction, error) {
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
func (r *Reconciler) LoadSpec(id decision.ID, findSpec func(decision.ID) (*decision.Spec, error)) (*decision.Spec, error) {
	return loadResult(r, query{kind: queryAction, id: id}, func(decision.Archive) (*decision.Spec, error) { return findSpec(id) })
}

// StoredKey is what the disk holds of one idempotency key.
type StoredKey struct {
	// BoundID is the result of Archive.FindIdempotencyKey, or zero. Its record is in Records, unless the station lacks it.
	BoundID decision.ID
	Records []*decision.Record
}

// LoadKey reads the decision of key, which may be empty, and the records under tags, once for each value of loadID.
func (r *Reconciler) LoadKey(key string, tags []decision.Tag, loadID uint64) (StoredKey, error) {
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

// ListTagged returns the stored records under tags, which the caller must not modify. The result can be resultLifetime old.
func (r *Reconciler) ListTagged(tags []decision.Tag) ([]*decision.Record, error) {
	stored, err := loadResult(r, query{kind: queryKey, text: fmt.Sprint(tags)}, func(archive decision.Archive) (StoredKey, error) { return fetchKey(archive, "", tags) })
	return stored.Records, err
}

// FindRecord returns the latest state of a decision that is not live, or nil. Unlike Get it starts no work.
func (r *Reconciler) FindRecord(now clock.Now, id decision.ID) (record *decision.Record, isSaved bool, err error) {
	e, err := r.findEntry(now, id)
	if e == nil {
		return nil, false, err
	}
	return new(e.latest), e.saved != nil && !e.isDirty && !e.isWriting, nil
}

// AmendNoGo applies amend to a decision that is not live, once the whole group has NO-GO. amend reports whether it changed
// the record. isDone means that the result is on disk, or that some member has GO.
func (r *Reconciler) AmendNoGo(now clock.Now, id decision.ID, amend func(*decision.Record) bool) (isDone bool, err error) {
	e, err := r.findEntry(now, id)
	switch {
	case e == nil:
		return false, err
	case e.saved == nil || e.latest.Group != protocol.GroupAllNoGo:
		return e.saved != nil && isGroupKnown(e.latest.Group), nil
	case !amend(&e.latest):
		return !e.isDirty && !e.isWriting, nil
	case r.retainEntry(now, e):
		// The whole group has NO-GO, so a write before dueAt reveals no threshold.
		e.isDirty = true
		r.queueWrite(e)
	}
	return false, nil
}

// AddVetoedRecord saves the NO of a station that has no record of the decision, and will not join it.
func (r *Reconciler) AddVetoedRecord(now clock.Now, record decision.Record) error {
	record.Vote, record.HeldUpBy = protocol.VoteNo, getMember(&record.Spec, r.config.Self)
	record.Outcome, record.Group, record.Finished = protocol.OutcomeNoGo, protocol.GroupAllNoGo, true
	e := r.newEntry(now, record)
	if e.saved, e.published, e.isDirty = nil, nil, true; !r.retainEntry(now, e) {
		return newBusyError("reconciled or inspected", maxEntries)
	}
	r.queueWrite(e)
	return nil
}

// FetchRecord asks source, which holds a decision that includes this station, for the record that this station lacks.
func (r *Reconciler) FetchRecord(now clock.Now, id decision.ID, source fleet.StationID) {
	if !r.isExpired(now, id) {
		r.addLookupSource(now, id, source)
	}
}

// RecoverRecord is FetchRecord for a decision whose spec source has just sent.
func (r *Reconciler) RecoverRecord(now clock.Now, spec *decision.Spec, source fleet.StationID) {
	id := spec.ID
	if held, err := r.findEntry(now, id); held != nil || err != nil || r.host.IsLive(id) || r.isExpired(now, id) {
		return
	}
	// The initiator saves a decision before it proposes it, so the disk has lost that write.
	if id.Initiator() == r.config.Self && r.predatesStart(id) && !r.predatesLoss(id) {
		r.declareDiskLost(now)
	}
	if r.predatesStart(id) {
		r.addFetchedSpec(now, source, &memberState{spec: spec})
	} else {
		// Only the member's state distinguishes a missed proposal from a lost record that a slow clock dates after the start.
		r.addLookupSource(now, id, source)
	}
	r.addListSource(now, source, !r.predatesLoss(id))
}

// MarkRepeatedSwitch raises the alarm of a conflicting result for a decision with GO that is not live, because another
// attempt of its action has switched too.
func (r *Reconciler) MarkRepeatedSwitch(now clock.Now, id decision.ID) error {
	e, err := r.findEntry(now, id)
	switch {
	case e == nil:
		return err
	case e.latest.Outcome != protocol.OutcomeGo || e.latest.HasConflictingResult || e.latest.Result == decision.ResultFailed || e.latest.Resolution != nil:
	case !r.retainEvidence(now, e):
		return newBusyError("reconciled or inspected", maxEvidenceEntries)
	default:
		e.setConflictingResult(now)
	}
	return nil
}

// GetDiskLoss describes what the disk may lack.
func (r *Reconciler) GetDiskLoss(now clock.Now) (loss decision.DiskLoss) {
	if now.Wall.Sub(r.lostBefore) <= r.config.Retention {
		loss = decision.DiskLoss{Until: r.lostBefore, IsReplacement: r.hasEarlierDisk}
	}
	if r.hasDroppedRecords(now) {
		loss = decision.DiskLoss{Until: slices.MaxFunc([]time.Time{loss.Until, r.reads.droppedUntil}, time.Time.Compare), IsReplacement: true}
	}
	return loss
}

// MayHaveErasedRecord reports whether the absence of a record of id fails to prove that the station never voted in it.
func (r *Reconciler) MayHaveErasedRecord(now clock.Now, id decision.ID) bool {
	return r.predatesLoss(id) || r.isLossTimeProvisional() || r.isExpired(now, id) || !id.CreatedAt().After(r.reads.droppedUntil)
}

// maxEvidenceEntries leaves room in a full table for what must stop a retry.
const maxEvidenceEntries = maxEntries + 256

// retainEvidence is retainEntry with the limit maxEvidenceEntries.
func (r *Reconciler) retainEvidence(now clock.Now, e *entry) bool {
	if r.retainEntry(now, e) {
		return true
	}
	hasRoom := len(r.entries) < maxEvidenceEntries
	if hasRoom {
		r.addEntry(now, e)
	}
	return hasRoom
}

// setConflictingResult also reopens the record, so that the other members are told.
func (e *entry) setConflictingResult(now clock.Now) {
	e.latest.HasConflictingResult, e.isDirty = true, true
	e.reopenRecord(now)
}

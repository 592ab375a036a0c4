package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// upgrader gives the records of formats before 5 their actions. Decoding alone completes a first attempt that was never
// cancelled or retried elsewhere, so that is not rewritten.
type upgrader struct {
	store   *Store
	archive *archive
	// specs has an upgraded attempt of the action of each retry that has been seen or named.
	specs map[decision.ID]*decision.Spec
	// states has the cancellations and the attempts without a record.
	states map[decision.ActionID]action.State
}

func (s *Store) newUpgrader(a *archive) *upgrader {
	return &upgrader{store: s, archive: a, specs: map[decision.ID]*decision.Spec{}, states: map[decision.ActionID]action.State{}}
}

// upgradeRecord completes the lineage of record, and adds earlier to states. isChanged means that both must be stored.
func (u *upgrader) upgradeRecord(record *decision.Record, earlier *earlierFields) (isChanged bool, err error) {
	spec := &record.Spec
	if err := u.upgradeSpec(spec); err != nil {
		return false, err
	}
	for _, retry := range earlier.retries {
		if u.specs[retry.ID] == nil {
			u.specs[retry.ID] = new(*spec)
		}
	}
	state, hasState := earlier.buildActionState(record)
	if hasState {
		state.Merge(u.states[spec.GetActionID()])
		u.states[spec.GetActionID()] = state
	}
	return hasState || !spec.RetryOf.IsZero(), nil
}

// upgradeSpec follows retry_of, since a retry may have another action text than the first attempt.
func (u *upgrader) upgradeSpec(spec *decision.Spec) error {
	if spec.RetryOf.IsZero() {
		return nil
	}
	u.specs[spec.ID] = new(*spec) // This ends a cycle.
	previous := u.specs[spec.RetryOf]
	if previous == nil {
		record, earlier, err := u.findRecord(spec.RetryOf)
		if err == nil && earlier != nil {
			err = u.upgradeSpec(&record.Spec)
		}
		if err != nil || record == nil {
			return err
		}
		previous = &record.Spec
	}
	spec.UpgradeLineage(spec.Lineage.PublishedID, previous)
	u.specs[spec.ID] = new(*spec)
	return nil
}

// findRecord returns nil for a record that is absent or lost.
func (u *upgrader) findRecord(id decision.ID) (*decision.Record, *earlierFields, error) {
	u.store.mutex.Lock()
	value := archiveValue{id: id}
	recent, isFound := u.store.working.entries[id]
	if isFound {
		value.encoded = append(value.encoded, recent.encoded...)
	}
	u.store.mutex.Unlock()
	var err error
	if !isFound {
		value, isFound, err = u.archive.findValue(id)
	}
	if errors.Is(err, ErrRecordsLost) {
		return nil, nil, nil
	} else if !isFound {
		return nil, nil, err
	}
	record, earlier, err := value.decodeAnyFormat()
	return &record, earlier, err
}

// upgradeArchived returns the record of value. If an upgrade changes it, the new version and the state of its action enter batch together.
func (u *upgrader) upgradeArchived(batch *pebble.Batch, value *archiveValue) (decision.Record, error) {
	record, earlier, err := value.decodeAnyFormat()
	if err != nil || earlier == nil {
		return record, err
	}
	if isChanged, err := u.upgradeRecord(&record, earlier); !isChanged {
		return record, err
	}
	upgraded, id := entry{encoded: appendRecord(nil, &record), namesVersion: value.namesVersion}, record.Spec.GetActionID()
	_ = batch.Set(makeRecordKey(value.id), encodeArchiveValue(&upgraded, value.archivedAt), nil)
	if state, hasState := u.states[id]; hasState {
		err = u.archive.addSideValue(batch, newActionValue(action.NewSavedAction(id, state)), value.archivedAt)
	}
	return record, err
}

// upgradeWorkingSet converts the records that the log holds in an earlier format. The next write saves the result.
func (s *Store) upgradeWorkingSet() error {
	var upgraded change
	var states map[decision.ActionID]action.State
	if err := s.runWithRepair(s.archive.Get(), func(a *archive) error {
		upgrader := s.newUpgrader(a)
		upgraded, states = change{}, upgrader.states
		for _, stored := range s.working.selectEntries(func(e *entry) bool { return e.isEarlierFormat }) {
			record, earlier, err := decodeAnyFormat(stored.id, stored.encoded)
			if err == nil {
				_, err = upgrader.upgradeRecord(&record, earlier)
			}
			if err != nil {
				return err
			}
			converted := describeRecord(&record)
			converted.encoded, converted.namesVersion = appendRecord(nil, &record), stored.namesVersion
			upgraded.entries = append(upgraded.entries, converted)
		}
		return nil
	}); err != nil || len(upgraded.entries) == 0 {
		return err
	}
	for id, state := range states {
		upgraded.sideValues = append(upgraded.sideValues, newActionValue(action.NewSavedAction(id, state)))
	}
	s.working.applyChange(&upgraded)
	s.log.requireCheckpoint()
	return nil
}

// readEarlierState returns what the records with ids add to their actions, in an archive that rebuildIndex has not converted.
func (a *archive) readEarlierState(ids []decision.ID) (merged action.State, err error) {
	for _, id := range ids {
		value, isFound, err := a.findValue(id)
		if !isFound {
			if err != nil && !errors.Is(err, ErrRecordsLost) {
				return action.State{}, err
			}
			continue
		}
		record, earlier, err := value.decodeAnyFormat()
		if err != nil {
			return action.State{}, err
		} else if earlier == nil {
			continue
		}
		if state, hasState := earlier.buildActionState(&record); hasState {
			merged.Merge(state)
		}
	}
	return merged, nil
}

// listEarlierStates returns the side values that keep what entries would overwrite in such an archive.
func (a *archive) listEarlierStates(entries []*entry) (values []*sideValue, err error) {
	if isComplete, _ := a.hasCompleteIndex(); isComplete {
		return nil, nil
	}
	states := map[decision.ActionID]action.State{}
	for _, replacement := range entries {
		state, err := a.readEarlierState([]decision.ID{replacement.id})
		if err != nil && !pebble.IsCorruptionError(err) {
			return nil, err
		}
		if id := decision.ActionID(replacement.tags[0]); len(state.Attempts) > 0 {
			state.Merge(states[id])
			states[id] = state
			values = append(values, newActionValue(action.NewSavedAction(id, state)))
		}
	}
	return values, nil
}

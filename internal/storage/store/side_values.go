package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

const (
	// maxSideKeyBytes is the limit that the salvage of a damaged table sets for every key.
	maxSideKeyBytes = 255
	// maxSideValueBytes is above an action with the most attempts, each with another group of the largest size.
	maxSideValueBytes = 2 << 20
)

var sidePrefixes = []byte{actionPrefix, bindingPrefix}

// sideValue is an immutable value that is stored beside the records, and that they do not imply. Like a finished record it
// goes through the log to the archive.
type sideValue struct {
	// key is that of the archive.
	key         string
	expiresWith decision.ID
	payload     []byte
}

func makeActionKey(id decision.ActionID) string {
	return string(append([]byte{actionPrefix}, id[:]...))
}

func makeBindingKey(key string) string { return string(bindingPrefix) + key }

func newActionValue(saved decision.SavedAction) *sideValue {
	return &sideValue{key: makeActionKey(saved.ID), expiresWith: saved.ExpiresWith, payload: bytes.Clone(saved.State)}
}

// newSideValues refuses a value that could not be read back.
func newSideValues(batch *decision.Batch) (values []*sideValue, err error) {
	for _, saved := range batch.Actions {
		if _, err := action.DecodeState(saved.State); err != nil {
			return nil, fmt.Errorf("action %s: %w", saved.ID, err)
		}
		values = append(values, newActionValue(saved))
	}
	for _, binding := range batch.Keys {
		values = append(values, &sideValue{key: makeBindingKey(binding.Key), expiresWith: binding.ID})
	}
	for _, value := range values {
		if len(value.key) > maxSideKeyBytes || len(value.payload) > maxSideValueBytes {
			return nil, fmt.Errorf("a key of %d bytes with a value of %d exceeds the limits of %d and %d", len(value.key), len(value.payload), maxSideKeyBytes, maxSideValueBytes)
		}
	}
	return values, nil
}

func (v *sideValue) appendValue(out []byte) []byte {
	return codec.AppendBytes(append(out, v.expiresWith[:]...), v.payload)
}

func readSideValue(reader *codec.Reader, key []byte) *sideValue {
	return &sideValue{key: string(key), expiresWith: readID(reader), payload: bytes.Clone(reader.ReadBytes(maxSideValueBytes))}
}

func parseArchivedSideValue(key, input []byte) (value *sideValue, archivedAt time.Duration, err error) {
	reader := codec.NewReader(input)
	archivedAt = readUptime(&reader)
	if value = readSideValue(&reader, key); reader.Err() != nil {
		return nil, 0, fmt.Errorf("%w: archive key %q: %w", ErrCorrupt, key, reader.Err())
	}
	return value, archivedAt, nil
}

// findSideValue returns an empty value if key is absent.
func (a *archive) findSideValue(key string) (*sideValue, error) {
	input, err := a.getValue([]byte(key))
	if input == nil || err != nil {
		return &sideValue{}, err
	}
	value, _, err := parseArchivedSideValue([]byte(key), input)
	return value, err
}

func mergeEncodedState(state *action.State, encoded []byte) error {
	decoded, err := action.DecodeState(encoded)
	state.Merge(decoded)
	return err
}

// addSideValue merges an action's state with the archived one, because an upgrade finds parts of it in the log and in the archive.
func (a *archive) addSideValue(batch *pebble.Batch, value *sideValue, archivedAt time.Duration) error {
	if value.key[0] == actionPrefix {
		archived, err := a.findSideValue(value.key)
		if err != nil {
			return err
		}
		var state action.State
		if err := errors.Join(mergeEncodedState(&state, archived.payload), mergeEncodedState(&state, value.payload)); err != nil {
			return err
		}
		value = &sideValue{value.key, slices.MaxFunc([]decision.ID{archived.expiresWith, value.expiresWith}, decision.CompareIDs), state.EncodeForStorage()}
	}
	return batch.Set([]byte(value.key), value.appendValue(appendUptime(nil, archivedAt)), nil)
}

// findSideValues returns the versions of key in the working set and in the archive. It ignores a failed write: if the next
// start finds that, the state has only grown later.
func (s *Store) findSideValues(key string) (recent, archived *sideValue, err error) {
	s.mutex.Lock()
	recent = cmp.Or(s.working.sideValues[key], &sideValue{})
	s.mutex.Unlock()
	err = s.readArchive(func(a *archive) (err error) {
		archived, err = a.findSideValue(key)
		return err
	})
	return recent, archived, err
}

// FindAction returns the saved state of an action, or nil, and the IDs of its records in increasing order.
func (s *Store) FindAction(id decision.ActionID) (encoded []byte, records []decision.ID, err error) {
	var state action.State
	if records, err = s.mergeAction(&state, id); err == nil && len(records) > 0 {
		records, err = s.mergeFormat1Action(&state, id, records)
	}
	if err != nil || (action.State{}).Covers(state) {
		return nil, records, err
	}
	return state.Encode(), records, nil
}

// ScanActions implements decision.ActionArchive. It takes the working set first, since a value leaves that only for the archive.
func (s *Store) ScanActions(visit func(state []byte) error) error {
	s.mutex.Lock()
	recent := slices.Collect(maps.Values(s.working.sideValues))
	s.mutex.Unlock()
	for _, value := range recent {
		if value.key[0] != actionPrefix {
			continue
		}
		if err := visit(value.payload); err != nil {
			return err
		}
	}
	return s.readArchive(func(a *archive) error {
		return a.db.ScanPrefix([]byte{actionPrefix}, func(key, input []byte) error {
			value, _, err := parseArchivedSideValue(key, input)
			if err != nil {
				return err
			}
			return visit(value.payload)
		})
	})
}

func (s *Store) mergeAction(state *action.State, id decision.ActionID) (records []decision.ID, err error) {
	recent, archived, err := s.findSideValues(makeActionKey(id))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(mergeEncodedState(state, recent.payload), mergeEncodedState(state, archived.payload)); err != nil {
		return nil, err
	}
	if records, err = s.ListTagged(decision.Tag(id)); err != nil || len(records) == 0 {
		return nil, err
	}
	return records, s.readArchive(func(a *archive) error {
		if isComplete, err := a.hasCompleteIndex(); isComplete || err != nil {
			return err
		}
		earlier, err := a.readEarlierState(records)
		state.Merge(earlier)
		return err
	})
}

// mergeFormat1Action adds the action's other ID, if its first record has one. See findFormat1KeyActionID.
func (s *Store) mergeFormat1Action(state *action.State, id decision.ActionID, records []decision.ID) ([]decision.ID, error) {
	first, _, err := s.FindRecord(records[0])
	otherID, isFound := findFormat1KeyActionID(&first)
	if !isFound {
		return records, err
	} else if otherID == id {
		otherID = first.Spec.GetActionID()
	}
	others, err := s.mergeAction(state, otherID)
	return slices.Compact(slices.SortedFunc(slices.Values(append(records, others...)), decision.CompareIDs)), err
}

// pruneSideValues deletes the values that were archived before the uptime archivedBefore and expire with an ID below before.
// An action stays for as long as it has a record, which an open alarm can keep past retention.
func (s *Store) pruneSideValues(ctx context.Context, before decision.ID, archivedBefore time.Duration) error {
	db := s.archive.Get().db
	return db.WriteInParts(func(batch *pebble.Batch, savePart func() error) (err error) {
		for _, prefix := range sidePrefixes {
			err = errors.Join(err, db.ScanPrefix([]byte{prefix}, func(key, input []byte) error {
				value, archivedAt, err := parseArchivedSideValue(key, input)
				if err != nil || archivedAt >= archivedBefore || decision.CompareIDs(value.expiresWith, before) >= 0 {
					return cmp.Or(err, ctx.Err())
				}
				if prefix == actionPrefix {
					if records, err := s.ListTagged(decision.Tag(key[1:])); err != nil || len(records) > 0 {
						return err
					}
				}
				_ = batch.Delete(key, nil)
				return savePart()
			}))
		}
		return err
	})
}

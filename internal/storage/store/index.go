package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// ListIndexTags returns the tags under which a station finds record. The first is its action ID, and a first attempt without
// a key has no other.
func ListIndexTags(record *decision.Record) []decision.Tag {
	spec := &record.Spec
	tags := []decision.Tag{decision.Tag(spec.GetActionID())}
	if spec.ID.HasKey() {
		tags = append(tags, spec.GetOwnTag())
		if spec.KeyScope == decision.KeyScopeBoth {
			tags = append(tags, (&decision.Spec{ID: spec.ID, KeyScope: decision.KeyScopeCentres}).GetOwnTag())
		}
		// A first request with the key and the text of a retry must meet that retry.
		if !spec.RetryOf.IsZero() {
			tags = append(tags, decision.Tag(decision.NewActionID(spec.GetOwnTag(), spec.Action, spec.Test)))
		}
	}
	if keyActionID, isFound := findFormat1KeyActionID(record); isFound {
		tags = append(tags, decision.Tag(keyActionID))
	} else if record.IdempotencyKey == "" && record.Outcome == protocol.OutcomeGo && !spec.Test && !spec.GathersResults() {
		tags = append(tags, spec.GetFormat1Tag())
	}
	return tags
}

// findFormat1KeyActionID returns the ID that a repeat of a decision of format 1 gets. An ID of that format has no digest
// of the key, so only the initiator knows that the two are one action.
func findFormat1KeyActionID(record *decision.Record) (id decision.ActionID, isFound bool) {
	if record.IdempotencyKey == "" || record.Spec.ID.HasDigestOf(record.IdempotencyKey) {
		return id, false
	}
	return decision.NewKeyActionID(record.IdempotencyKey, record.Spec.Action, record.Spec.Test), true
}

func indexEntry(batch *pebble.Batch, e *entry) {
	if e.idempotencyKey != "" {
		_ = batch.Set(makeIdempotencyKey(e.idempotencyKey), e.id[:], nil)
	}
	for _, tag := range e.tags {
		_ = batch.Set(makeTagKey(tag, e.id), nil, nil)
	}
}

func (a *archive) hasCompleteIndex() (bool, error) {
	if a.isIndexed {
		return true, nil
	}
	value, err := a.getValue([]byte(indexCompleteKey))
	return value != nil, err
}

func (s *Store) completeIndex(a *archive) error {
	if isComplete, err := a.hasCompleteIndex(); isComplete || err != nil {
		return err
	}
	return s.rebuildIndex(a)
}

// rebuildIndex replaces the index of keys and tags by that of the records, so no entry names a record that is gone. It also
// moves what records of earlier formats say of their actions into the current form. An interrupted call can be repeated.
// Of two records with one idempotency key, the later one gets it.
func (s *Store) rebuildIndex(a *archive) error {
	return a.db.WriteInParts(func(batch *pebble.Batch, savePart func() error) (err error) {
		for _, prefix := range []byte{idempotencyPrefix, tagPrefix} {
			// A repair reads no range deletions.
			err = errors.Join(err, a.db.ScanPrefix([]byte{prefix}, func(key, _ []byte) error {
				_ = batch.Delete(key, nil)
				return savePart()
			}))
		}
		upgrader, isEmpty := s.newUpgrader(a), true
		err = errors.Join(err, a.scanValues(Span{}, func(value *archiveValue) error {
			isEmpty = false
			record, err := upgrader.upgradeArchived(batch, value)
			if err != nil {
				return err
			}
			indexEntry(batch, describeRecord(&record))
			return savePart()
		}))
		// The first records of an empty archive bring the key.
		if !isEmpty || !batch.Empty() {
			_ = batch.Set([]byte(indexCompleteKey), []byte{1}, nil)
		}
		return err
	})
}

func (a *archive) listTagged(tag decision.Tag) (ids []decision.ID, err error) {
	isComplete, err := a.hasCompleteIndex()
	if err != nil {
		return nil, err
	} else if !isComplete {
		return a.scanTagged(tag)
	}
	prefix := makeTagPrefix(tag)
	err = a.db.ScanPrefix(prefix, func(key, _ []byte) error {
		id, err := decodeID(key[len(prefix):])
		ids = append(ids, id)
		return err
	})
	return ids, err
}

// scanTagged reads every record, in place of an index that cannot be completed now.
func (a *archive) scanTagged(tag decision.Tag) (ids []decision.ID, err error) {
	err = a.scanValues(Span{}, func(value *archiveValue) error {
		record, err := value.decodeRecord()
		if err == nil && slices.Contains(ListIndexTags(&record), tag) {
			ids = append(ids, value.id)
		}
		return err
	})
	return ids, err
}

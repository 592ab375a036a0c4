package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// indexBatchKeys bounds the memory of indexFormat2Tags.
const indexBatchKeys = 100_000

// inferFormat2KeyScope relies on the centres of that version always asking the member with the lowest ID to open.
func inferFormat2KeyScope(spec *decision.Spec) decision.KeyScope {
	if index, _ := spec.FindMember(spec.ID.Initiator()); index == 0 && spec.ID.HasKey() {
		return decision.KeyScopeBoth
	}
	return decision.KeyScopeInitiator
}

// indexFormat2Tags adds the tags that earlier formats did not index, unless it has done so before. Format 1 has none,
// format 2 only that of the initiator's key, and format 3 lacks the request tags.
func (a *archive) indexFormat2Tags() error {
	if isComplete, err := a.hasCompleteTags(); isComplete || err != nil {
		return err
	}
	batch, isEmpty := a.db.NewBatch(), true
	err := a.scanValues(Span{}, func(value *archiveValue) (bool, error) {
		isEmpty = false
		record, err := value.decodeRecord()
		if tags := record.ListIndexTags(); len(tags) > 1 || value.isFormat1 {
			indexTags(batch, value.id, tags)
		}
		if err == nil && batch.Count() >= indexBatchKeys {
			err, batch = a.commitBatch(batch), a.db.NewBatch()
		}
		return true, err
	})
	if err != nil || isEmpty {
		return errors.Join(err, batch.Close())
	}
	_ = batch.Set([]byte(tagsCompleteKey), nil, nil)
	return a.commitBatch(batch)
}

func (a *archive) hasCompleteTags() (bool, error) {
	_, closer, err := a.lookUpKey([]byte(tagsCompleteKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, closer.Close()
}

// scanTagged reads every record, in place of an index that cannot be completed now.
func (a *archive) scanTagged(tag decision.Tag) (ids []decision.ID, err error) {
	err = a.scanValues(Span{}, func(value *archiveValue) (bool, error) {
		record, err := value.decodeRecord()
		if err == nil && slices.Contains(record.ListIndexTags(), tag) {
			ids = append(ids, value.id)
		}
		return true, err
	})
	return ids, err
}

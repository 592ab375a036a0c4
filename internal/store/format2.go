package store

import (
	"errors"

	"github.com/pelham-grid/gonogo/internal/decision"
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

// indexFormat2Tags adds the tags that earlier formats did not index. Format 2 has only that of the initiator's
// key, and format 3 lacks the request tags.
func (a *archive) indexFormat2Tags() error {
	batch := a.db.NewBatch()
	err := a.scanValues(Span{}, func(value *archiveValue) (bool, error) {
		record, err := value.decodeRecord()
		if tags := record.ListIndexTags(); len(tags) > 1 {
			indexTags(batch, value.id, tags)
		}
		if err == nil && batch.Count() >= indexBatchKeys {
			err, batch = a.commitBatch(batch), a.db.NewBatch()
		}
		return true, err
	})
	if err != nil {
		return errors.Join(err, batch.Close())
	}
	return a.commitBatch(batch)
}

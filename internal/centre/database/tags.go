package database

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

func makeTagDayPrefix(day int64) []byte {
	return binary.BigEndian.AppendUint32([]byte{tagPrefix}, uint32(day))
}

func addTagKeys(batch *pebble.Batch, spec *decision.Spec) {
	tags := []decision.Tag{decision.Tag(spec.GetActionID())}
	if spec.KeyScope == decision.KeyScopeCentres {
		tags = append(tags, spec.GetOwnTag())
	}
	for _, tag := range tags {
		prefix := append(makeTagDayPrefix(spec.ID.CreatedAt().UnixMilli()/dayMilliseconds), tag[:]...)
		_ = batch.Set(makeKey(prefix, spec.ID), nil, nil)
	}
}

// ListTagged returns, oldest first, the attempts of the action whose ID is tag, or the centres' decisions whose own tag it is.
// It seeks twice for each day of history.
func (d *Database) ListTagged(tag decision.Tag) (summaries []*Summary, err error) {
	err = d.disk.useIterator(func(iterator *pebble.Iterator) error {
		iterator.SetBounds([]byte{tagPrefix}, kv.FindUpperBound([]byte{tagPrefix}))
		for isValid := iterator.First(); isValid; {
			day := int64(binary.BigEndian.Uint32(iterator.Key()[1:]))
			prefix := append(makeTagDayPrefix(day), tag[:]...)
			for isValid = iterator.SeekGE(prefix); isValid && bytes.HasPrefix(iterator.Key(), prefix); isValid = iterator.Next() {
				summary, err := d.FindSummary(parseID(iterator.Key()))
				if err != nil {
					return err
				}
				if summary != nil && summary.Spec != nil {
					summaries = append(summaries, summary)
				}
			}
			// A seek clears the iterator's error.
			isValid = iterator.Error() == nil && iterator.SeekGE(makeTagDayPrefix(day+1))
		}
		return iterator.Error()
	})
	return summaries, err
}

// backfillTagIndex runs once after a migration, in one atomic write.
func (d *Database) backfillTagIndex() error {
	if isBuilt, err := d.disk.readValue([]byte{tagIndexKey}, &header{}); isBuilt || err != nil {
		return err
	}
	return d.disk.writeBatch(func(batch *pebble.Batch) error {
		_ = batch.Set([]byte{tagIndexKey}, encodeValue(&d.disk.header), nil)
		return d.visitRecentAndIndexed([]byte{alarmPrefix}, func(summary *Summary) error { return d.addMigratedTagKeys(batch, summary) })
	})
}

package store

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// pruneBatchRecords bounds the memory of one deletion, and the time for which it delays archiving.
const pruneBatchRecords = 10_000

// getUptime returns for how long the store has been open, over all starts, on the monotonic clock. A
// crash can only lower it.
func (s *Store) getUptime() time.Duration { return s.uptimeAtOpen + time.Since(s.openedAt) }

// pruneExpired deletes one batch of expired records. A record expires once it is older than the
// retention period by the wall clock and by the uptime, so no wrong clock can shorten its life.
func (s *Store) pruneExpired(ctx context.Context) (count int, err error) {
	retention := s.options.Retention
	archivedBefore := s.getUptime() - retention
	before := decision.GetLowestID(s.options.Now().Add(-retention))
	if retention == 0 || archivedBefore <= 0 || before.IsZero() {
		return 0, nil
	}
	if count, err = s.archive.Get().deleteRecords(ctx, Span{Before: before}, archivedBefore); err == nil && count < pruneBatchRecords {
		err = s.pruneSideValues(ctx, before, archivedBefore)
	}
	return count, err
}

// deleteRecords deletes up to pruneBatchRecords records in span that were archived before the uptime
// archivedBefore, and their index entries. An unresolved incident stays, since its resolution needs the record.
func (a *archive) deleteRecords(ctx context.Context, span Span, archivedBefore time.Duration) (int, error) {
	var deleted []decision.ID
	err := a.db.Write(func(batch *pebble.Batch) error {
		err := a.scanValues(span, func(value *archiveValue) error {
			if len(deleted) == pruneBatchRecords {
				return kv.ErrStop
			} else if value.archivedAt >= archivedBefore {
				return ctx.Err()
			}
			record, err := value.decodeRecord()
			if err != nil || record.IsUnresolvedIncident() {
				return err
			}
			deleted = append(deleted, value.id)
			return a.deleteRecord(batch, &record)
		})
		if pruned, readErr := a.getValue([]byte(prunedKey)); readErr == nil && len(deleted) > 0 {
			_ = batch.Set([]byte(prunedKey), []byte(max(string(pruned), string(deleted[len(deleted)-1][:]))), nil)
		}
		return err
	})
	if err != nil || len(deleted) == 0 {
		return 0, err
	}
	// New records never overlap the deleted ones, so nothing else would free their space soon.
	return len(deleted), a.db.Compact(ctx, pebble.KeyRange{Start: makeRecordKey(deleted[0]), End: makeRecordKey(getNextID(deleted[len(deleted)-1]))})
}

func (a *archive) deleteRecord(batch *pebble.Batch, record *decision.Record) (err error) {
	if record.IdempotencyKey != "" {
		// A later decision may have taken the key over.
		var owner decision.ID
		if owner, _, err = a.findIdempotencyKey(record.IdempotencyKey); owner == record.Spec.ID {
			_ = batch.Delete(makeIdempotencyKey(record.IdempotencyKey), nil)
		}
	}
	for _, tag := range ListIndexTags(record) {
		_ = batch.Delete(makeTagKey(tag, record.Spec.ID), nil)
	}
	_ = batch.Delete(makeRecordKey(record.Spec.ID), nil)
	return err
}

// getPrunedUntil returns the latest creation time of a deleted record. It is zero if there is none, or if it is unreadable.
func (a *archive) getPrunedUntil() time.Time {
	value, _ := a.getValue([]byte(prunedKey))
	if id, err := decodeID(value); err == nil {
		return id.CreatedAt()
	}
	return time.Time{}
}

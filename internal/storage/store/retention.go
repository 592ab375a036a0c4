package store

import (
	"context"
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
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
	if count, err = s.archive.deleteRecords(ctx, Span{Before: before}, archivedBefore); err == nil && count < pruneBatchRecords {
		err = s.pruneSideValues(ctx, before, archivedBefore)
	}
	return count, err
}

// deleteRecords deletes up to pruneBatchRecords records in span that were archived before the uptime
// archivedBefore, and their index entries.
func (a *archive) deleteRecords(ctx context.Context, span Span, archivedBefore time.Duration) (int, error) {
	batch := a.db.NewBatch()
	var deletedKeys [][]byte
	err := a.scanValues(span, func(value *archiveValue) (bool, error) {
		if value.archivedAt >= archivedBefore {
			return true, ctx.Err()
		}
		record, err := value.decodeRecord()
		if err == nil && record.IdempotencyKey != "" {
			// A later decision may have taken the key over.
			var owner decision.ID
			if owner, _, err = a.findIdempotencyKey(record.IdempotencyKey); owner == value.id {
				_ = batch.Delete(makeIdempotencyKey(record.IdempotencyKey), nil)
			}
		}
		for _, tag := range ListIndexTags(&record) {
			_ = batch.Delete(makeTagKey(tag, value.id), nil)
		}
		key := makeRecordKey(value.id)
		_ = batch.Delete(key, nil)
		deletedKeys = append(deletedKeys, key)
		return len(deletedKeys) < pruneBatchRecords, err
	})
	if err != nil || len(deletedKeys) == 0 {
		return 0, errors.Join(err, batch.Close())
	}
	if pruned, err := a.getValue([]byte(prunedKey)); err == nil {
		_ = batch.Set([]byte(prunedKey), []byte(max(string(pruned), string(deletedKeys[len(deletedKeys)-1][1:]))), nil)
	}
	if err := a.commitBatch(batch); err != nil {
		return 0, err
	}
	// New records never overlap the deleted ones, so nothing else would free their space soon.
	return len(deletedKeys), a.db.Compact(ctx, deletedKeys[0], append(deletedKeys[len(deletedKeys)-1], 0), false)
}

// getPrunedUntil returns the latest creation time of a deleted record. It is zero if there is none, or if it is unreadable.
func (a *archive) getPrunedUntil() time.Time {
	value, _ := a.getValue([]byte(prunedKey))
	if id, err := decodeID(value); err == nil {
		return id.CreatedAt()
	}
	return time.Time{}
}

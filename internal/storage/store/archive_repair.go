package store

import (
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// repairArchive rewrites a without its damaged blocks, with rebuilt indexes and a note of the records that they may have held.
// It does nothing unless a has found damage since its last repair.
func (s *Store) repairArchive(a *archive) error {
	isRewritten, err := a.db.Repair(kv.RepairRules{
		IsDerived: func(key []byte) bool { return key[0] == idempotencyPrefix || key[0] == tagPrefix },
		SaveGap: func(batch *pebble.Batch, from, before []byte, writtenAt time.Time) {
			saveLostSpan(batch, from, before, writtenAt)
			saveLostSideValues(batch, from, before, writtenAt)
			if string(from) <= sequenceKey && sequenceKey < string(before) {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				_ = batch.Set([]byte(sequenceKey), binary.AppendUvarint(nil, s.working.archivedSequence), nil)
			}
		},
		Complete: func(db *kv.DB) error {
			rebuilt := &archive{db: db}
			err := runSteps(func() error { return s.rebuildIndex(rebuilt) }, rebuilt.loadLostSpans)
			if err == nil {
				// A read that finds a record absent must already find its span.
				a.lostSpans.Store(rebuilt.lostSpans.Load())
			}
			return err
		},
	})
	if isRewritten {
		s.options.Logger.Error("the archive was rewritten without its damaged blocks; check the disk", "loss", a.checkSpan(Span{}))
	}
	return err
}

// runWithRepair repeats operation after a repair, if it fails at a damaged block.
func (s *Store) runWithRepair(a *archive, operation func(*archive) error) error {
	err := operation(a)
	if !pebble.IsCorruptionError(err) {
		return err
	}
	if a.db.MarkDamaged(); s.repairArchive(a) == nil {
		err = operation(a)
	}
	return err
}

package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

var _ decision.Archive = (*Store)(nil)

// Span selects records by ID, and thereby by creation time.
type Span struct {
	// From is the lowest ID included.
	From decision.ID
	// Before is the lowest ID excluded. The zero ID means no upper bound.
	Before     decision.ID
	Descending bool
}

func (s Span) containsID(id decision.ID) bool {
	return decision.CompareIDs(id, s.From) >= 0 && (s.Before == decision.ID{} || decision.CompareIDs(id, s.Before) < 0)
}

// compareOrder is negative if a is visited before b.
func (s Span) compareOrder(a, b decision.ID) int {
	if s.Descending {
		return decision.CompareIDs(b, a)
	}
	return decision.CompareIDs(a, b)
}

// readArchive requires that the caller consulted the working set first: a record enters the archive
// before it leaves that set.
func (s *Store) readArchive(read func(*archive) error) error {
	s.mutex.Lock()
	err, archiveErr := s.getDirectoryLoss(), s.archiveErr
	s.mutex.Unlock()
	if err == nil {
		err = s.archive.Use(func(current *archive) error { return s.runWithRepair(current, read) })
	}
	if errors.Is(err, kv.ErrNotOpen) {
		return errors.Join(err, archiveErr)
	}
	return err
}

// getDirectoryLoss returns the one failure under which confirmed writes are no longer saved. It requires mutex.
func (s *Store) getDirectoryLoss() error {
	if errors.Is(s.logErr, kv.ErrDirectoryLost) {
		return s.logErr
	}
	return nil
}

// findStored searches the working set, with mutex held, and then the archive. It does not report
// "not found" after a failed write, which the next start may yet find.
func findStored[T any](s *Store, findRecent func() (T, bool, error), findArchived func(*archive) (T, bool, error)) (value T, found bool, err error) {
	s.mutex.Lock()
	logErr := s.logErr
	if err = s.getDirectoryLoss(); err == nil {
		value, found, err = findRecent()
	}
	s.mutex.Unlock()
	if !found && err == nil {
		err = s.readArchive(func(a *archive) (err error) {
			value, found, err = findArchived(a)
			return err
		})
	}
	if !found && err == nil {
		err = logErr
	}
	return value, found, err
}

// FindRecord returns the last confirmed version of a record.
func (s *Store) FindRecord(id decision.ID) (record decision.Record, found bool, err error) {
	return findStored(s, func() (decision.Record, bool, error) {
		entry := s.working.entries[id]
		if entry == nil {
			return decision.Record{}, false, nil
		}
		record, err := decodeRecord(id, entry.encoded)
		return record, err == nil, err
	}, func(a *archive) (decision.Record, bool, error) { return a.findRecord(id) })
}

// FindIdempotencyKey returns the latest decision that was opened with key or that a decision.KeyBinding names for it.
func (s *Store) FindIdempotencyKey(key string) (id decision.ID, found bool, err error) {
	recent, archived, bindingErr := s.findSideValues(makeBindingKey(key))
	id, _, err = findStored(s, func() (decision.ID, bool, error) {
		id, found := s.working.idsByKey[key]
		return id, found, nil
	}, func(a *archive) (decision.ID, bool, error) { return a.findIdempotencyKey(key) })
	if bindingErr == nil {
		id = slices.MaxFunc([]decision.ID{id, recent.expiresWith, archived.expiresWith}, decision.CompareIDs)
	}
	if id.IsZero() {
		return id, false, cmp.Or(err, bindingErr)
	}
	return id, true, nil
}

// ListTagged returns the IDs of the records with tag among their ListIndexTags, in increasing order.
func (s *Store) ListTagged(tag decision.Tag) ([]decision.ID, error) {
	var ids []decision.ID
	s.mutex.Lock()
	for id, entry := range s.working.entries {
		if slices.Contains(entry.tags, tag) {
			ids = append(ids, id)
		}
	}
	s.mutex.Unlock()
	if err := s.readArchive(func(a *archive) error {
		archived, err := a.listTagged(tag)
		ids = append(ids, archived...)
		return err
	}); err != nil {
		return nil, err
	}
	slices.SortFunc(ids, decision.CompareIDs)
	return slices.Compact(ids), nil
}

// ScanRecords visits records with IDs at or above from, in order, until visit returns false.
func (s *Store) ScanRecords(from decision.ID, visit func(decision.Record) bool) error {
	findMaxWallTime := s.clock.buildIndex(s.options.Now())
	return s.scanVersions(Span{From: from}, func(record decision.Record, archivedAt time.Duration) bool {
		record.MaxWallTime = findMaxWallTime(archivedAt)
		return visit(record)
	})
}

// ScanSpan visits the records in span until visit returns false. It seeks to the first one, so its
// cost does not depend on the size of the archive. visit may call the store.
func (s *Store) ScanSpan(span Span, visit func(decision.Record) bool) error {
	return s.scanVersions(span, func(record decision.Record, _ time.Duration) bool { return visit(record) })
}

// scanVersions is ScanSpan with the uptime at which each record was archived, or else the current one.
func (s *Store) scanVersions(span Span, visit func(record decision.Record, archivedAt time.Duration) bool) error {
	s.mutex.Lock()
	recent, err := s.working.decodeEntries(func(e *entry) bool { return span.containsID(e.id) })
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	if span.Descending {
		slices.Reverse(recent)
	}
	isActive := true
	visitRecent := func() { isActive, recent = visit(recent[0], s.getUptime()), recent[1:] }
	err = s.readArchive(func(a *archive) error {
		return a.scanValues(span, func(value *archiveValue) error {
			archived, err := value.decodeRecord()
			if err != nil {
				return err
			}
			for isActive && len(recent) > 0 && span.compareOrder(recent[0].Spec.ID, archived.Spec.ID) < 0 {
				visitRecent()
			}
			// A scan that a repair interrupts goes on from here.
			if span.Descending {
				span.Before = archived.Spec.ID
			} else {
				span.From = getNextID(archived.Spec.ID)
			}
			// A newer version in recent is visited in its turn.
			isSuperseded := len(recent) > 0 && recent[0].Spec.ID == archived.Spec.ID
			if isActive = isActive && (isSuperseded || visit(archived, value.archivedAt)); !isActive {
				return kv.ErrStop
			}
			return nil
		})
	})
	for err == nil && isActive && len(recent) > 0 {
		visitRecent()
	}
	return err
}

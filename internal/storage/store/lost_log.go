package store

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// lostLogsName is a JSON array of lostLog.
const lostLogsName = "LOST_LOGS"

// maxUnfinishedAge covers the longest deadline, and the 24 hours for which an open alarm keeps a record in the log.
const maxUnfinishedAge = decision.MaxDeadline + 25*time.Hour

var errLogLost = errors.New("the station has lost its log")

// lostLog is the range of creation times of the decisions that a missing log may have held, and that the catch-up does not list.
// It is separate from archive.lostSpans, in which a read of an absent ID fails: these decisions must still be fetched by ID.
type lostLog struct {
	From   time.Time `json:"from"`
	Before time.Time `json:"before"`
}

// loadLostLogs takes an unreadable file for a loss of any earlier decision.
func (s *Store) loadLostLogs() {
	content, err := readFile(s.options.FS, s.options.getPath(lostLogsName))
	if err == nil {
		err = json.Unmarshal(content, &s.lostLogs)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.options.Logger.Error("cannot read the ranges of lost decisions", "path", s.options.getPath(lostLogsName), "error", err)
		s.lostLogs = []lostLog{{From: time.Unix(0, 0), Before: s.options.Now()}}
	}
}

// saveLostLog must precede createEmptyLog, which removes the evidence of the loss.
func (s *Store) saveLostLog() error {
	lost := lostLog{From: s.findEarliestLoggedTime(), Before: s.options.Now().Add(maxCreationLead - decision.CatchUpWindow)}
	if !lost.From.Before(lost.Before) {
		return nil
	}
	s.lostLogs = append(s.lostLogs, lost)
	content, err := json.Marshal(s.lostLogs)
	if err != nil {
		return err
	}
	return replaceFile(s.options.FS, s.options.getPath(lostLogsName), content)
}

// findEarliestLoggedTime returns a lower bound on the creation times in the missing log, which is the Unix epoch after an error.
func (s *Store) findEarliestLoggedTime() time.Time {
	info, statErr := s.options.FS.Stat(s.options.getPath(identityName))
	oldest, newest, archiveErr := s.readArchivedTimeRange()
	if statErr != nil || archiveErr != nil {
		return time.Unix(0, 0)
	}
	// An upgrade or a copy renews the identity file, so the archive can be older.
	firstUse := info.ModTime()
	if !oldest.IsZero() && oldest.Before(firstUse) {
		firstUse = oldest
	}
	return slices.MaxFunc([]time.Time{firstUse.Add(-maxCreationLead), newest.Add(-maxUnfinishedAge)}, time.Time.Compare)
}

// readArchivedTimeRange returns the creation times of the first and last archived records, or zero. The archive must be closed.
func (s *Store) readArchivedTimeRange() (oldest, newest time.Time, err error) {
	opened, err := openReadOnlyArchive(s.options.FS, s.options.getPath(archiveName), archiveHooks{logger: s.options.Logger, onFailure: func() {}})
	if err != nil {
		return oldest, newest, err
	}
	readFirst := func(span Span, createdAt *time.Time) error {
		return opened.scanValues(span, func(value *archiveValue) (bool, error) {
			*createdAt = value.id.CreatedAt()
			return false, nil
		})
	}
	err = errors.Join(readFirst(Span{}, &oldest), readFirst(Span{Descending: true}, &newest), opened.close())
	return oldest, newest, err
}

// checkLostLogs returns errLogLost if span overlaps a lost log whose decisions retention, at prunedUntil, would have kept.
func (s *Store) checkLostLogs(span Span, prunedUntil time.Time) error {
	var spans []Span
	for _, lost := range s.lostLogs {
		if lost.Before.After(prunedUntil) {
			spans = append(spans, Span{From: decision.GetLowestID(lost.From), Before: decision.GetLowestID(lost.Before)})
		}
	}
	return describeLoss(errLogLost, span, spans)
}

package store

import (
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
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

type lostLogs []lostLog

// readLostLogs takes an unreadable file for a loss of any earlier decision.
func readLostLogs(files *sideFiles) (lost lostLogs) {
	if err := files.readJSON(lostLogsName, &lost); err != nil {
		files.options.Logger.Error("cannot read the ranges of lost decisions", "path", files.options.getPath(lostLogsName), "error", err)
		return lostLogs{{From: time.Unix(0, 0), Before: files.options.Now()}}
	}
	return lost
}

// addLoss saves that a log with decisions created since from is missing.
func (l *lostLogs) addLoss(files *sideFiles, from time.Time) error {
	lost := lostLog{From: from, Before: files.options.Now().Add(maxCreationLead - decision.CatchUpWindow)}
	if !lost.From.Before(lost.Before) {
		return nil
	}
	*l = append(*l, lost)
	return files.writeJSON(lostLogsName, l)
}

// findEarliestLoggedTime returns a lower bound on the creation times in the missing log, which is the Unix epoch after an error.
// The archive must be closed.
func findEarliestLoggedTime(options *Options) time.Time {
	var oldest, newest time.Time
	archiveErr := useClosedArchive(options, kv.ModeReadOnly, func(opened *archive) error {
		readFirst := func(span Span, createdAt *time.Time) error {
			return opened.scanValues(span, func(value *archiveValue) error {
				*createdAt = value.id.CreatedAt()
				return kv.ErrStop
			})
		}
		return errors.Join(readFirst(Span{}, &oldest), readFirst(Span{Descending: true}, &newest))
	})
	info, statErr := options.FS.Stat(options.getPath(identityName))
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

// checkSpan returns errLogLost if span overlaps a lost log whose decisions retention, at prunedUntil, would have kept.
func (l lostLogs) checkSpan(span Span, prunedUntil time.Time) error {
	var spans []Span
	for _, lost := range l {
		if lost.Before.After(prunedUntil) {
			spans = append(spans, Span{From: decision.GetLowestID(lost.From), Before: decision.GetLowestID(lost.Before)})
		}
	}
	return describeLoss(errLogLost, span, spans)
}

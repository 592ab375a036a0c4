package store

import (
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// historyGapName is a savedHistoryGap in JSON.
const historyGapName = "HISTORY_GAP"

// savedHistoryGap is saved after the log, in the background. One that is absent or stale proves no history complete.
type savedHistoryGap struct {
	// LostBefore is that of the log when the gap was current.
	LostBefore time.Time `json:"lost_before,omitzero"`
	decision.HistoryGap
}

// historyGapFile is safe for concurrent use, except for save.
type historyGapFile struct {
	files   *sideFiles
	unsaved atomic.Pointer[savedHistoryGap]
}

// read returns the zero value after an error.
func (f *historyGapFile) read() (saved savedHistoryGap) {
	if err := f.files.readJSON(historyGapName, &saved); err != nil {
		f.files.options.Logger.Error("cannot read the state of the history check, which starts again", "path", f.files.options.getPath(historyGapName), "error", err)
		return savedHistoryGap{}
	}
	return saved
}

// addLoss saves that decisions created since from may be missing.
func (f *historyGapFile) addLoss(from time.Time) error {
	gap := f.read().HistoryGap
	gap.AddLoss(from)
	return f.files.writeJSON(historyGapName, &savedHistoryGap{HistoryGap: gap})
}

// save writes unsaved. After an error the next call tries again.
func (f *historyGapFile) save() {
	if gap := f.unsaved.Load(); gap != nil && f.files.writeJSON(historyGapName, gap) == nil {
		f.unsaved.CompareAndSwap(gap, nil)
	}
}

// recoverHistoryGap must follow detectDiskLoss.
func (s *Store) recoverHistoryGap() {
	saved, lostBefore := s.historyGap.read(), s.working.lostBefore
	gap := saved.HistoryGap
	if !saved.LostBefore.Equal(lostBefore) {
		// A crash, a full disk or an earlier build has left the log with a loss that the file does not describe.
		isEndUnconfirmed := gap.IsLossProven && gap.Until.IsZero()
		gap = decision.HistoryGap{IsLossProven: gap.IsLossProven, MissingID: gap.MissingID}
		if !isEndUnconfirmed {
			gap.Until = lostBefore
		}
	}
	if s.working.isDiskLost && !lostBefore.IsZero() {
		gap.AddLoss(s.findEarliestUncopiedTime())
	}
	s.recoveredGap = gap
}

// GetRecoveredGap returns the history gap as Open found it.
func (s *Store) GetRecoveredGap() decision.HistoryGap { return s.recoveredGap }

// findEarliestUncopiedTime returns a lower bound on the creation times of the decisions that a restored copy or a log
// without its end lacks. It is zero if there is no record.
func (s *Store) findEarliestUncopiedTime() (earliest time.Time) {
	// The station had stored each decision by its deadline, if at all.
	margin := decision.MaxDeadline + maxCreationLead
	if s.isLogBehindArchive {
		margin = maxUnfinishedAge
	}
	// After an error the result is zero.
	_ = s.ScanSpan(Span{Before: decision.GetLowestID(s.options.Now()), Descending: true}, func(newest decision.Record) bool {
		earliest = newest.Spec.ID.CreatedAt().Add(-margin)
		return false
	})
	return earliest
}

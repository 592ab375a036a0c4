package store

import (
	"encoding/json"
	"errors"
	"os"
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

// readHistoryGap returns the zero value after an error.
func (s *Store) readHistoryGap() (saved savedHistoryGap) {
	content, err := readFile(s.options.FS, s.options.getPath(historyGapName))
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.options.Logger.Error("cannot read the state of the history check, which starts again", "path", s.options.getPath(historyGapName), "error", err)
		return savedHistoryGap{}
	}
	return saved
}

func (s *Store) writeHistoryGap(gap *savedHistoryGap) error {
	content, err := json.Marshal(gap)
	if err != nil {
		return err
	}
	return replaceFile(s.options.FS, s.options.getPath(historyGapName), content)
}

// saveGapOfLostLog must precede createEmptyLog, which removes the evidence of the loss.
func (s *Store) saveGapOfLostLog() error {
	gap := s.readHistoryGap().HistoryGap
	gap.AddLoss(s.findEarliestLoggedTime())
	return s.writeHistoryGap(&savedHistoryGap{HistoryGap: gap})
}

// recoverHistoryGap must follow detectDiskLoss.
func (s *Store) recoverHistoryGap() {
	saved, lostBefore := s.readHistoryGap(), s.working.lostBefore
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

// saveHistoryGap tries again at its next call after an error.
func (s *Store) saveHistoryGap() {
	// replaceFile has one temporary file.
	s.namesMutex.Lock()
	defer s.namesMutex.Unlock()
	if gap := s.unsavedHistoryGap.Load(); gap != nil && s.guard.verifyPaths() == nil && s.writeHistoryGap(gap) == nil {
		s.unsavedHistoryGap.CompareAndSwap(gap, nil)
	}
}

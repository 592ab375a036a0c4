package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const (
	// writeRetryDelay spaces the attempts on a disk that fails.
	writeRetryDelay = 250 * time.Millisecond
	// stallTime is the age of an outstanding batch at which the disk counts as faulty.
	stallTime = 2 * time.Second
)

// writer gathers every change of the station into one batch, so that one sync covers them all.
type writer struct {
	queue   []*liveDecision
	batch   decision.Batch
	writing []write
	// keys are not yet on disk.
	keys []decision.KeyBinding
	// drainMark is the change that is not yet on disk.
	drainMark decision.DrainMark
	// isOutstanding means that the caller holds batch, since startedAt.
	isOutstanding bool
	startedAt     time.Duration
	hasFailed     bool
	retryAt       time.Duration
	// retryTimer only causes a call of Advance.
	retryTimer clock.Timer
}

// write is one live decision's part of the outstanding batch.
type write struct {
	liveDecision *liveDecision
	state        protocol.Durable
	isRecord     bool
	facts        groupFacts
	result       timedResult
	hasConflict  bool
}

func (w *writer) enqueue(m *liveDecision) {
	if !m.isQueued {
		m.isQueued = true
		w.queue = append(w.queue, m)
	}
}

func (w *writer) isFaulty(now clock.Now) bool {
	return w.hasFailed || w.isOutstanding && now.Mono-w.startedAt > stallTime
}

func (e *Engine) takeBatch(now clock.Now) *decision.Batch {
	w := &e.writer
	if w.isOutstanding || now.Mono < w.retryAt {
		return nil
	}
	w.batch = decision.Batch{Records: w.batch.Records[:0], Levels: w.batch.Levels[:0], Keys: slices.Clone(w.keys), DrainMark: w.drainMark}
	if w.drainMark == decision.DrainSet {
		w.batch.CrashFreeSince = e.reconciler.GetCrashFreeSince()
	}
	for _, m := range w.queue {
		state, saved := m.member.GetLatest(), m.member.GetSaved()
		// The first cutoff must be on disk with level 1.
		isRecord := m.isRecordDirty || state.Vote != saved.Vote || state.Skew != saved.Skew || saved.Level == 0 && m.record.FirstCutoff != 0
		if isRecord {
			w.batch.Records = append(w.batch.Records, m.buildRecord())
		} else {
			w.batch.Levels = append(w.batch.Levels, decision.LevelUpdate{ID: m.record.Spec.ID, Level: state.Level})
		}
		w.writing = append(w.writing, write{liveDecision: m, state: state, isRecord: isRecord, facts: getGroupFacts(&m.record), result: m.unsavedResult, hasConflict: m.hasUnsavedConflict})
		m.isQueued, m.isRecordDirty, m.isWriting = false, false, true
	}
	clear(w.queue)
	w.queue = w.queue[:0]
	e.reconciler.AppendWrites(&w.batch)
	e.observeBatch(&w.batch)
	e.actions.AppendWrites(&w.batch)
	if len(w.batch.Records)+len(w.batch.Levels)+len(w.batch.Actions)+len(w.batch.Keys) == 0 && w.batch.LostBefore.IsZero() && w.drainMark == decision.DrainUnchanged {
		return nil
	}
	w.isOutstanding, w.startedAt = true, now.Mono
	return &w.batch
}

// CompleteSync reports the result of the outstanding batch. After an error nothing counts as saved,
// and the engine hands the same state over again in a later batch.
func (e *Engine) CompleteSync(now clock.Now, err error) {
	w := &e.writer
	e.now, w.isOutstanding, w.hasFailed = now, false, err != nil
	if err != nil {
		w.retryAt, w.retryTimer.Fire = now.Mono+writeRetryDelay, func(clock.Now) {}
		e.timers.Set(&w.retryTimer, w.retryAt)
	} else if w.batch.DrainMark == w.drainMark {
		w.drainMark = decision.DrainUnchanged
	}
	if err == nil {
		w.keys = w.keys[len(w.batch.Keys):]
		e.reportRecords(now, w.batch.Records)
		e.recordSync(now, now.Mono-w.startedAt)
	}
	e.reconciler.CompleteSync(e.correctClock(now), err)
	e.actions.CompleteSync(&w.batch, err)
	e.calls.isDue = true
	for _, write := range w.writing {
		m := write.liveDecision
		m.isWriting = false
		if err == nil {
			m.confirmWrite(now, write)
		} else {
			m.isRecordDirty = m.isRecordDirty || write.isRecord
		}
		m.advance(now)
	}
	clear(w.writing)
	w.writing = w.writing[:0]
	e.answerSaved()
}

func (m *liveDecision) confirmWrite(now clock.Now, write write) {
	m.member.ConfirmSaved(now.Mono-m.createdAt, write.state)
	m.facts.saved = write.facts
	if write.result.result != decision.ResultNone {
		m.applyResult(&m.record, write.result)
		m.unsavedResult = timedResult{}
	}
	m.hasUnsavedConflict = m.hasUnsavedConflict && !write.hasConflict
	if !m.isSpecSaved {
		m.isSpecSaved = true
		m.handleSpecSaved(now)
	}
}

// awaitSave schedules an Answer if the decision has an unsaved change.
func (e *Engine) awaitSave(id decision.ID) {
	if !e.IsSaved(id) && !slices.Contains(e.awaited, id) {
		e.awaited = append(e.awaited, id)
	}
}

func (e *Engine) answerSaved() {
	e.awaited = slices.DeleteFunc(e.awaited, func(id decision.ID) bool {
		isSaved := e.IsSaved(id)
		if isSaved {
			e.answers = append(e.answers, Answer{ID: id})
		}
		return isSaved
	})
}

// IsSaved reports whether the decision is admitted, and its spec, vote, result and conflicting result are on disk.
func (e *Engine) IsSaved(id decision.ID) bool {
	m := e.live[id]
	if m == nil {
		return e.reconciler.IsSaved(id)
	}
	return m.isSpecSaved && !m.isAwaitingReservation && m.member.GetLatest().Vote == m.member.GetSaved().Vote &&
		m.unsavedResult.result == decision.ResultNone && !m.hasUnsavedConflict
}

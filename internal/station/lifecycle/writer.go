package lifecycle

import (
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const (
	// WriteRetryDelay spaces the attempts on a disk that fails.
	WriteRetryDelay = 250 * time.Millisecond
	// stallTime is the age of an outstanding batch at which the disk counts as faulty.
	stallTime = 2 * time.Second
	// maxBatchRecords that are not live keep a backlog from delaying the levels that share its sync.
	maxBatchRecords = 128
	// maxUnsavedKeys bounds memory on a faulty disk.
	maxUnsavedKeys = 1 << 14
)

// Writer gathers every change of the station into one batch, so that one sync covers them all.
type Writer struct {
	// DrainMark is the change that is not yet on disk.
	DrainMark decision.DrainMark

	queue   []*Entry
	batch   decision.Batch
	writing []write
	// keys are not yet on disk.
	keys []decision.KeyBinding
	// isOutstanding means that the caller holds batch, since startedAt.
	isOutstanding bool
	startedAt     time.Duration
	hasFailed     bool
	retryAt       time.Duration
}

// write is one entry's part of the outstanding batch.
type write struct {
	entry *Entry
	state protocol.Durable
	// recordIndex is that in Batch.Records, or -1 if only the level has changed.
	recordIndex int
}

// IsFaulty reports whether the last write has failed, or the outstanding one is stalled.
func (w *Writer) IsFaulty(now clock.Now) bool {
	return w.hasFailed || w.isOutstanding && now.Mono-w.startedAt > stallTime
}

// IsBusy reports whether a batch is outstanding.
func (w *Writer) IsBusy() bool { return w.isOutstanding }

// BindKey queues the write of binding, unless its key has one. It returns false if too many keys wait for a faulty disk.
func (w *Writer) BindKey(binding decision.KeyBinding) bool {
	if w.FindUnsavedKey(binding.Key).IsZero() && len(w.keys) < maxUnsavedKeys {
		w.keys = append(w.keys, binding)
	}
	return !w.FindUnsavedKey(binding.Key).IsZero()
}

// FindUnsavedKey returns the decision of a binding of key whose write has yet to succeed, or zero.
func (w *Writer) FindUnsavedKey(key string) decision.ID {
	if index := slices.IndexFunc(w.keys, func(binding decision.KeyBinding) bool { return binding.Key == key }); index >= 0 {
		return w.keys[index].ID
	}
	return decision.ID{}
}

// QueueWrite adds e to the next batch, if it is dirty or its member has a state that no batch holds.
func (t *Table) QueueWrite(e *Entry) {
	if !e.isQueued && !e.isRefused && (e.isDirty || e.IsLive() && !e.isWriting && !e.member.IsSaved()) {
		e.isQueued, t.Writer.queue = true, append(t.Writer.queue, e)
	}
}

// Save is MarkDirty and QueueWrite.
func (t *Table) Save(e *Entry) {
	e.isDirty = true
	t.QueueWrite(e)
}

// BuildBatch returns the queued writes, or nil if no batch may start. The caller may add to the batch, and then calls StartBatch.
func (t *Table) BuildBatch(now clock.Now) *decision.Batch {
	w := &t.Writer
	if w.isOutstanding || now.Mono < w.retryAt {
		return nil
	}
	w.batch = decision.Batch{Records: w.batch.Records[:0], Levels: w.batch.Levels[:0], Keys: slices.Clone(w.keys), DrainMark: w.DrainMark}
	if t.Origin.appendWrites(&w.batch); w.DrainMark == decision.DrainSet {
		w.batch.DrainedAt = now.Wall
	}
	trackedCount := 0
	w.queue = slices.DeleteFunc(w.queue, func(e *Entry) (isTaken bool) {
		if e.isRefused {
			return true
		}
		if !e.IsLive() {
			if trackedCount++; trackedCount > maxBatchRecords {
				return false
			}
		}
		w.addWrite(e)
		return true
	})
	return &w.batch
}

func (w *Writer) addWrite(e *Entry) {
	added := write{entry: e, recordIndex: -1}
	if e.hasOnlyNewLevel() {
		added.state = e.member.GetLatest()
		w.batch.Levels = append(w.batch.Levels, decision.LevelUpdate{ID: e.GetID(), Level: added.state.Level})
	} else {
		added.recordIndex, w.batch.Records = len(w.batch.Records), append(w.batch.Records, e.BuildRecord())
		added.state = w.batch.Records[added.recordIndex].Durable
	}
	e.isDirty, e.isQueued, e.isWriting = false, false, true
	w.writing = append(w.writing, added)
}

func (e *Entry) hasOnlyNewLevel() bool {
	if e.isDirty || !e.IsLive() {
		return false
	}
	state, saved := e.member.GetLatest(), e.member.GetSaved()
	state.Level = saved.Level
	// The first cutoff must be on disk with level 1.
	return state == saved && (saved.Level > 0 || e.Latest.FirstCutoff == 0)
}

// StartBatch returns the result of BuildBatch, which is then outstanding until CompleteSync, or nil if that is empty.
func (t *Table) StartBatch(now clock.Now) *decision.Batch {
	w, batch := &t.Writer, &t.Writer.batch
	if len(batch.Records)+len(batch.Levels)+len(batch.Actions)+len(batch.Keys) == 0 && batch.LostBefore.IsZero() && batch.DrainMark == decision.DrainUnchanged {
		return nil
	}
	w.isOutstanding, w.startedAt = true, now.Mono
	return batch
}

// CompleteSync takes the result of the outstanding batch, and returns that and how long it took. After an error nothing counts
// as saved, and a later batch has the same state again.
func (t *Table) CompleteSync(now clock.Now, err error) (batch *decision.Batch, elapsed time.Duration) {
	w := &t.Writer
	invalid, isInvalid := errors.AsType[*decision.InvalidRecordError](err)
	if batch, w.isOutstanding, w.hasFailed = &w.batch, false, err != nil && !isInvalid; err != nil {
		w.retryAt = now.Mono + WriteRetryDelay
	} else if w.keys = w.keys[len(batch.Keys):]; batch.DrainMark == w.DrainMark {
		w.DrainMark = decision.DrainUnchanged
	}
	// Even a failed write may have reached the disk.
	t.Reader.InvalidateResults(batch)
	for index := range batch.Records {
		t.recent.addID(now, batch.Records[index].Spec.ID)
	}
	t.Origin.completeSync(batch, err)
	for _, write := range w.writing {
		e, kind := write.entry, ChangeSynced
		if e.isWriting = false; err == nil {
			kind = t.confirmWrite(now, write)
		} else {
			// One record must not stop the writes of all others. Its outcome is reported as unsaved.
			e.isDirty, e.isRefused = e.isDirty || write.recordIndex >= 0, isInvalid && invalid.ID == e.GetID()
			t.QueueWrite(e)
		}
		if err == nil || e.IsLive() {
			t.NoteChange(Change{Entry: e, Kind: kind})
		}
	}
	w.writing = slices.Delete(w.writing, 0, len(w.writing))
	return batch, now.Mono - w.startedAt
}

func (t *Table) confirmWrite(now clock.Now, write write) ChangeKind {
	e, kind := write.entry, ChangeSynced
	if write.recordIndex >= 0 {
		record := &t.Writer.batch.Records[write.recordIndex]
		if e.saved == nil {
			e.saved, kind = &decision.Record{}, ChangeOwnStateSaved
		} else if e.saved.Result != record.Result || e.saved.Execution != record.Execution || e.saved.Group != record.Group {
			kind = ChangeOwnStateSaved
		}
		*e.saved = *record
		e.Latest.Switched, e.Latest.Failed = e.Latest.Switched|record.Switched, e.Latest.Failed|record.Failed
	}
	if !e.IsLive() {
		t.publishFacts(now, e)
		return kind
	}
	// The driver publishes, once it has chosen the execution.
	e.member.ConfirmSaved(now.Mono-e.CreatedAt, write.state)
	return ChangeSynced
}

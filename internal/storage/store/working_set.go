package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// workingSet is the state that the log describes: the unfinished records, and the finished ones and side values
// that the archive does not hold yet. It overrides the archive.
type workingSet struct {
	checkpointHeader
	lostBefore     time.Time
	diskOrigin     decision.DiskOrigin
	wasDrained     bool
	crashFreeSince time.Time
	entries        map[decision.ID]*entry
	idsByKey       map[string]decision.ID
	sideValues     map[string]*sideValue
	finishedCount  int
	// sequence is that of the last log frame applied.
	sequence uint64
}

func newWorkingSet() *workingSet {
	return &workingSet{entries: map[decision.ID]*entry{}, idsByKey: map[string]decision.ID{}, sideValues: map[string]*sideValue{}}
}

// replayFrames rebuilds the working set from the payloads of one log segment.
func replayFrames(payloads [][]byte, format payloadFormat) (*workingSet, error) {
	set := newWorkingSet()
	for index, payload := range payloads {
		reader := codec.NewReader(payload)
		if index == 0 {
			header := format.readHeader(&reader)
			set.replayChange(&reader, format)
			set.checkpointHeader = header // The checkpoint's own lostBefore must not clear isDiskLost.
		}
		for reader.Len() > 0 {
			set.replayChange(&reader, format)
		}
		if err := reader.Err(); err != nil {
			return nil, fmt.Errorf("%w: log frame %d: %w", ErrCorrupt, index, err)
		}
	}
	return set, nil
}

// replayChange leaves errors in reader.
func (w *workingSet) replayChange(reader *codec.Reader, format payloadFormat) {
	change := readChange(reader, format)
	if err := w.checkLevels(change.levels); err != nil {
		reader.Fail(err)
		return
	}
	w.applyChange(&change)
}

func (w *workingSet) checkLevels(levels []decision.LevelUpdate) error {
	for _, update := range levels {
		if entry := w.entries[update.ID]; entry == nil || entry.isFinished {
			return &decision.InvalidRecordError{ID: update.ID, Cause: errors.New("a level update needs a stored, unfinished record")}
		}
	}
	return nil
}

// applyChange requires that checkLevels accepted c.levels.
func (w *workingSet) applyChange(c *change) {
	for _, update := range c.levels {
		setEncodedLevel(w.entries[update.ID].encoded, update.Level)
	}
	for _, entry := range c.entries {
		if previous := w.entries[entry.id]; previous != nil {
			w.removeEntry(previous)
		}
		w.entries[entry.id] = entry
		if entry.idempotencyKey != "" {
			w.idsByKey[entry.idempotencyKey] = entry.id
		}
		if entry.isFinished {
			w.finishedCount++
		}
	}
	for _, value := range c.sideValues {
		w.sideValues[value.key] = value
	}
	w.wasDrained = c.drainMark.Apply(w.wasDrained)
	if c.drainMark != decision.DrainUnchanged {
		w.crashFreeSince = c.crashFreeSince
	}
	if !c.lostBefore.IsZero() {
		w.lostBefore, w.diskOrigin, w.isDiskLost = c.lostBefore, c.diskOrigin, false
	}
}

// countUnarchived returns the number of values that wait for the archive.
func (w *workingSet) countUnarchived() int { return w.finishedCount + len(w.sideValues) }

// removeEntry does nothing if a newer version has replaced e.
func (w *workingSet) removeEntry(e *entry) {
	if w.entries[e.id] != e {
		return
	}
	delete(w.entries, e.id)
	if w.idsByKey[e.idempotencyKey] == e.id {
		delete(w.idsByKey, e.idempotencyKey)
	}
	if e.isFinished {
		w.finishedCount--
	}
}

// selectEntries returns the entries that isSelected accepts, in order of ID.
func (w *workingSet) selectEntries(isSelected func(*entry) bool) []*entry {
	var selected []*entry
	for _, entry := range w.entries {
		if isSelected(entry) {
			selected = append(selected, entry)
		}
	}
	slices.SortFunc(selected, func(a, b *entry) int { return decision.CompareIDs(a.id, b.id) })
	return selected
}

// decodeEntries is selectEntries with a copy of each record.
func (w *workingSet) decodeEntries(isSelected func(*entry) bool) ([]decision.Record, error) {
	var records []decision.Record
	for _, entry := range w.selectEntries(isSelected) {
		record, err := decodeRecord(entry.id, entry.encoded)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// appendCheckpoint appends the whole state, as replayFrames expects it in the first payload.
func (w *workingSet) appendCheckpoint(out []byte) []byte {
	state := change{entries: slices.Collect(maps.Values(w.entries)), sideValues: slices.Collect(maps.Values(w.sideValues)), lostBefore: w.lostBefore, diskOrigin: w.diskOrigin}
	if w.wasDrained {
		state.drainMark, state.crashFreeSince = decision.DrainSet, w.crashFreeSince
	}
	return state.appendChange(w.appendHeader(out))
}

// Package lifecycle owns a station's records. Its Table holds each record that is in memory, makes every read and write of
// the disk, and derives every view and event. Two drivers move a record through its phases: a live decision until the results
// are gathered, and package recovery afterwards. Results, resolutions and amendments take the same path in any phase.
//
// A Table is a deterministic state machine and is not safe for concurrent use. It never calls a driver: each driver fetches
// the changes of its own entries.
package lifecycle

import (
	"container/list"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Limits of the entries that are not live.
const (
	// MaxTrackedEntries limits those that only continue an unfinished record.
	MaxTrackedEntries = 2048
	// MaxEntries leaves room for the records that a client or a peer needs now, or that may soon raise an alarm.
	MaxEntries = MaxTrackedEntries + 256
	// maxEvidenceEntries leaves room in a full table for what must stop a retry.
	maxEvidenceEntries = MaxEntries + 256
	// MaxWaitingEntries leaves half of the table to the decisions that have work to do.
	MaxWaitingEntries = MaxTrackedEntries / 2
)

// Dater dates the decisions from before the start.
type Dater interface {
	// EstimateCreationTime returns a monotonic time. Until peers have confirmed the clock, that is the latest possible one.
	EstimateCreationTime(now clock.Now, spec *decision.Spec) time.Duration
}

// Config is everything that a Table starts from.
type Config struct {
	Self fleet.StationID
	// Archive, unless nil, is in memory and is read at once. Otherwise reads go through Reader.TakeRead.
	Archive decision.Archive
	// Recovered is the state of the disk. The caller passes each unfinished record to its driver.
	Recovered decision.Recovered
	// UnsavedAlarms is the last result of TakeUnsavedAlarms in this boot.
	UnsavedAlarms            []UnsavedAlarm
	MaxClockError, Retention time.Duration
	// ConfirmTimeout is the time from the end of the execution window to the unconfirmed alarm.
	ConfirmTimeout time.Duration
	// IsStartProvisional means that the clock is unchecked, and that Origin.ConfirmStart will follow.
	IsStartProvisional bool
	Dater              Dater
}

// Table is the records of one station. A method that reads the archive may return decision.ErrPending.
type Table struct {
	// Every wake-up reads these first fields, so they share cache lines.
	liveChanges, trackedChanges []Change
	events                      []decision.Event
	unsavedAlarms               unsavedAlarms
	recent                      recentIndex

	Origin Origin
	Writer Writer
	Reader Reader

	entries map[decision.ID]*Entry
	// liveCount of the entries are live.
	liveCount int
	// waiting has the entries in PhaseWaiting, least recently used first.
	waiting list.List
	config  Config
}

// ChangeKind says what has happened to an entry.
type ChangeKind uint8

// Kinds of change.
const (
	// ChangeOther needs only another look at the entry.
	ChangeOther ChangeKind = iota
	// ChangeSynced is the end of a write, and ChangeOwnStateSaved that of one with a new result, execution or group, unless the entry is live.
	ChangeSynced
	ChangeOwnStateSaved
	// ChangeResult, ChangeConflict and ChangeLate are a result, a conflicting result and a late execution of this station.
	ChangeResult
	ChangeConflict
	ChangeLate
	// ChangeOthersResults adds the results of Change.Members to a live entry.
	ChangeOthersResults
	// ChangeNeedsReconciling means that a live entry has facts from which only reconciliation can raise or close alarms.
	ChangeNeedsReconciling
)

// Change tells an entry's driver what something else has done to it.
type Change struct {
	Entry   *Entry
	Kind    ChangeKind
	Members protocol.MemberSet
}

// New returns an empty table.
func New(now clock.Now, config Config) *Table {
	config.Recovered.Unfinished = nil
	t := &Table{config: config, entries: map[decision.ID]*Entry{}, unsavedAlarms: newUnsavedAlarms(config.UnsavedAlarms)}
	t.Reader.start(config.Archive)
	t.Reader.raiseDroppedUntil(config.Recovered.DroppedUntil)
	t.Origin = newOrigin(now, &t.config, &t.Reader)
	if config.Recovered.WasDrained {
		t.Writer.DrainMark = decision.DrainCleared
	}
	return t
}

// Advance starts and ends the table's own reads.
func (t *Table) Advance(now clock.Now) {
	t.refreshRecent(now)
	t.Origin.checkFirstRecord()
}

// GetWakeTime returns when a read times out or a failed write is repeated, or clock.Never.
func (t *Table) GetWakeTime(now clock.Now) time.Duration {
	return min(t.Reader.timers.GetNext(), now.FindNextTime(t.Writer.retryAt))
}

// GetEntry returns the entry of id if that is in the table, or nil.
func (t *Table) GetEntry(id decision.ID) *Entry { return t.entries[id] }

// IsLive reports whether id has a live entry.
func (t *Table) IsLive(id decision.ID) bool { return t.entries[id] != nil && t.entries[id].IsLive() }

// FindEntry returns the entry of id, or nil if there is no record. One that is read from the archive is in PhaseStored.
func (t *Table) FindEntry(now clock.Now, id decision.ID) (*Entry, error) {
	if e := t.entries[id]; e != nil {
		return e, nil
	}
	record, err := t.Reader.LoadRecord(id)
	if err != nil || record == nil {
		return nil, err
	}
	return t.NewEntry(now, *record, true), nil
}

// FindFetchableEntry is FindEntry for a caller that fetches absent records, and so takes one from a dropped block as absent.
func (t *Table) FindFetchableEntry(now clock.Now, id decision.ID) (*Entry, error) {
	e, err := t.FindEntry(now, id)
	if errors.Is(err, decision.ErrRecordsLost) {
		return nil, nil
	}
	return e, err
}

func (t *Table) initializeEntry(e *Entry, record *decision.Record, isSaved bool) {
	e.Latest, e.phase, e.isDirty, e.Self = *record, PhaseStored, !isSaved, GetMember(&record.Spec, t.config.Self)
	if e.Others = protocol.AllMembers(len(record.Spec.Members)) &^ e.Self; isSaved {
		e.saved, e.published = new(*record), new(*record)
	}
}

// NewEntry returns an entry in PhaseStored. isSaved means that record is on disk.
func (t *Table) NewEntry(now clock.Now, record decision.Record, isSaved bool) *Entry {
	e := &Entry{}
	t.initializeEntry(e, &record, isSaved)
	e.Times = t.EstimateTimes(now, &e.Latest)
	return e
}

// StartLive makes e, which is zero but for its Driver, the entry of a decision that member runs. The table must have none of it.
func (t *Table) StartLive(e *Entry, record *decision.Record, isSaved bool, member *protocol.Member) {
	t.initializeEntry(e, record, isSaved)
	if e.member, e.phase = member, PhaseDeciding; record.Outcome != protocol.OutcomeNone {
		e.phase = PhaseDecided
	}
	t.entries[e.GetID()] = e
	t.liveCount++
	t.QueueWrite(e)
}

// EndLive removes a live entry that has no pending write. Unless its Latest is finished, the caller passes that to recovery.
func (t *Table) EndLive(e *Entry) {
	e.Latest = e.BuildRecord()
	t.liveCount--
	t.Remove(e)
}

// Retain moves an entry from PhaseStored to PhaseReconciling, unless limit entries that are not live are in the table. It
// reports whether e is in the table.
func (t *Table) Retain(e *Entry, limit int) bool {
	if e.phase == PhaseStored && t.HasRoom(limit) && t.entries[e.GetID()] == nil {
		e.phase, t.entries[e.GetID()] = PhaseReconciling, e
	}
	return e.phase != PhaseStored
}

// HasRoom reports whether fewer than limit entries that are not live are in the table.
func (t *Table) HasRoom(limit int) bool { return len(t.entries)-t.liveCount < limit }

// Remove takes an entry with no pending write out of the table.
func (t *Table) Remove(e *Entry) {
	t.SetWaiting(e, false)
	e.phase = PhaseStored
	delete(t.entries, e.GetID())
}

// SetWaiting moves an entry between PhaseReconciling and PhaseWaiting.
func (t *Table) SetWaiting(e *Entry, isWaiting bool) {
	if isWaiting && e.phase == PhaseReconciling {
		e.phase, e.waitingElement = PhaseWaiting, t.waiting.PushBack(e)
	} else if !isWaiting && e.phase == PhaseWaiting {
		e.phase = PhaseReconciling
		t.waiting.Remove(e.waitingElement)
	}
}

// ListExcessWaiting yields the entries in PhaseWaiting, in order, for as long as there are over MaxWaitingEntries.
func (t *Table) ListExcessWaiting(yield func(*Entry) bool) {
	for element := t.waiting.Front(); element != nil && t.waiting.Len() > MaxWaitingEntries; {
		e := element.Value.(*Entry)
		if element = element.Next(); !yield(e) {
			return
		}
	}
}

// NoteChange queues change for the driver of its entry, which must be in the table.
func (t *Table) NoteChange(change Change) {
	if change.Entry.IsLive() {
		t.liveChanges = append(t.liveChanges, change)
	} else {
		t.trackedChanges = append(t.trackedChanges, change)
	}
}

// TakeLiveChanges yields each change of an entry that is still live, including those that the loop causes.
func (t *Table) TakeLiveChanges(yield func(Change) bool) { takeChanges(&t.liveChanges, yield) }

// TakeTrackedChanges does the same for the other entries in the table.
func (t *Table) TakeTrackedChanges(yield func(Change) bool) { takeChanges(&t.trackedChanges, yield) }

func takeChanges(changes *[]Change, yield func(Change) bool) {
	for index := 0; index < len(*changes); index++ {
		if change := (*changes)[index]; change.Entry.phase != PhaseStored && !yield(change) {
			*changes = slices.Delete(*changes, 0, index+1)
			return
		}
	}
	clear(*changes)
	*changes = (*changes)[:0]
}

// NewBusyError returns the refusal for a limit on the decisions that are in the state activity at once.
func NewBusyError(activity string, limit int) *decision.Error {
	return decision.NewRetryError(decision.CodeBusy, "the limit of %d decisions being %s at once is reached", limit, activity)
}

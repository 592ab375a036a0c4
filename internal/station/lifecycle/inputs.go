package lifecycle

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// This file has the changes that callers, peers and other components make to a record, whichever phase it is in. Each
// retains a stored entry, and tells the driver.

// retainChanged follows a change of e.Latest that needs a write. A stored entry that finds no room loses the change.
func (t *Table) retainChanged(e *Entry, kind ChangeKind, limit int) error {
	if !t.Retain(e, limit) {
		return NewBusyError("reconciled or inspected", limit)
	}
	// The driver of any other entry first draws its conclusions, and writes nothing before DueAt.
	if e.isDirty = true; e.IsLive() {
		t.QueueWrite(e)
	}
	t.NoteChange(Change{Entry: e, Kind: kind})
	return nil
}

// NewRecoveringError returns the refusal of a write to a decision whose state the station is still fetching.
func NewRecoveringError(id decision.ID) error {
	return decision.NewRetryError(decision.CodeUnavailable, "the station is recovering decision %s", id)
}

// NewNoResultError returns the refusal of a result for a decision with status.
func NewNoResultError(id decision.ID, status decision.Status) error {
	return decision.NewError(decision.CodeConflict, "result", "decision %s is %q at this station, and only %q has a result", id, status, decision.StatusGo)
}

// ReportResult records what the equipment did. The caller answers once IsInputSaved, also after decision.CodeConflict. An
// unknown outcome may still turn out GO, so its result is saved too.
func (t *Table) ReportResult(now clock.Now, e *Entry, result decision.Result) (refusal error) {
	switch view := t.Describe(now, e); {
	case now.Mono < e.DueAt:
		return decision.NewError(decision.CodeTooEarly, "result", "execute_at is %s", view.ExecuteAt().UTC().Format(time.RFC3339Nano))
	case view.Status == decision.StatusRecovering, view.Status == decision.StatusUnknown && e.saved == nil:
		return NewRecoveringError(e.GetID())
	case view.Status != decision.StatusGo && view.Status != decision.StatusUnknown:
		refusal = NewNoResultError(e.GetID(), view.Status)
	default:
		// The driver counts the result in the record's sets.
		var isNew bool
		reported := e.Latest
		if isNew, refusal = reported.SetResult(t.config.Self, result, now.Wall); isNew {
			e.Latest.Result, e.Latest.ResultAt = reported.Result, reported.ResultAt
			return t.retainChanged(e, ChangeResult, MaxEntries)
		}
	}
	if e.Latest.MarkConflictingResult(result) {
		return cmp.Or(t.retainChanged(e, ChangeConflict, maxEvidenceEntries), refusal)
	}
	return refusal
}

// MarkRepeatedSwitch raises the alarm of a conflicting result if e has GO, because another attempt of its action has switched too.
func (t *Table) MarkRepeatedSwitch(e *Entry) error {
	if record := e.BuildRecord(); record.Outcome != protocol.OutcomeGo || record.HasConflictingResult || record.Result == decision.ResultFailed || record.Resolution != nil {
		return nil
	}
	e.Latest.HasConflictingResult = true
	return t.retainChanged(e, ChangeConflict, maxEvidenceEntries)
}

// Resolve records an operator's resolution. The caller answers once IsInputSaved.
func (t *Table) Resolve(e *Entry, resolution *decision.Resolution) error {
	merged := decision.MergeResolutions(e.Latest.Resolution, resolution)
	switch {
	case e.phase < PhaseGathering:
		return decision.NewRetryError(decision.CodeUnavailable, "decision %s is still in progress at this station", e.GetID())
	case merged == e.Latest.Resolution:
		return nil
	}
	e.Latest.Resolution = merged
	return t.retainChanged(e, ChangeNeedsReconciling, maxEvidenceEntries)
}

// AmendNoGo applies amend to the record of id once the whole group has NO-GO. amend reports whether it changed the record.
// isDone means that the result is on disk, or that some member has GO.
func (t *Table) AmendNoGo(now clock.Now, id decision.ID, amend func(*decision.Record) bool) (isDone bool, err error) {
	e, err := t.FindEntry(now, id)
	switch {
	case e == nil:
		return false, err
	case e.Latest.Group != protocol.GroupAllNoGo:
		return e.saved != nil && IsGroupKnown(e.Latest.Group), nil
	case !amend(&e.Latest):
		return !e.HasPendingWrite(), nil
	case t.retainChanged(e, ChangeOther, MaxEntries) == nil:
		t.QueueWrite(e) // The whole group has NO-GO, so a write before DueAt reveals no threshold.
	}
	return false, nil
}

// AddVetoedRecord saves the NO of a station that has no record of the decision, and will not join it.
func (t *Table) AddVetoedRecord(now clock.Now, record decision.Record) error {
	record.Vote, record.HeldUpBy = protocol.VoteNo, GetMember(&record.Spec, t.config.Self)
	record.Outcome, record.Group, record.Finished = protocol.OutcomeNoGo, protocol.GroupAllNoGo, true
	e := t.NewEntry(now, record, false)
	err := t.retainChanged(e, ChangeOther, MaxEntries)
	if err == nil {
		t.QueueWrite(e)
	}
	return err
}

// ApplyTimeCheck saves what is known of the time of an execution, also in a finished record. It returns false if it must be
// repeated. The alarms of a live entry wait for its reconciliation, which tells the other members.
func (t *Table) ApplyTimeCheck(e *Entry, check timing.Check) (isDone bool) {
	record, isLate := &e.Latest, check.Verdict == timing.VerdictLate
	switch {
	case isLate && !e.IsLive() && record.Execution != decision.ExecutionMissed:
		record.Execution, record.WasLate, record.IsTimeUnverified = decision.ExecutionMissed, true, false
		record.AddLateMembers(e.Self)
		return t.retainChanged(e, ChangeLate, MaxEntries) == nil
	case !check.Apply(record), record.Execution == decision.ExecutionDue: // The end of that state has a write.
	case e.IsLive():
		t.Save(e)
	default:
		return t.retainChanged(e, ChangeOther, MaxEntries) == nil
	}
	return !isLate || !e.IsLive()
}

// LearnFirstCutoff gives a live entry the start of its schedule, or zero.
func (e *Entry) LearnFirstCutoff(firstCutoff time.Duration) {
	e.member.LearnFirstCutoff(firstCutoff)
	e.Latest.FirstCutoff = e.member.GetSchedule().First
}

// MergeResults adds the results of other members to a live entry, and returns the members whose result is new. The station's
// own result counts once it is on its own disk.
func (e *Entry) MergeResults(switched, failed protocol.MemberSet) (added protocol.MemberSet) {
	record := &e.Latest
	added = (switched | failed) & record.GetUnreported() & e.Others
	record.Switched, record.Failed = record.Switched|switched&^failed&added, record.Failed|failed&added
	// Other partial sets wait for the next write, since a restart can ask for them again.
	e.isDirty = e.isDirty || added != 0 && record.Confirmation == decision.ConfirmationFailed
	return added
}

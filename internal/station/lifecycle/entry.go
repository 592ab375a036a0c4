package lifecycle

import (
	"cmp"
	"container/list"
	"math/bits"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Phase says which component drives an entry.
type Phase uint8

// The phases, in order. An entry may skip any. It returns from PhaseWaiting and PhaseStored to PhaseReconciling when it learns something new.
const (
	// PhaseDeciding covers the votes and the levels. Views show only the spec and the vote.
	PhaseDeciding Phase = iota
	// PhaseDecided has a published outcome, and lasts until a controller is handed execute or the decision is over.
	PhaseDecided
	// PhaseGathering follows the execution, while the route collects the results.
	PhaseGathering
	// PhaseReconciling is that of a record whose outcome, group or results need requests to the members.
	PhaseReconciling
	// PhaseWaiting only keeps an alarm open, or waits for silent members. Such an entry can give up its slot.
	PhaseWaiting
	// PhaseStored is that of an entry outside the table: a copy of a stored record, which is usually finished.
	PhaseStored
)

// Times to an answer.
const (
	// AbstainDelay is how long a restarted station asks before it abstains, or reports overdue results as
	// unconfirmed. It leaves 500 ms of ReportTimeout for the sync.
	AbstainDelay = 1500 * time.Millisecond
	// ReportTimeout is the time by which an open record on a current disk is ABSTAINED or unsaved.
	ReportTimeout = 2 * time.Second
	// UnknownTimeout is how long a restarted station asks before it reports a lost outcome as unknown.
	UnknownTimeout = 5 * time.Second
)

// Times are the monotonic times of an entry. A live decision sets them from its timers, and Table.EstimateTimes from the record.
type Times struct {
	// CreatedAt is set only while the entry is live.
	CreatedAt time.Duration
	// DueAt is when the decision is over for this member, and with GO when it executes. If the entry is not live, it is never
	// before the time of loading, and nothing is written before it.
	DueAt time.Duration
	// Nothing is sent to a member before DiscloseAt. DeadlineAt is the latest execution, which shows no threshold.
	DiscloseAt, DeadlineAt time.Duration
	// UnsavedAt is when an outcome that is still not on disk is reported as unsaved, and OverdueAt when missing results are
	// reported as unconfirmed.
	UnsavedAt, OverdueAt time.Duration
}

// Entry is one record in memory, in three states: latest, saved and published. The fields that each level uses come first.
type Entry struct {
	phase Phase
	// isDirty means that more than the level has changed since the last batch.
	isDirty, isQueued, isWriting bool
	// hasUnsavedAlarm means that saved lacks an alarm of Latest. That is published all the same from publishAlarmAt on.
	hasUnsavedAlarm bool
	publishAlarmAt  time.Duration
	// member is the source of the durable state while the entry is live, and Driver is then its live decision.
	member *protocol.Member
	Driver any
	// saved is the state on disk, or nil before the first sync. A live entry's saved level is that of member.
	saved *decision.Record
	// published is what the controller has been told, or nil.
	published *decision.Record
	Times
	// Self is this station, and Others every other member.
	Self, Others protocol.MemberSet
	// Latest is the state to save. While the entry is live, its Durable is current only once the member has closed, and its sets
	// count the station's own result only once that is saved.
	Latest decision.Record
	// UnknownNotBefore postpones GetUnknownTime.
	UnknownNotBefore time.Duration
	// isRefused means that the store cannot encode the record. The entry is not written again.
	isRefused bool
	// waitingElement is the position in Table.waiting.
	waitingElement *list.Element
}

// GetID returns the ID of the decision.
func (e *Entry) GetID() decision.ID { return e.Latest.Spec.ID }

func (e *Entry) getSelfID() fleet.StationID {
	return e.Latest.Spec.Members[bits.TrailingZeros64(uint64(e.Self))]
}

// GetPhase returns the current phase.
func (e *Entry) GetPhase() Phase { return e.phase }

// IsLive reports whether a protocol.Member drives the entry.
func (e *Entry) IsLive() bool { return e.phase <= PhaseGathering }

// GetUnknownTime returns when an outcome that was lost with a disk is reported as unknown.
func (e *Entry) GetUnknownTime() time.Duration {
	return max(e.DueAt+UnknownTimeout, e.UnknownNotBefore)
}

// GetSaved returns the state on disk, or nil. The caller must not modify or keep it.
func (e *Entry) GetSaved() *decision.Record { return e.saved }

// MarkDirty follows a change of Latest that needs a write. Table.QueueWrite must follow.
func (e *Entry) MarkDirty() { e.isDirty = true }

// HasPendingWrite reports whether some change that needs a write is not yet on disk.
func (e *Entry) HasPendingWrite() bool { return e.isDirty || e.isQueued || e.isWriting || e.isRefused }

// IsInputSaved reports whether all that callers have added is on disk: a live decision's spec and vote, the result, the
// conflicting result and the resolution.
func (e *Entry) IsInputSaved() bool {
	if e.IsLive() && (e.saved == nil || e.member.GetLatest().Vote != e.member.GetSaved().Vote) {
		return false
	}
	saved, latest := cmp.Or(e.saved, &e.Latest), &e.Latest
	return saved.Result == latest.Result && saved.Resolution == latest.Resolution && saved.HasConflictingResult == latest.HasConflictingResult
}

// BuildRecord returns Latest as it is to be stored.
func (e *Entry) BuildRecord() decision.Record {
	record := e.Latest
	if !e.IsLive() {
		return record
	}
	if record.Durable = e.member.GetLatest(); record.Outcome == protocol.OutcomeGo {
		record.CountOwnResult(e.getSelfID())
	}
	if record.Execution == decision.ExecutionScheduled || record.Execution == decision.ExecutionDue {
		record.Execution = decision.ExecutionNone
	}
	if record.Finished = IsResolved(&record); record.Finished {
		record.Timers = decision.SavedTimers{}
	}
	return record
}

// GetDisclosable returns the state that other members may be told, or nil. Of a live decision that is a GO whose execution is
// on disk, with the other members' results, which need no write.
func (e *Entry) GetDisclosable() *decision.Record {
	switch {
	case e.IsLive() && (e.saved == nil || e.saved.Execution != decision.ExecutionExecuted):
		return nil
	case e.IsLive() && !e.HasPendingWrite():
		return new(e.BuildRecord())
	default:
		return e.saved
	}
}

// GetReleasedResult is Member.GetResult for a live entry, except that an early GO waits for its own write. With only level K
// on disk, a restarted member shows GO from the time of execution on.
func (e *Entry) GetReleasedResult(now clock.Now) (protocol.Outcome, protocol.Group) {
	if saved := e.member.GetSaved(); e.phase == PhaseDeciding && saved.Outcome == protocol.OutcomeNone && saved.Level <= e.Latest.Threshold && now.Mono < e.DueAt {
		return protocol.OutcomeNone, protocol.GroupNone
	}
	return e.member.GetResult()
}

// EstimateTimes derives the times of record from the wall clock, or for an open one from the timers of an earlier process.
func (t *Table) EstimateTimes(now clock.Now, record *decision.Record) (times Times) {
	spec := &record.Spec
	createdAt := now.ToMono(spec.ID.CreatedAt())
	if t.Origin.IsOpenSinceBeforeStart(record) {
		createdAt = t.config.Dater.EstimateCreationTime(now, spec)
	}
	// The decision exists, so it is not in the future, even if the wall clock is years behind.
	times.DeadlineAt = min(createdAt, now.Mono+2*t.config.MaxClockError) + spec.Deadline
	executeAt := times.DeadlineAt - record.GetLead()
	endAt := executeAt
	// The level on an old disk may be lower than the claimed one, and then ends while the group still creates levels.
	if !t.Origin.IsSuspect(record) {
		endAt -= record.ExecuteAt().Sub(record.EndAt())
	}
	times.DueAt, times.DiscloseAt = max(endAt, now.Mono), max(endAt+t.config.MaxClockError, now.Mono)
	times.UnsavedAt, times.OverdueAt = times.DueAt+ReportTimeout, t.GetOverdueTime(now, record, executeAt)
	return times
}

// GetOverdueTime returns Times.OverdueAt for an execution at executeAt.
func (t *Table) GetOverdueTime(now clock.Now, record *decision.Record, executeAt time.Duration) time.Duration {
	overdueAt := max(executeAt+t.GetResultTime(), now.Mono)
	if record.Finished {
		return overdueAt
	}
	return max(overdueAt, t.Origin.StartedAt+AbstainDelay)
}

// GetResultTime returns the time from execution to the unconfirmed alarm.
func (t *Table) GetResultTime() time.Duration {
	return decision.ExecuteWindow + t.config.ConfirmTimeout
}

package decision

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Reason says why a member has its outcome.
type Reason string

// Reasons.
const (
	ReasonNone             Reason = ""
	ReasonThresholdReached Reason = "threshold_reached"
	// ReasonVetoed means that a member, named in HeldUpBy, voted NO.
	ReasonVetoed Reason = "vetoed"
	// ReasonNoLocalVote means that this station's controller did not vote by vote_by.
	ReasonNoLocalVote Reason = "no_local_vote"
	// ReasonVotesMissing means that not every YES arrived.
	ReasonVotesMissing Reason = "votes_missing"
	// ReasonUnreachable means that all voted YES, but the members in HeldUpBy were unreachable when the levels had to start.
	ReasonUnreachable Reason = "unreachable"
	// ReasonBelowThreshold means that all voted YES, but too few levels completed in time.
	ReasonBelowThreshold Reason = "below_threshold"
	ReasonRestarted      Reason = "restarted"
	ReasonClockOffset    Reason = "clock_offset"
	ReasonRiskCeiling    Reason = "risk_above_ceiling"
	ReasonDraining       Reason = "draining"
	// ReasonUnsupported means that the spec has a field that this station's release does not know.
	ReasonUnsupported Reason = "unsupported"
	// ReasonOverloaded occurs only in records of earlier versions.
	ReasonOverloaded Reason = "overloaded"
	// ReasonCancelled means that a member, named in HeldUpBy, cancelled before it claimed a level.
	ReasonCancelled Reason = "cancelled"
	// ReasonRefused means that the opening call failed after the proposal had left the initiator.
	ReasonRefused Reason = "refused"
	// ReasonNoController means that this station held the group back because no controller was connected.
	ReasonNoController Reason = "no_controller"
	// ReasonCloned means that a second live process holds the key of the member in HeldUpBy.
	ReasonCloned Reason = "cloned"
	// ReasonKeyRevoked means that this station's fleet lost the key of a member, or of the opening centre, while the decision ran.
	ReasonKeyRevoked Reason = "key_revoked"
	// ReasonDuplicate means that the member in HeldUpBy holds another attempt of the same action, which
	// has switched or still may. Note is its ID.
	ReasonDuplicate Reason = "duplicate"
	// ReasonRecovered means that the outcome was proven by other members after a disk loss.
	ReasonRecovered Reason = "recovered_from_group"
	// ReasonDiskLost accompanies StatusUnknown.
	ReasonDiskLost Reason = "disk_lost"
)

// Execution is the state of the execute command at one member.
type Execution string

// Execution states.
const (
	// ExecutionNone means no GO so far, or a test decision.
	ExecutionNone Execution = ""
	// ExecutionScheduled means GO, with execute_at still ahead. It is never stored.
	ExecutionScheduled Execution = "scheduled"
	// ExecutionDue means that execute was issued and no controller has taken it yet. It is never stored.
	ExecutionDue Execution = "due"
	// ExecutionExecuted means that a controller was handed execute inside the window. Only a Result
	// says what the equipment did.
	ExecutionExecuted Execution = "executed"
	// ExecutionMissed means GO, and that provably no controller was handed execute inside the window.
	ExecutionMissed Execution = "missed"
	// ExecutionUnknown means GO, and that a crash or a disk loss may have erased the record of execution.
	ExecutionUnknown Execution = "unknown"
)

// MemberReport is a copy of what another member saved.
type MemberReport struct {
	Station fleet.StationID
	protocol.Durable
	Group     protocol.Group
	Execution Execution
	Result    Result
	// VotedAt and ResultAt are those of the member's Record. Only an inspection collects them.
	VotedAt, ResultAt time.Time
}

// ClockID identifies the origin of a monotonic clock, and so one boot of one machine. Zero matches no clock.
type ClockID uint64

// SavedTimers ties a decision to a monotonic clock, so that a later process of the same boot has the same timers.
type SavedTimers struct {
	ClockID ClockID
	// ExecutedAt is the last handover of execute, or zero.
	CreatedAt, ExecutedAt time.Duration
}

// Record is everything that a member stores about a decision.
type Record struct {
	Spec Spec
	// Threshold is K. It is secret until a member closes, and zero if this member never learned it.
	Threshold protocol.Level
	protocol.Durable
	// FirstCutoff is the start of the level schedule, which the initiator chooses once, with its claim of
	// level 0. It is saved with level 1 at the latest, and is zero while unknown and with a fixed execution time.
	FirstCutoff time.Duration
	Reason      Reason
	Group       protocol.Group
	Execution   Execution
	// HeldUpBy is the member that vetoed, or the members that the last level was waiting for.
	HeldUpBy protocol.MemberSet
	// Note is the reason that the member in HeldUpBy gave for its NO or its cancellation.
	Note string
	// OpenedBy is set at the initiator only, and CancelledBy at a member that has saved a cancellation. Both are token names.
	OpenedBy, CancelledBy string
	// VotedAt and ResultAt are when this station's controller voted and reported, in whole milliseconds, or zero.
	VotedAt, ResultAt time.Time
	// Result is the report of this station's controller.
	Result Result
	// Switched and Failed are the members, this one included, that are known to have that Result on disk.
	Switched, Failed protocol.MemberSet
	// SavedGo, SavedNoGo and Missed are the members that reconciliation has shown to have GO, another
	// outcome, or ExecutionMissed on disk.
	SavedGo, SavedNoGo, Missed protocol.MemberSet
	Confirmation               Confirmation
	Reports                    []MemberReport
	// Resolution is nil unless an operator has resolved the decision.
	Resolution *Resolution
	// WasUnsaved and WasUnconfirmed outlast their alarms, which a control centre may not have received yet.
	WasUnsaved, WasUnconfirmed bool
	// WasUncertain means that Group has been uncertain, so that a unanimous one had a reconciled event.
	WasUncertain bool
	// AlarmedAt is when reconciliation last raised an alarm, in whole milliseconds, or zero.
	AlarmedAt time.Time
	// WasLate goes with ExecutionMissed if execute was handed over, and may have been outside the window.
	WasLate bool
	// IsTimeUnverified means that execute may have been handed over, and that nothing has ruled out a pause of the machine before it.
	// A GO with no Execution implies it, so the handover waits for no write.
	IsTimeUnverified bool
	// TimeUnverifiedBy is the members that are known to have no means left to verify the time of their execution.
	TimeUnverifiedBy protocol.MemberSet
	// UnverifiedTimerMembers reported results that no clock sample accompanied. Their timers may yet show a pause before the execution.
	UnverifiedTimerMembers protocol.MemberSet
	// Timers is zero in a finished record.
	Timers SavedTimers
	// HasConflictingResult means that a controller's report was refused, and contradicts Result or Outcome.
	HasConflictingResult bool
	// Conflicting is the members that reconciliation has shown to have HasConflictingResult on disk.
	Conflicting protocol.MemberSet
	// Abstained is the members without GO whose outcome rests only on what a restart found on their disk, which a
	// rollback can have lowered. FarBelowThreshold is those of them that found no YES, or a level below K-1.
	Abstained, FarBelowThreshold protocol.MemberSet
	// IdempotencyKey and RequestDigest are set at the initiator only, and the key only for KeyScopeInitiator.
	IdempotencyKey string
	RequestDigest  uint64
	// HasNewKey is set at the initiator of a request with KeyUseFirst.
	HasNewKey bool
	// MaxWallTime is set by Archive.ScanRecords and never stored. It is the latest time that the station had
	// sampled from its wall clock when it stored this version, or zero.
	MaxWallTime time.Time
	// Finished means that the station has no work left on the decision. Unfinished records are
	// handed to the engine at start.
	Finished bool
}

// MarkCancelled shows cancellation in a record that has no GO. CancelledBy names only the first caller, and the note of a veto stays.
func (r *Record) MarkCancelled(cancellation *ActionCancellation) (isChanged bool) {
	previousCaller, previousNote := r.CancelledBy, r.Note
	r.CancelledBy = cmp.Or(r.CancelledBy, cancellation.Caller)
	if r.Reason != ReasonVetoed {
		r.Note = cmp.Or(r.Note, cancellation.Note)
	}
	return r.CancelledBy != previousCaller || r.Note != previousNote
}

// IsUnresolvedIncident reports whether the record leaves equipment in doubt, so that a controller keeps its interlock until a resolution.
func (r *Record) IsUnresolvedIncident() bool {
	hasOpenResult := r.Confirmation == ConfirmationFailed || r.Confirmation == ConfirmationUnconfirmed || r.HasConflictingResult || r.Execution == ExecutionMissed
	hasOpenGroup := r.Outcome == protocol.OutcomeNone || r.Group == protocol.GroupSplit || r.Group == protocol.GroupUncertain
	return r.Resolution == nil && !r.Spec.Test && (hasOpenResult || hasOpenGroup || r.Missed|r.TimeUnverifiedBy|r.Conflicting != 0)
}

// LevelUpdate raises Record.Level of a stored, unfinished record.
type LevelUpdate struct {
	ID    ID
	Level protocol.Level
}

// DrainMark is a change to the stored Recovered.WasDrained.
type DrainMark uint8

// Drain marks. The values are part of the disk format.
const (
	DrainUnchanged DrainMark = iota
	DrainSet
	DrainCleared
)

// Apply returns the stored value after the change.
func (m DrainMark) Apply(wasDrained bool) bool {
	return m == DrainSet || m == DrainUnchanged && wasDrained
}

// CatchUpWindow is how long before a disk loss a settled decision can have its deadline and still be recovered unasked.
const CatchUpWindow = 10 * time.Minute

// DiskOrigin says whether the latest loss was only the station's first boot.
type DiskOrigin uint8

// Disk origins. The values are stored.
const (
	DiskOriginUnknown DiskOrigin = iota
	DiskOriginFirstBoot
	DiskOriginReplacement
)

// DiskLoss describes the decisions within retention that a disk may lack. The zero value means none.
type DiskLoss struct {
	// Until is the latest creation time of such a decision.
	Until time.Time
	// IsReplacement is false if nothing distinguishes the loss from the station's first boot.
	IsReplacement bool
}

// Batch is one atomic write, followed by one sync. A decision appears at most once in it.
type Batch struct {
	Records []Record
	Levels  []LevelUpdate
	// Actions has each action at most once.
	Actions []SavedAction
	Keys    []KeyBinding
	// LostBefore, unless zero, replaces the stored Recovered.LostBefore.
	LostBefore time.Time
	// DiskOrigin goes with LostBefore.
	DiskOrigin DiskOrigin
	// HistoryGap, unless nil, goes with LostBefore too. A crash may lose it although the rest of the batch is saved.
	HistoryGap *HistoryGap
	DrainMark  DrainMark
	// CrashFreeSince goes with DrainSet.
	CrashFreeSince time.Time
	// DrainedAt goes with DrainSet too. A crash may lose it although the rest of the batch is saved.
	DrainedAt time.Time
}

// Recovered is what a station finds on its disk at start.
type Recovered struct {
	Unfinished []Record
	// DiskLost means that the disk is empty or a restored copy, and that no Batch.LostBefore has
	// been saved since.
	DiskLost bool
	// LostBefore is the latest time up to which an earlier start found writes to be lost.
	LostBefore time.Time
	DiskOrigin DiskOrigin
	// HistoryGap is nil if the disk serves no list or export, as in the simulator. The station then checks no history.
	HistoryGap *HistoryGap
	// WasDrained means that the previous process was refusing every new decision when it stopped.
	WasDrained bool
	// CrashFreeSince is, if WasDrained, the start since which every process has ended in a drain. Earlier formats leave it zero.
	CrashFreeSince time.Time
	// DrainedAt is, if WasDrained, when the last drain was saved. It may be earlier, or zero.
	DrainedAt time.Time
	// DroppedUntil is the latest creation time of a record that a damaged block may have held, or zero.
	DroppedUntil time.Time
	// PrunedUntil is the latest creation time of a record that retention has deleted, or zero.
	PrunedUntil time.Time
}

// ErrRecordsLost means that a damaged block of the archive may have held the requested records.
var ErrRecordsLost = errors.New("a damaged block of the archive was dropped")

// InvalidRecordError means that a batch was not written because the store cannot take its record or level of ID.
type InvalidRecordError struct {
	ID    ID
	Cause error
}

func (e *InvalidRecordError) Error() string {
	return fmt.Sprintf("invalid batch: decision %s: %v", e.ID, e.Cause)
}

func (e *InvalidRecordError) Unwrap() error { return e.Cause }

// Archive is read access to stored records. A read may return a write whose sync has not completed,
// so the engine reads only decisions that it does not hold in memory.
type Archive interface {
	ActionArchive
	FindRecord(id ID) (record Record, found bool, err error)
	FindIdempotencyKey(key string) (id ID, found bool, err error)
	// ListTagged returns the IDs of the records that are indexed under tag, in increasing order.
	ListTagged(tag Tag) ([]ID, error)
	// ScanRecords visits records with IDs at or above from, in order, until visit returns false.
	ScanRecords(from ID, visit func(Record) bool) error
}

// TruncateTime returns t as it is stored.
func TruncateTime(t time.Time) time.Time { return t.Truncate(time.Millisecond).UTC() }

package decision

import (
	"strconv"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Status is the outcome as a controller sees it: a saved outcome, or the reason that there is none.
type Status string

// Statuses.
const (
	StatusPending   Status = "pending"
	StatusGo               = Status(protocol.OutcomeGo)
	StatusNoGo             = Status(protocol.OutcomeNoGo)
	StatusAbstained        = Status(protocol.OutcomeAbstained)
	// StatusUnsaved means that the member closed, but the disk has not confirmed its outcome.
	StatusUnsaved Status = "unsaved"
	// StatusRecovering means that the station is asking the group about a decision from before its start.
	StatusRecovering Status = "recovering"
	// StatusUnknown means that the outcome was lost with a disk, and nothing proves it.
	StatusUnknown Status = "unknown"
	// StatusExpired means that the decision is older than the retention period.
	StatusExpired Status = "expired"
)

// IsSaved reports whether the status is an outcome on disk, which never changes.
func (s Status) IsSaved() bool { return s == StatusGo || s == StatusNoGo || s == StatusAbstained }

// View is what a controller may see of a decision. It never reveals a live threshold or level.
type View struct {
	// Spec holds only the ID if the station has no record.
	Spec      Spec
	Vote      protocol.Vote
	Status    Status
	Reason    Reason
	HeldUpBy  []fleet.StationID
	Group     protocol.Group
	Execution Execution
	// Lead is how long before the spec's deadline the group executes at the latest, and Skew how much earlier
	// this member does. Both are zero unless Status is StatusGo.
	Lead, Skew time.Duration
	// MissedBy lists the members that are known to have missed execution.
	MissedBy []fleet.StationID
	// WasUncertain and WasUnconfirmed are those of Record. With them, an event may have followed long after the execution.
	WasUncertain, WasUnconfirmed bool
	// WasLate is that of Record.
	WasLate bool
	// TimeUnverifiedBy is that of Record.
	TimeUnverifiedBy []fleet.StationID
	// MissingVotes lists, while Status is pending, the members whose YES this station has not heard of.
	MissingVotes []fleet.StationID
	// Unreachable lists, while Status is pending, the members that their relays cannot reach.
	Unreachable []fleet.StationID
	// The next fields are those of Record.
	Note, OpenedBy, CancelledBy string
	VotedAt, ResultAt           time.Time
	Result                      Result
	Confirmation                Confirmation
	Resolution                  *Resolution
	// FailedBy lists the members that are known not to have switched, and Unreported the others with
	// no known result, once Confirmation is failed or unconfirmed.
	FailedBy, Unreported []fleet.StationID
	// ConflictingResultBy lists the members with Record.HasConflictingResult. A station knows only of itself.
	ConflictingResultBy []fleet.StationID
	// The next fields are set at a control centre only. Members is in the order of Spec.Members, and
	// ChangedAt is when the centre last learned something.
	Members        []MemberState
	ChangedAt      time.Time
	AcknowledgedBy string
	// IsResolutionInDoubt means that an alarm has followed Resolution, and is open.
	IsResolutionInDoubt bool
}

// ExecuteAt returns this member's time of execution, or the latest possible one until that may be shown.
func (v *View) ExecuteAt() time.Time { return v.Spec.ExecuteAt().Add(-v.Lead - v.Skew) }

// ExecuteNotAfter returns the end of the execution window that starts at ExecuteAt.
func (v *View) ExecuteNotAfter() time.Time { return v.ExecuteAt().Add(ExecuteWindow) }

// GetLastWindowEnd returns when the last member's execution window closes at the latest.
func (v *View) GetLastWindowEnd() time.Time { return v.ExecuteNotAfter().Add(v.Skew) }

// NewView describes a saved record, as seen at the station self.
func NewView(record *Record, self fleet.StationID) View {
	view := View{
		Spec: record.Spec, Vote: record.GetPublishedVote(), Status: Status(record.Outcome),
		Reason: record.Reason, Group: record.Group, Execution: record.Execution,
		HeldUpBy: record.Spec.ListMembers(record.HeldUpBy),
		Note:     record.Note, OpenedBy: record.OpenedBy, CancelledBy: record.CancelledBy,
		VotedAt: record.VotedAt, ResultAt: record.ResultAt, Result: record.Result, Confirmation: record.Confirmation,
		Resolution: record.Resolution,
	}
	if record.Outcome == protocol.OutcomeNone {
		view.Status = StatusUnknown
	}
	// A GO can be recovered from the group before its threshold.
	if record.Outcome == protocol.OutcomeGo && record.Threshold != 0 {
		view.Lead, view.Skew = record.GetLead(), record.Skew
	}
	if record.Confirmation == ConfirmationFailed || record.Confirmation == ConfirmationUnconfirmed {
		view.FailedBy = record.Spec.ListMembers(record.GetNotSwitched())
		view.Unreported = record.Spec.ListMembers(record.GetUnreported() &^ record.GetNotSwitched())
	}
	selfIndex, _ := record.Spec.FindMember(self)
	missed, conflicting := record.GetMissed(self), record.Conflicting
	// A record that was recovered after every member had lost its disk has these facts only in its resolutions.
	for resolution := record.Resolution; resolution != nil; resolution = resolution.Next {
		missed, conflicting = missed|resolution.KnownMissed, conflicting|resolution.KnownConflicting
	}
	view.MissedBy = record.Spec.ListMembers(missed)
	view.WasUncertain, view.WasUnconfirmed, view.WasLate = record.WasUncertain, record.WasUnconfirmed, record.WasLate
	view.TimeUnverifiedBy = record.Spec.ListMembers(record.TimeUnverifiedBy)
	if record.HasConflictingResult || conflicting.Has(selfIndex) {
		view.ConflictingResultBy = []fleet.StationID{self}
	}
	return view
}

// GetMissed returns the members that are known, at the station self, to have missed execution.
func (r *Record) GetMissed(self fleet.StationID) protocol.MemberSet {
	missed := r.Missed
	addMember := func(station fleet.StationID, execution Execution) {
		if index, isMember := r.Spec.FindMember(station); isMember && execution == ExecutionMissed {
			missed |= protocol.OnlyMember(index)
		}
	}
	addMember(self, r.Execution)
	for _, report := range r.Reports {
		addMember(report.Station, report.Execution)
	}
	return missed
}

// Inspection is the full account of a decision after its deadline.
type Inspection struct {
	View      View
	Threshold protocol.Level
	// Reports has this station's own state and that of every member that has answered.
	Reports []MemberReport
}

// EventType is the type of an Event.
type EventType string

// Event types.
const (
	// EventProposed asks the controller for its vote. The initiator gets it too.
	EventProposed EventType = "proposed"
	// EventDecided announces a saved outcome.
	EventDecided EventType = "decided"
	// EventUnsaved says that the deadline passed with the outcome not on disk.
	EventUnsaved EventType = "unsaved"
	// EventExecute tells the controller to switch now.
	EventExecute EventType = "execute"
	// EventMissed is the alarm that Event.Member saved GO and did not execute.
	EventMissed EventType = "missed"
	// EventTimeUnverified is the alarm that Event.Member has executed, and cannot show that it did so inside the window.
	EventTimeUnverified EventType = "time_unverified"
	// EventSplit is the alarm that the group's saved outcomes differ.
	EventSplit EventType = "split"
	// EventReconciled says that an uncertain group turned out unanimous.
	EventReconciled EventType = "reconciled"
	// EventCompleted says that every member has reported that it switched.
	EventCompleted = EventType(ConfirmationCompleted)
	// EventFailed is the alarm that the members in View.FailedBy did not switch.
	EventFailed = EventType(ConfirmationFailed)
	// EventUnconfirmed is the alarm that the results of the members in View.Unreported are overdue.
	// EventCompleted or EventFailed may follow.
	EventUnconfirmed = EventType(ConfirmationUnconfirmed)
	// EventResolved says that an operator has closed the incident. See View.Resolution.
	EventResolved EventType = "resolved"
	// EventUncertain, EventConflictingResult and EventConflictingResolution announce those alarms of a control centre. A station has none.
	EventUncertain             EventType = "uncertain"
	EventConflictingResult     EventType = "conflicting_result"
	EventConflictingResolution EventType = "conflicting_resolution"
)

// Event is a notification for the controller.
type Event struct {
	Type EventType
	View View
	// Member is set for EventMissed, EventTimeUnverified and the conflicts, and for each EventFailed after the first.
	Member fleet.StationID
}

// FormatID returns the event's ID, which is the same after a restart.
func (e *Event) FormatID() string {
	id := e.View.Spec.ID.String() + "." + string(e.Type)
	if e.Member != 0 {
		id += "." + strconv.FormatUint(uint64(e.Member), 10)
	}
	return id
}

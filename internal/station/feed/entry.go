// Package feed is the protocol between stations and control centres, and a station's side of it.
//
// A station sends each centre reports: its health, and an entry for each decision that changed. The
// centre acknowledges a report once it is on disk. A centre sends calls, such as to open a decision,
// and the station replies. Every message may be lost, repeated or reordered. Nothing that a centre
// does or omits delays a decision. docs/operating/centre.md states the guarantees.
package feed

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// GroupState is what is known of a decision's whole group.
type GroupState struct {
	Group        protocol.Group
	Confirmation decision.Confirmation
	// Threshold is zero until some member has a saved outcome.
	Threshold protocol.Level
	// Lead is decision.Record.GetLead, from a closed member that knows it and cannot exclude a GO. Otherwise it is zero.
	Lead       time.Duration
	Resolution *decision.Resolution
	Details
}

// Details is the part of a GroupState that is empty in the usual entry.
type Details struct {
	HeldUpBy, Missed, Failed protocol.MemberSet
	// Switched is set only while results are missing or failed.
	Switched                    protocol.MemberSet
	Note, OpenedBy, CancelledBy string
	// Conflicting is decision.View.ConflictingResultBy.
	Conflicting protocol.MemberSet
	// TimeUnverified is decision.View.TimeUnverifiedBy.
	TimeUnverified protocol.MemberSet
	// Raised has the alarms that have ended, since that can happen before their delivery.
	Raised TransientAlarms
}

// TransientAlarms is a set of the alarms that can end by themselves.
type TransientAlarms uint8

// The values are part of the disk format.
const (
	RaisedUnsaved TransientAlarms = 1 << iota
	RaisedUnconfirmed
	// RaisedLate means that some member has decision.MemberState.WasLate.
	RaisedLate
	allTransientAlarms = RaisedUnsaved | RaisedUnconfirmed | RaisedLate
)

// Entry is one member's account of one decision. It is immutable once built.
type Entry struct {
	ID decision.ID
	// Spec is nil in most entries, since the initiator's copy suffices.
	Spec *decision.Spec
	Own  decision.MemberState
	GroupState
	// IsReplay means that the entry comes from a scan of the disk, and not from a change.
	IsReplay bool
}

// newViewEntry returns the entry of the station self, which reveals no more than view does.
func newViewEntry(view *decision.View, self fleet.StationID) *Entry {
	spec := view.Spec
	toSet := func(stations []fleet.StationID) (set protocol.MemberSet) {
		for _, station := range stations {
			if index, isMember := spec.FindMember(station); isMember {
				set |= protocol.OnlyMember(index)
			}
		}
		return set
	}
	entry := &Entry{
		ID: spec.ID, Spec: &spec,
		Own: decision.MemberState{
			Vote: view.Vote, Status: view.Status, Reason: view.Reason, Execution: view.Execution,
			Result: view.Result, VotedAt: view.VotedAt, ResultAt: view.ResultAt,
		},
		GroupState: GroupState{Group: view.Group, Confirmation: view.Confirmation, Lead: view.Lead, Resolution: view.Resolution, Details: Details{
			HeldUpBy: toSet(view.HeldUpBy), Missed: toSet(view.MissedBy), Failed: toSet(view.FailedBy), TimeUnverified: toSet(view.TimeUnverifiedBy),
			OpenedBy: view.OpenedBy, CancelledBy: view.CancelledBy, Conflicting: toSet(view.ConflictingResultBy),
		}},
	}
	// Every member holds the note. Two copies reach the centre even if one station is lost.
	senders := entry.HeldUpBy | toSet([]fleet.StationID{spec.ID.Initiator()})
	if senders&(senders-1) == 0 {
		senders |= (senders + 1) &^ senders // The first other member.
	}
	if senders&toSet([]fleet.StationID{self}) != 0 {
		entry.Note = view.Note
	}
	if view.Confirmation == decision.ConfirmationFailed || view.Confirmation == decision.ConfirmationUnconfirmed {
		entry.Switched = protocol.AllMembers(len(spec.Members)) &^ toSet(view.Unreported) &^ entry.Failed
	}
	if view.WasLate {
		entry.Own.WasLate, entry.Raised = true, RaisedLate
	}
	// The centre derives these transient states from the time.
	if view.Execution == decision.ExecutionScheduled || view.Execution == decision.ExecutionDue {
		entry.Own.Execution = decision.ExecutionNone
	}
	if view.Status == decision.StatusRecovering {
		entry.Own.Status = decision.StatusPending
	}
	return entry
}

// NewRecordEntry returns the entry of the station self for a saved record. Until the record has an
// outcome, which means that the member has closed, the entry is independent of level and threshold.
func NewRecordEntry(record *decision.Record, self fleet.StationID) *Entry {
	view := decision.View{Spec: record.Spec, Status: decision.StatusPending, Vote: record.Vote, VotedAt: record.VotedAt, OpenedBy: record.OpenedBy, Resolution: record.Resolution}
	if record.Outcome == protocol.OutcomeNone && !record.Finished {
		return newViewEntry(&view, self)
	}
	view = decision.NewView(record, self)
	entry := newViewEntry(&view, self)
	entry.Own.HasLevel, entry.Own.Level, entry.Threshold = true, record.Level, record.Threshold
	if record.Threshold != 0 && record.Group != protocol.GroupAllNoGo {
		entry.Lead = record.GetLead()
	}
	if record.WasUnsaved {
		entry.Raised |= RaisedUnsaved
	}
	if record.WasUnconfirmed && record.Confirmation != decision.ConfirmationUnconfirmed {
		entry.Raised |= RaisedUnconfirmed
	}
	return entry
}

// IsAlarm reports whether the entry goes before all others.
func (e *Entry) IsAlarm() bool {
	// At a member with GO, an uncertain group becomes unconfirmed.
	isUncertain := e.Group == protocol.GroupUncertain && e.Own.Status != decision.StatusGo
	return isUncertain || e.GetTransientAlarms() != 0 || e.Group == protocol.GroupSplit || e.Missed|e.TimeUnverified|e.Conflicting != 0 || e.Confirmation == decision.ConfirmationFailed
}

// GetTransientAlarms returns those that the entry shows as open or as past.
func (e *Entry) GetTransientAlarms() TransientAlarms {
	alarms := e.Raised
	if e.Own.Status == decision.StatusUnsaved {
		alarms |= RaisedUnsaved
	}
	if e.Confirmation == decision.ConfirmationUnconfirmed {
		alarms |= RaisedUnconfirmed
	}
	return alarms
}

// copyWithSpec returns e with spec, which may be nil.
func (e *Entry) copyWithSpec(spec *decision.Spec) *Entry {
	copied := *e
	copied.Spec = spec
	return &copied
}

// estimateBytes returns the approximate encoded length.
func (e *Entry) estimateBytes() int {
	const plainBytes, specBytes = 18, 32
	if e.Spec == nil {
		return plainBytes
	}
	return plainBytes + specBytes + 2*len(e.Spec.Members) + len(e.Spec.Action)
}

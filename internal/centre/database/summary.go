package database

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// Summary is everything that a centre knows of one decision.
type Summary struct {
	ID decision.ID
	// Spec is nil until some entry has brought it.
	Spec *decision.Spec
	// Stations is Spec.Members, or the stations that have reported while Spec is nil. States is parallel to it.
	Stations []fleet.StationID
	States   []decision.MemberState
	// Reason is the most specific one that a member gave. HeldUpBy and Note belong to it.
	Reason decision.Reason
	feed.GroupState
	firstTimeouts firstTimeoutReports
	// ChangedAt is when the centre last stored a change.
	ChangedAt time.Time
	// IsOverdue means that the centre's own timer has expired, and that missing reports are an alarm.
	IsOverdue bool
	// Alarms is in order of onset. AcknowledgedBy is the last token that acknowledged one.
	Alarms         []Alarm
	AcknowledgedBy string
}

// selectMembers returns the indexes of the states that match.
func (s *Summary) selectMembers(matches func(*decision.MemberState) bool) (set protocol.MemberSet) {
	for index := range s.States {
		if matches(&s.States[index]) {
			set |= protocol.OnlyMember(index)
		}
	}
	return set
}

// selectStations returns the indexes of those of stations that s lists.
func (s *Summary) selectStations(stations ...fleet.StationID) (set protocol.MemberSet) {
	for index, station := range s.Stations {
		if slices.Contains(stations, station) {
			set |= protocol.OnlyMember(index)
		}
	}
	return set
}

// GetStatus returns go if any member has GO, no_go if some member has another saved outcome, and otherwise pending.
func (s *Summary) GetStatus() decision.Status {
	switch {
	case s.Group == protocol.GroupAllGo || s.Group == protocol.GroupSplit || s.selectMembers(hasGo) != 0:
		return decision.StatusGo
	case s.selectMembers(hasSavedOutcome) != 0:
		return decision.StatusNoGo
	default:
		return decision.StatusPending
	}
}

// ExecuteAt returns when the members with GO execute, or the latest such time until one has reported it. It requires Spec.
func (s *Summary) ExecuteAt() time.Time { return s.Spec.ExecuteAt().Add(-s.Lead) }

func hasGo(state *decision.MemberState) bool { return state.Status == decision.StatusGo }

func hasSavedOutcome(state *decision.MemberState) bool { return state.Status.IsSaved() }

// codeFields describes the stored form of everything but the ID.
func (s *Summary) codeFields(c *codec.Coder) {
	codec.Optional(c, &s.Spec, func(spec *decision.Spec) { feed.CodeSpec(c, spec, s.ID) })
	if s.Spec == nil {
		codec.Slice(c, &s.Stations, protocol.MaxMembers, func(station *fleet.StationID) { codec.Unsigned(c, station, uint64(fleet.MaxStationID)) })
	} else {
		s.Stations = s.Spec.Members
	}
	if c.IsDecoding() {
		s.States = make([]decision.MemberState, len(s.Stations))
	}
	var members feed.MemberCoder
	for index := range s.States {
		members.CodeState(c, &s.States[index], s.ID)
	}
	feed.CodeReason(c, &s.Reason)
	feed.CodeGroupState(c, &s.GroupState)
	var format1Acknowledged alarm.Set
	codec.Unsigned(c, &format1Acknowledged, 1<<alarm.DecisionTypeCount-1)
	c.Text(&s.AcknowledgedBy, decision.MaxCallerBytes)
	c.Time(&s.ChangedAt)
	if c.IsDecoding() && !c.HasInput() {
		s.restoreFormat1Alarms(format1Acknowledged)
		return
	}
	c.Flags(&s.IsOverdue)
	codec.Slice(c, &s.Alarms, maxAlarms, func(occurrence *Alarm) { occurrence.codeFields(c) })
	if s.firstTimeouts.isRecorded || c.HasInput() {
		s.firstTimeouts.codeFields(c)
	}
}

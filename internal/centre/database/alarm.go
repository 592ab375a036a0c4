package database

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// AlarmType is a kind of alarm about a decision, most severe first. The values are part of the disk format.
type AlarmType uint8

// Alarm types.
const (
	AlarmSplit AlarmType = iota
	AlarmFailed
	AlarmMissed
	AlarmUnconfirmed
	AlarmUnsaved
	AlarmUncertain
	AlarmTypeCount
)

func (t AlarmType) String() string {
	return [AlarmTypeCount]string{"split", "failed", "missed", "unconfirmed", "unsaved", "uncertain"}[t]
}

// AlarmSet has one bit for each AlarmType.
type AlarmSet uint8

const allAlarms AlarmSet = 1<<AlarmTypeCount - 1

// Has reports whether alarm is in the set.
func (s AlarmSet) Has(alarm AlarmType) bool { return s&(1<<alarm) != 0 }

// ListAlarmStations returns, for each type of alarm whose cause holds, the members that it concerns.
func (s *Summary) ListAlarmStations() (stations [AlarmTypeCount][]fleet.StationID) {
	if s.Spec == nil {
		return stations
	}
	view := s.BuildView(time.Time{})
	listMembers := func(matches func(*decision.MemberState) bool) []fleet.StationID {
		return s.Spec.ListMembers(s.selectMembers(matches))
	}
	switch view.Group {
	case protocol.GroupSplit:
		stations[AlarmSplit] = s.Stations
	case protocol.GroupUncertain:
		stations[AlarmUncertain] = listMembers(func(state *decision.MemberState) bool { return !state.Status.IsSaved() })
	}
	switch view.Confirmation {
	case decision.ConfirmationFailed:
		stations[AlarmFailed] = view.FailedBy
	case decision.ConfirmationUnconfirmed:
		stations[AlarmUnconfirmed] = view.Unreported
	}
	if view.Confirmation != decision.ConfirmationCompleted {
		stations[AlarmMissed] = view.MissedBy
	}
	stations[AlarmUnsaved] = listMembers(func(state *decision.MemberState) bool { return state.Status == decision.StatusUnsaved })
	return stations
}

// GetOpenAlarms returns the alarms whose cause holds and that no operator has acknowledged.
func (s *Summary) GetOpenAlarms() (open AlarmSet) {
	for alarm, stations := range s.ListAlarmStations() {
		if len(stations) > 0 {
			open |= 1 << alarm
		}
	}
	return open &^ s.Acknowledged
}

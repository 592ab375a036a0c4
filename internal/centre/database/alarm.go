package database

import (
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// maxAlarms is the limit of a key of the history. The facts about a member only accumulate, so each raises a few alarms at most.
const maxAlarms = math.MaxUint16

// Alarm is one occurrence of an alarm about a decision. Its number is its index in Summary.Alarms plus 1.
type Alarm struct {
	Type alarm.Type
	// Members are those that it concerned when it was raised.
	Members protocol.MemberSet
	// EndedAt is when its cause ended, another alarm replaced it, or the decision was resolved.
	RaisedAt, EndedAt, AcknowledgedAt time.Time
	AcknowledgedBy                    string
}

// IsOpen reports whether the alarm still needs an operator.
func (a *Alarm) IsOpen() bool { return a.EndedAt.IsZero() && a.AcknowledgedAt.IsZero() }

func (a *Alarm) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &a.Type, uint64(alarm.DecisionTypeCount-1))
	codec.Unsigned(c, &a.Members, math.MaxUint64)
	for _, at := range []*time.Time{&a.RaisedAt, &a.EndedAt, &a.AcknowledgedAt} {
		c.Time(at)
	}
	c.Text(&a.AcknowledgedBy, decision.MaxCallerBytes)
}

// GetOpenAlarms returns the types of the open alarms. At most one of each type is open.
func (s *Summary) GetOpenAlarms() (open alarm.Set) {
	for _, occurrence := range s.Alarms {
		open |= occurrence.Type.If(occurrence.IsOpen())
	}
	return open
}

// FindAlarmCauses returns, for each type of alarm, the members for which its cause holds. It requires a spec.
func (s *Summary) FindAlarmCauses() (causes [alarm.DecisionTypeCount]protocol.MemberSet) {
	view, all := s.BuildGroupView(time.Time{}), protocol.AllMembers(len(s.States))
	switch {
	case view.Group == protocol.GroupSplit:
		causes[alarm.Split] = all
	case view.Group == protocol.GroupUncertain && !s.Spec.Test:
		causes[alarm.Uncertain] = all&^s.selectMembers(hasSavedOutcome) | s.selectMembers(hasUnprovenNoGo)
	}
	positions := s.findPositions()
	if view.Confirmation == decision.ConfirmationFailed {
		causes[alarm.Failed] = positions.NotSwitched
	}
	if view.Unreported != nil && s.areResultsOverdue() {
		causes[alarm.Unconfirmed] = s.findUnreported(positions)
	}
	causes[alarm.Missed], causes[alarm.ConflictingResult] = positions.Missed, positions.Conflicting
	causes[alarm.TimeUnverified] = s.TimeUnverified
	causes[alarm.Unsaved] = s.selectMembers(func(state *decision.MemberState) bool { return state.Status == decision.StatusUnsaved })
	if s.Resolution != nil {
		found := s.Resolution.FindContradictions(positions)
		for alarmType := range causes {
			causes[alarmType] &= found.Failed
		}
		causes[alarm.Missed], causes[alarm.ConflictingResult], causes[alarm.TimeUnverified] = found.Missed, found.Conflicting, found.TimeUnverified
		// Without GO there is no failed alarm for a member that was entered as switched.
		causes[alarm.ConflictingResolution] = found.Disputed | found.Failed&^causes[alarm.Failed]
	}
	return causes
}

var transientAlarms = [alarm.DecisionTypeCount]feed.TransientAlarms{alarm.Unconfirmed: feed.RaisedUnconfirmed, alarm.Unsaved: feed.RaisedUnsaved}

// updateAlarms raises a new alarm whenever a cause reaches a further member or returns, so that an earlier
// acknowledgement does not cover it. before is the stored version of s.
func (s *Summary) updateAlarms(now time.Time, before *Summary) {
	if s.Spec == nil {
		return
	}
	var previousCauses [alarm.DecisionTypeCount]protocol.MemberSet
	if len(before.Alarms) > 0 {
		previousCauses = before.FindAlarmCauses()
	}
	causes := s.FindAlarmCauses()
	for alarmType := range alarm.DecisionTypeCount {
		var latest *Alarm
		for index := range s.Alarms {
			if occurrence := &s.Alarms[index]; occurrence.Type == alarmType {
				latest = occurrence
			}
		}
		added := causes[alarmType]
		if latest != nil && latest.EndedAt.IsZero() {
			added &^= latest.Members & previousCauses[alarmType]
		}
		if alarmType == alarm.Uncertain && !s.IsOverdue {
			added = 0
		}
		if latest != nil && latest.EndedAt.IsZero() && (causes[alarmType] == 0 || added != 0) {
			latest.EndedAt = now
		}
		if added != 0 {
			s.Alarms = append(s.Alarms, Alarm{Type: alarmType, Members: causes[alarmType], RaisedAt: now})
		} else if latest == nil && s.Raised&transientAlarms[alarmType] != 0 {
			s.Alarms = append(s.Alarms, Alarm{Type: alarmType, RaisedAt: now, EndedAt: now})
		}
	}
}

// isShown reports whether an operator who names the alarms in numbers has seen the one at index. Whoever
// names none has seen at least the decision's first alarms.
func (s *Summary) isShown(index int, numbers []int) bool {
	return slices.Contains(numbers, index+1) || len(numbers) == 0 && s.Alarms[index].RaisedAt.Equal(s.Alarms[0].RaisedAt)
}

// acknowledgeShown closes the open alarms that the operator has seen, and returns their count.
func (s *Summary) acknowledgeShown(now time.Time, numbers []int, caller string) (closedCount int, err error) {
	for _, number := range numbers {
		if number < 1 || number > len(s.Alarms) {
			return 0, decision.NewError(decision.CodeInvalid, "alarms", "decision %s has no alarm %d at this centre", s.ID, number)
		}
	}
	for index := range s.Alarms {
		if occurrence := &s.Alarms[index]; occurrence.IsOpen() && s.isShown(index, numbers) {
			occurrence.AcknowledgedAt, occurrence.AcknowledgedBy, s.AcknowledgedBy = now, caller, caller
			closedCount++
		}
	}
	return closedCount, nil
}

func (s *Summary) checkNoneOpen() error {
	for index, occurrence := range s.Alarms {
		if occurrence.IsOpen() {
			return decision.NewError(decision.CodeConflict, "alarms",
				"alarm %d (%v) was raised at %s, and the request does not name it; review it, and give its number", index+1, occurrence.Type, occurrence.RaisedAt.Format(time.RFC3339))
		}
	}
	return nil
}

// Acknowledge closes the alarms with the given numbers. It fails if only other alarms are open.
func (s *Summary) Acknowledge(now time.Time, numbers []int, caller string) error {
	if closedCount, err := s.acknowledgeShown(now, numbers, caller); closedCount > 0 || err != nil {
		return err
	}
	return s.checkNoneOpen()
}

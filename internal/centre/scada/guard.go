package scada

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// actionFacts is what tells a repeated command from a new order.
type actionFacts struct {
	members *group
	// states is not empty.
	states []centre.MemberActionState
	// views has the action's decisions. A member has just answered for each that is in progress.
	views history
	// otherSwitchOpenedAt is when the newest decision of another action was opened in which the whole group has switched, or zero.
	otherSwitchOpenedAt time.Time
}

// listNamedIDs returns each decision that a member names, once.
func (f *actionFacts) listNamedIDs() (ids []decision.ID) {
	for _, state := range f.states {
		ids = append(ids, state.Decisions...)
	}
	slices.SortFunc(ids, decision.CompareIDs)
	return slices.Compact(ids)
}

// rankMembers returns the members that have answered. Those that name the decision with id come first.
func (f *actionFacts) rankMembers(id decision.ID) []fleet.StationID {
	var naming, others []fleet.StationID
	for _, state := range f.states {
		if slices.Contains(state.Decisions, id) {
			naming = append(naming, state.Member)
		} else {
			others = append(others, state.Member)
		}
	}
	return append(naming, others...)
}

// isInRepeatPeriod allows for a time by a clock that is ahead. One that is far ahead must not refuse commands until then.
func isInRepeatPeriod(at, now time.Time) bool { return now.Sub(at).Abs() < feed.RepeatPeriod }

func newCancelledError(at time.Time) error {
	return fmt.Errorf("the action was cancelled at %s, so a command in the next %v may be a repeat", at.UTC().Format(time.RFC3339), feed.RepeatPeriod)
}

// boundLastResult returns the earliest and the latest possible time of the last result in a decision that has switched or was resolved.
// They differ while the centre lacks the report of a member that has switched.
func (f *actionFacts) boundLastResult(view *decision.View) (earliest, latest time.Time) {
	hasEveryResult := true
	for _, member := range view.Members {
		if hasEveryResult = hasEveryResult && !member.ResultAt.IsZero(); member.ResultAt.After(earliest) {
			earliest = member.ResultAt
		}
	}
	// With max_skew, ExecuteAt can follow every result.
	if earliest.IsZero() {
		earliest = view.ExecuteAt()
	}
	if hasEveryResult || view.Confirmation != decision.ConfirmationCompleted {
		return earliest, earliest
	}
	latest = view.ChangedAt
	for _, state := range f.states {
		if state.Executed == view.Spec.ID && !state.CompletedAt.IsZero() && state.CompletedAt.Before(latest) {
			latest = state.CompletedAt
		}
	}
	return earliest, latest
}

// evaluateCommand returns the decision that a command joins, or why it is refused. With neither, the command opens a decision.
func (f *actionFacts) evaluateCommand(now time.Time) (joined *decision.View, refusal error) {
	var executed *decision.View
	for index := range f.views {
		view := &f.views[index]
		switch state := classifyView(view, now); {
		case !isAttempt(view):
		case state.isInProgress() && strings.HasPrefix(view.OpenedBy, callerPrefix) && slices.Equal(view.Spec.Members, f.members.ids):
			// Of two, the earlier one usually gets the interlocks.
			joined = view
		case state.isInProgress():
			refusal = fmt.Errorf("decision %s, which no master has opened for this group, is in progress", view.Spec.ID)
		case state.mayHaveSwitched() && (executed == nil || view.ExecuteAt().After(executed.ExecuteAt())):
			executed = view
		}
	}
	if joined != nil {
		return joined, nil
	}
	return nil, cmp.Or(refusal, f.checkExecution(executed, now), f.checkMemberCancellations(now))
}

// checkExecution takes the last decision that may have switched, or nil. A device that is out of position soon after it may have
// tripped, and a repeat must not close it onto the fault.
func (f *actionFacts) checkExecution(view *decision.View, now time.Time) error {
	if view == nil {
		return nil
	} else if classifyView(view, now).needsResolution() {
		return fmt.Errorf("decision %s has to be resolved first", view.Spec.ID)
	}
	// An action that was opened before a result ran beside this one, so it has other devices and cannot have reversed it.
	if earliest, latest := f.boundLastResult(view); isInRepeatPeriod(latest, now) && !f.otherSwitchOpenedAt.After(earliest) {
		return fmt.Errorf("decision %s has had its last result in the last %v, so this may be a repeat", view.Spec.ID, feed.RepeatPeriod)
	}
	return nil
}

func (f *actionFacts) checkMemberCancellations(now time.Time) error {
	for _, state := range f.states {
		if isInRepeatPeriod(state.CancelledAt, now) {
			return newCancelledError(state.CancelledAt)
		}
	}
	return nil
}

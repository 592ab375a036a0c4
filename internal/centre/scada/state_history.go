package scada

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func sharesMember(view *decision.View, members []fleet.StationID) bool {
	return slices.ContainsFunc(view.Spec.Members, func(member fleet.StationID) bool { return slices.Contains(members, member) })
}

// concernsGroup reports whether a decision with the action's text belongs to the state of members. A controller that
// takes any group switches the same devices for each, as in a retry without a dead member.
func concernsGroup(view *decision.View, members []fleet.StationID) bool {
	return isShown(view) && (slices.Equal(view.Spec.Members, members) || view.Status != decision.StatusNoGo && sharesMember(view, members))
}

// replaceView returns the relevant decisions of members after a new reading of one.
func (h history) replaceView(view *decision.View, members []fleet.StationID, now time.Time) history {
	h = slices.DeleteFunc(h, func(other decision.View) bool { return other.Spec.ID == view.Spec.ID })
	if concernsGroup(view, members) {
		h = append(h, *view)
		slices.SortFunc(h, func(a, b decision.View) int { return decision.CompareIDs(b.Spec.ID, a.Spec.ID) })
	}
	return h.keepRelevant(now)
}

// keepRelevant returns the decisions that can affect findState again: each that is in progress or unresolved, the newest that has
// switched or was resolved, and the newest NO-GO after that.
func (h history) keepRelevant(now time.Time) (kept history) {
	hasNoGo, hasSwitch := false, false
	for index := range h {
		switch state := classifyView(&h[index], now); {
		case !isShown(&h[index]) || state == StateNone:
		case state.isInProgress() || state.needsResolution():
			kept = append(kept, h[index])
		case hasSwitch || state == StateNoGo && hasNoGo:
		default:
			kept, hasNoGo, hasSwitch = append(kept, h[index]), true, state != StateNoGo
		}
	}
	return kept
}

// findState also returns the decision that has the state, or nil. It returns StateNoGo only if that decision was opened after every
// result of the one before it, and no incident is unresolved.
func (h history) findState(now time.Time) (State, *decision.View) {
	findNewest := func(matches func(State) bool) *decision.View {
		if index := slices.IndexFunc(h, func(view decision.View) bool { return matches(classifyView(&view, now)) }); index >= 0 {
			return &h[index]
		}
		return nil
	}
	last, incident := findNewest(State.mayHaveSwitched), findNewest(State.needsResolution)
	inProgress, noGo := findNewest(State.isInProgress), findNewest(func(state State) bool { return state == StateNoGo })
	shown := last
	switch {
	case last != nil && (last == incident || classifyView(last, now) == StateGo):
	case inProgress != nil:
		shown = inProgress
	case noGo != nil && (last == nil || noGo.Spec.ID.CreatedAt().After(findEndTime(last))):
		shown = cmp.Or(incident, noGo)
	case last == nil:
		return StateNone, nil
	}
	return classifyView(shown, now), shown
}

// findEndTime returns the time of the last result or of the resolution.
func findEndTime(view *decision.View) time.Time {
	times := []time.Time{view.ExecuteAt()}
	for _, member := range view.Members {
		times = append(times, member.ResultAt)
	}
	if view.Resolution != nil {
		times = append(times, view.Resolution.At)
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

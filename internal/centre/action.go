package centre

import (
	"context"
	"slices"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// FindSwitchingAttempt asks the members, because their reports can lag, and then searches those reports.
func (c *Centre) FindSwitchingAttempt(ctx context.Context, id decision.ID) (decision.ID, error) {
	view, err := c.Get(ctx, id)
	if err != nil || view.MaySwitch() {
		return id, err
	}
	if view.Spec.Test {
		return decision.ID{}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stations := c.GetFleet()
	pings := c.startPings(ctx, stations, listFleetMembers(stations, view.Spec.Members), feed.Call{EndedSpec: &view.Spec})
	pings.collectAnswers(preferenceTimeout, func() bool { return pings.maySwitch })
	hasQuorum := func() bool { return hasEnoughAnswers(&view.Spec, pings.members, pings.isAvailable) }
	if pings.collectAnswers(pingTimeout, hasQuorum); pings.maySwitch {
		return pings.attempt, nil
	}
	reported, err := c.findReportedSwitchingAttempt(&view.Spec)
	if !reported.IsZero() || err != nil {
		return reported, err
	}
	if !pings.attempt.IsZero() {
		// A member that this retry leaves out has named it.
		if summary, err := c.db.FindSummary(pings.attempt); summary == nil || summary.Spec == nil {
			return pings.attempt, err
		}
	}
	if !hasQuorum() {
		err = newNoQuorumError(id)
	}
	return decision.ID{}, err
}

// hasEnoughAnswers reports whether a quorum of spec, or each of its members that is still in the fleet, has answered.
func hasEnoughAnswers(spec *decision.Spec, fleetMembers []fleet.StationID, hasAnswered func(fleet.StationID) bool) bool {
	return spec.HasQuorum(hasAnswered) || len(slices.DeleteFunc(slices.Clone(fleetMembers), hasAnswered)) == 0
}

func newNoQuorumError(id decision.ID) error {
	return decision.NewError(decision.CodeTimeout, "", "decision %s is NO-GO, but too few of its members answer to rule out a retry among the others", id)
}

func (c *Centre) findReportedSwitchingAttempt(spec *decision.Spec) (decision.ID, error) {
	var attempts []decision.View
	isRetried := map[decision.ID]bool{}
	for _, tag := range spec.ListTags() {
		summaries, err := c.db.ListTagged(tag)
		if err != nil {
			return decision.ID{}, err
		}
		for _, summary := range summaries {
			view := summary.BuildGroupView(c.config.ReadClock())
			attempts, isRetried[view.Spec.RetryOf] = append(attempts, view), true
		}
	}
	for index := range attempts {
		view := &attempts[index]
		hasEvidence := len(view.ConflictingResultBy) > 0 || view.Resolution.HasSwitched()
		hasEveryMemberFailed := len(view.FailedBy) == len(view.Spec.Members) && len(view.MissedBy) == 0
		// A retry is opened only with the proof that the previous attempt switched nothing.
		if hasEvidence || view.MaySwitch() && !isRetried[view.Spec.ID] && !hasEveryMemberFailed {
			return view.Spec.ID, nil
		}
	}
	return decision.ID{}, nil
}

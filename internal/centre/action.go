package centre

import (
	"cmp"
	"context"
	"slices"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/retry"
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
	pings := c.startSurvey(ctx, &view.Spec)
	pings.collectAnswers(preferenceTimeout, func() bool { return pings.maySwitch })
	if pings.collectAnswers(pingTimeout, func() bool { return pings.maySwitch || pings.checkQuorum() == nil }); pings.maySwitch {
		return pings.attempt, nil
	}
	reported, err := c.findReportedSwitchingAttempt(&view.Spec)
	if !reported.IsZero() || err != nil {
		return reported, err
	}
	// A member that such a retry leaves out has named it.
	for _, named := range pings.namedAttempts {
		if summary, err := c.db.FindSummary(named); summary == nil || summary.Spec == nil {
			return named, err
		}
	}
	if err := pings.checkQuorum(); err != nil {
		return decision.ID{}, err
	}
	return c.denyRetries(ctx, &view.Spec, pings.pingRound)
}

// denyRetries has the members that answered survey vote NO in any retry that a silent one has opened meanwhile. It returns
// one that has reached them first.
func (c *Centre) denyRetries(ctx context.Context, spec *decision.Spec, survey *pingRound) (decision.ID, error) {
	silent := slices.DeleteFunc(slices.Clone(survey.members), survey.isAvailable)
	if len(silent) == 0 {
		return decision.ID{}, nil
	}
	responders := slices.DeleteFunc(slices.Clone(survey.members), func(member fleet.StationID) bool { return !survey.isAvailable(member) })
	pings := c.startPings(ctx, survey.stations, responders, feed.Call{EndedSpec: spec, SilentMembers: silent[:min(len(silent), protocol.MaxMembers)]})
	hasAnswer := func() bool { return slices.ContainsFunc(responders, pings.isAvailable) }
	pings.collectAnswers(preferenceTimeout, func() bool { return pings.maySwitch })
	switch pings.collectAnswers(pingTimeout, hasAnswer); {
	case pings.maySwitch:
		return pings.attempt, nil
	case !hasAnswer():
		return decision.ID{}, decision.NewError(decision.CodeTimeout, "", "no member of decision %s has ruled out a retry that a silent member has opened", spec.ID)
	default:
		return decision.ID{}, nil
	}
}

// actionSurvey asks the members of a NO-GO decision, and of its action's first attempt, for the other attempts.
type actionSurvey struct {
	*pingRound
	attempts []decision.Attempt
	// isCounted is false for a member that must count as silent.
	isCounted func(fleet.StationID) bool
}

// listAttempts returns spec and the reported attempts of its action.
func (c *Centre) listAttempts(spec *decision.Spec) []decision.Attempt {
	attempts := []decision.Attempt{decision.NewAttempt(spec)}
	states, _ := c.listAttemptStates(retry.Selector{Tags: spec.ListTags(), IDs: []decision.ID{spec.RetryOf}}) // With fewer attempts, more members must answer.
	for _, state := range states {
		attempts = append(attempts, state.Attempt)
	}
	return attempts
}

func (c *Centre) startSurvey(ctx context.Context, spec *decision.Spec) actionSurvey {
	attempts, members := c.listAttempts(spec), slices.Clone(spec.Members)
	for _, earliest := range decision.ListEarliestAttempts(attempts) {
		members = append(members, earliest.Members...)
	}
	slices.Sort(members)
	stations := c.GetFleet()
	return actionSurvey{c.startPings(ctx, stations, listFleetMembers(stations, slices.Compact(members)), feed.Call{EndedSpec: spec}), attempts, func(fleet.StationID) bool { return true }}
}

func (s actionSurvey) checkQuorum() error {
	isSilent := func(member fleet.StationID) bool {
		return slices.Contains(s.members, member) && (!s.isAvailable(member) || !s.isCounted(member))
	}
	return decision.CheckQuorum(s.attempts, isSilent, func(member fleet.StationID) bool { return s.isIntact(member) && s.isCounted(member) })
}

// preferConflict returns refusal, which says that nothing has switched, unless request is the retry of an action that may have.
func (c *Centre) preferConflict(ctx context.Context, request *decision.Request, refusal error) error {
	if request.RetryOf.IsZero() {
		return refusal
	}
	other, err := c.FindSwitchingAttempt(ctx, request.RetryOf)
	if err == nil && !other.IsZero() {
		return decision.NewError(decision.CodeConflict, "retry_of", "decision %s is an attempt of the same action, and may switch or have switched equipment", other)
	}
	return cmp.Or(err, refusal)
}

// findSwitchedAttempt returns an attempt of spec's action that is known to have switched equipment, or zero.
func (c *Centre) findSwitchedAttempt(spec *decision.Spec) decision.ID {
	states, _ := c.listAttemptStates(retry.Selector{Tags: spec.ListTags(), IDs: []decision.ID{spec.ID, spec.RetryOf}}) // The station asks again.
	if index := slices.IndexFunc(states, func(state retry.State) bool { return state.HasSwitched }); index >= 0 {
		return states[index].ID
	}
	return decision.ID{}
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

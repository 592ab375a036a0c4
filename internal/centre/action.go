package centre

import (
	"cmp"
	"context"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/station/retry"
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
	// A member of any attempt can open a retry.
	survey := c.startSurvey(ctx, &view.Spec, slices.Clone)
	survey.collectAnswers(preferenceTimeout, func() bool { return survey.maySwitch })
	// A retry that is requested here after this answer is then dated after those of the members.
	defer c.cancellations.addSamples(survey.samples)
	if other, err := c.completeSurvey(&view.Spec, survey); !other.IsZero() || err != nil {
		return other, err
	}
	if !c.GetSelf().CanOperate {
		return c.askAddedMembers(ctx, &view.Spec, survey)
	}
	return c.denyRetries(ctx, &view.Spec, survey)
}

// askAddedMembers repeats survey with the members that its answers name, until they name no further one. A centre that
// only observes cannot stop a retry, so it needs the answer of every station that can have opened one.
func (c *Centre) askAddedMembers(ctx context.Context, spec *decision.Spec, survey actionSurvey) (decision.ID, error) {
	isSilent := func(member fleet.StationID) bool { return !survey.isAvailable(member) }
	for !survey.mayLackMembers && !slices.ContainsFunc(survey.members, isSilent) {
		members := slices.Compact(slices.Sorted(slices.Values(slices.Concat(survey.members, listFleetMembers(survey.stations, survey.addedMembers)))))
		if len(members) == len(survey.members) {
			return decision.ID{}, nil
		}
		survey.pingRound = c.startPings(ctx, survey.stations, members, feed.Call{EndedSpec: spec})
		survey.collectAnswers(preferenceTimeout, func() bool { return survey.maySwitch })
		if other, err := c.completeSurvey(spec, survey); !other.IsZero() || err != nil {
			return other, err
		}
	}
	return decision.ID{}, decision.NewError(decision.CodeTimeout, "", "a silent member may have opened a retry of decision %s, which a centre that only observes cannot stop; ask a member", spec.ID)
}

// completeSurvey waits for a quorum, and returns an attempt that may switch according to its answers or the reports.
func (c *Centre) completeSurvey(spec *decision.Spec, survey actionSurvey) (decision.ID, error) {
	if survey.collectAnswers(pingTimeout, func() bool { return survey.maySwitch || survey.checkQuorum() == nil }); survey.maySwitch {
		return survey.attempt, nil
	}
	reported, err := c.findReportedSwitchingAttempt(spec)
	if !reported.IsZero() || err != nil {
		return reported, err
	}
	// A member that such a retry leaves out has named it.
	for _, named := range survey.namedAttempts {
		if summary, err := c.db.FindSummary(named); summary == nil || summary.Spec == nil {
			return named, err
		}
	}
	return decision.ID{}, survey.checkQuorum()
}

// denyRetries withdraws a quorum from any retry that a station without an answer in survey has opened meanwhile. It returns
// one that has reached them first.
func (c *Centre) denyRetries(ctx context.Context, spec *decision.Spec, survey actionSurvey) (decision.ID, error) {
	isSilent := func(member fleet.StationID) bool { return !survey.isAvailable(member) }
	hasUnaskedMember := survey.mayLackMembers || slices.ContainsFunc(listFleetMembers(survey.stations, survey.addedMembers), isSilent)
	hasSilentMember := hasUnaskedMember || slices.ContainsFunc(survey.attempts, func(attempt decision.Attempt) bool {
		return slices.ContainsFunc(listFleetMembers(survey.stations, attempt.Members), isSilent)
	})
	responders := slices.DeleteFunc(slices.Clone(survey.members), isSilent)
	survey.pingRound = c.startPings(ctx, survey.stations, survey.members, feed.Call{EndedSpec: spec, Responders: responders[:min(len(responders), protocol.MaxMembers)]})
	if hasSilentMember {
		return c.completeSurvey(spec, survey)
	}
	// This round is only for an initiator that no report or answer names, and an earlier version does not answer it.
	if survey.collectAnswers(preferenceTimeout, func() bool { return survey.maySwitch || survey.checkQuorum() == nil }); survey.maySwitch {
		return survey.attempt, nil
	}
	return decision.ID{}, nil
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

// startSurvey asks the members of spec, and of those reported attempts that selectAttempts returns.
func (c *Centre) startSurvey(ctx context.Context, spec *decision.Spec, selectAttempts func([]decision.Attempt) []decision.Attempt) actionSurvey {
	attempts, members := c.listAttempts(spec), slices.Clone(spec.Members)
	for _, attempt := range selectAttempts(attempts) {
		members = append(members, attempt.Members...)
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

package scada

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// searchBatchSize is that of the API's listings.
const searchBatchSize = 256

// maxConcurrentReads limits the rounds that one command has in progress.
const maxConcurrentReads = 4

// history has decisions of one action and group, newest first. The newest alone does not describe the action:
// while one decision holds the interlocks, each further one ends in NO-GO.
type history []decision.View

// isAttempt excludes the decisions that leave their idempotency key to another one.
func isAttempt(view *decision.View) bool {
	return !view.Spec.Test && view.Reason != decision.ReasonRefused && view.Reason != decision.ReasonDuplicate
}

// isShown adds the refused decisions to the attempts. A command may have joined one, and an operator may have cancelled it.
func isShown(view *decision.View) bool {
	return isAttempt(view) || !view.Spec.Test && view.Reason == decision.ReasonRefused
}

func (h history) hasDecision(id decision.ID) bool {
	return slices.ContainsFunc(h, func(view decision.View) bool { return view.Spec.ID == id })
}

// isWithinGroup includes a retry without some of members, which switches the same devices of the others.
func isWithinGroup(view *decision.View, members *group) bool {
	return !slices.ContainsFunc(view.Spec.Members, func(member fleet.StationID) bool { return !slices.Contains(members.ids, member) })
}

// searchHistory returns the reported decisions that can affect a command: the incidents of any age, and the action's decisions in
// searchPeriod back to the last that may have switched, with the GO decisions of other actions since.
func (p *actionPoint) searchHistory(members *group) ([]decision.View, error) {
	now := p.server.readClock()
	found, err := p.server.centre.Alarms.ListIncidentViews()
	for from := (decision.ID{}); err == nil; {
		var views []decision.View
		views, err = p.server.centre.ListWithHint(centre.Hint{Members: members.ids[:1]}, from, searchBatchSize, true)
		for index := range views {
			switch view := &views[index]; {
			case now.Sub(view.Spec.ID.CreatedAt()) > searchPeriod:
				return found, nil
			case !isWithinGroup(view, members):
			case feed.NormalizeAction(view.Spec.Action) == p.text:
				if found = append(found, *view); isAttempt(view) && classifyView(view, now).mayHaveSwitched() {
					return found, nil
				}
			case view.Status == decision.StatusGo:
				found = append(found, *view)
			}
		}
		if len(views) < searchBatchSize {
			break
		}
		from = views[len(views)-1].Spec.ID
	}
	return found, err
}

// fetchFacts asks the members, whose answers hold at a centre that has no report. The reports add what a member has forgotten in a
// restart, or lacks in release 0.5.0.
func (p *actionPoint) fetchFacts(ctx context.Context, members *group) (*actionFacts, error) {
	states, err := p.server.centre.FetchActionStates(ctx, members.ids, p.text)
	if err != nil {
		return nil, err
	}
	facts := &actionFacts{states: states, members: members}
	reported, err := p.searchHistory(members)
	if err != nil {
		return nil, err
	}
	namedIDs := facts.listNamedIDs()
	var views []decision.View
	for _, id := range namedIDs {
		view, err := p.server.centre.GetStored(id)
		if err != nil {
			return nil, err
		}
		views = append(views, view)
	}
	views = append(views, slices.DeleteFunc(reported, func(view decision.View) bool { return slices.Contains(namedIDs, view.Spec.ID) })...)
	slices.SortFunc(views, func(a, b decision.View) int { return decision.CompareIDs(b.Spec.ID, a.Spec.ID) })
	for _, view := range slices.CompactFunc(views, func(a, b decision.View) bool { return a.Spec.ID == b.Spec.ID }) {
		isOwn := func() bool { return feed.NormalizeAction(view.Spec.Action) == p.text }
		// Only a member's answer shows that a decision is still in progress.
		state, isNamed := classifyView(&view, p.server.readClock()), slices.Contains(namedIDs, view.Spec.ID)
		if state.isInProgress() && (isNamed || isOwn() && isWithinGroup(&view, members)) || isNamed && state == StateUnknown {
			// Retention may have deleted an older one, and the reports then have to suffice.
			if fetched, err := p.server.centre.FetchDecision(ctx, view.Spec.ID, facts.rankMembers(view.Spec.ID)); err == nil {
				view = fetched
			} else if p.server.readClock().Sub(view.Spec.ID.CreatedAt()) < searchPeriod {
				return nil, err
			}
		}
		switch {
		case !isShown(&view) || !isWithinGroup(&view, members):
		case isOwn():
			facts.views = append(facts.views, view)
		case slices.Equal(view.Spec.Members, members.ids) && view.Confirmation == decision.ConfirmationCompleted && facts.otherSwitchOpenedAt.IsZero():
			facts.otherSwitchOpenedAt = view.Spec.ID.CreatedAt()
		}
	}
	return facts, nil
}

// checkCancellation reads the saved cancellations of the newest decision, and of those that have changed in feed.RepeatPeriod, if they
// are NO-GO. It covers the members of release 0.5.0, and those that have lost their disk since a cancellation.
func (p *actionPoint) checkCancellation(ctx context.Context, views history) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	now := p.server.readClock()
	for index := range views {
		view := &views[index]
		if classifyView(view, now) != StateNoGo || index > 0 && !isInRepeatPeriod(view.ChangedAt, now) {
			continue
		}
		reads.Go(func() error {
			status, err := p.server.centre.ReadAction(ctx, view.Spec.ID)
			if err != nil {
				return fmt.Errorf("cannot tell whether decision %s was cancelled: %w", view.Spec.ID, err)
			}
			for _, cancellation := range status.Cancellations {
				if at := cmp.Or(cancellation.At, view.ChangedAt); isInRepeatPeriod(at, now) {
					return newCancelledError(at)
				}
			}
			return nil
		})
	}
	return reads.Wait()
}

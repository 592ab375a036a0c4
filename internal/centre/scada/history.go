package scada

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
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

// searchHistory returns the action's decisions in searchPeriod, back to the last that may have switched.
// otherGoOpenedAt is when the newest GO of another action of the group in that time was opened, or zero.
func (p *actionPoint) searchHistory(members *group) (found history, otherGoOpenedAt time.Time, err error) {
	now := p.server.readClock()
	for from := (decision.ID{}); ; {
		views, err := p.server.centre.ListWithHint(centre.Hint{Members: members.ids[:1]}, from, searchBatchSize, true)
		for index := range views {
			switch view := &views[index]; {
			case now.Sub(view.Spec.ID.CreatedAt()) > searchPeriod:
				return found, otherGoOpenedAt, nil
			case !isShown(view) || !slices.Equal(view.Spec.Members, members.ids):
			case feed.NormalizeAction(view.Spec.Action) == p.text:
				if found = append(found, *view); isAttempt(view) && classifyView(view, now).mayHaveSwitched() {
					return found, otherGoOpenedAt, nil
				}
			case view.Status == decision.StatusGo && otherGoOpenedAt.IsZero():
				otherGoOpenedAt = view.Spec.ID.CreatedAt()
			}
		}
		if err != nil || len(views) < searchBatchSize {
			return found, otherGoOpenedAt, err
		}
		from = views[len(views)-1].Spec.ID
	}
}

// fetchHistory is searchHistory once the centre has each of namedIDs, with the present state of the decisions that may still change.
func (p *actionPoint) fetchHistory(ctx context.Context, members *group, namedIDs []decision.ID) (found history, otherGoOpenedAt time.Time, err error) {
	for _, id := range namedIDs {
		// A member that has lost a decision no longer names it.
		if view, err := p.server.centre.Get(ctx, id); err != nil || view.Spec.Rounds == 0 && view.Status != decision.StatusExpired {
			p.namedIDs.Store(new([]decision.ID))
			return nil, time.Time{}, errors.Join(fmt.Errorf("cannot read decision %s of the action", id), err)
		}
	}
	found, otherGoOpenedAt, err = p.searchHistory(members)
	// The reports lag behind the members.
	newestAttemptIndex := slices.IndexFunc(found, func(view decision.View) bool { return isAttempt(&view) })
	for index := 0; index < len(found) && err == nil; index++ {
		if index == newestAttemptIndex || classifyView(&found[index], p.server.readClock()) != StateNoGo {
			found[index], err = p.server.centre.Get(ctx, found[index].Spec.ID)
		}
	}
	return found, otherGoOpenedAt, err
}

// checkCancellation refuses a command if one of views is a NO-GO of the last repeatPeriod, and was cancelled. It asks a
// quorum, since a cancellation succeeds before any report has it.
func (p *actionPoint) checkCancellation(ctx context.Context, views history) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	now := p.server.readClock()
	for index := range views {
		view := &views[index]
		if classifyView(view, now) != StateNoGo || now.Sub(view.ChangedAt) >= repeatPeriod {
			continue
		}
		reads.Go(func() error {
			if status, err := p.server.centre.ReadAction(ctx, view.Spec.ID); err != nil {
				return fmt.Errorf("cannot tell whether decision %s was cancelled: %w", view.Spec.ID, err)
			} else if len(status.Cancellations) > 0 {
				return newCancelledError(view.Spec.ID)
			}
			return nil
		})
	}
	return reads.Wait()
}

func newCancelledError(id decision.ID) error {
	return fmt.Errorf("decision %s was cancelled in the last %v, and this may be a repeat", id, repeatPeriod)
}

func (h history) hasDecision(id decision.ID) bool {
	return slices.ContainsFunc(h, func(view decision.View) bool { return view.Spec.ID == id })
}

// findExecutionTime returns ExecuteAt, or an earlier result. With max_skew, ExecuteAt is only the latest time.
func findExecutionTime(view *decision.View) time.Time {
	earliest := view.ExecuteAt()
	for _, member := range view.Members {
		if !member.ResultAt.IsZero() && member.ResultAt.Before(earliest) {
			earliest = member.ResultAt
		}
	}
	return earliest
}

// evaluateCommand returns the decision that a command joins, or why it is refused. With neither, the command opens a decision.
func (h history) evaluateCommand(now, otherGoOpenedAt time.Time) (joined *decision.View, refusal error) {
	for index := range h {
		view := &h[index]
		switch state := classifyView(view, now); {
		case !isAttempt(view):
		case state.isInProgress() && strings.HasPrefix(view.OpenedBy, callerPrefix):
			// Of two, the earlier one usually gets the interlocks.
			joined = view
		case state.isInProgress():
			refusal = fmt.Errorf("decision %s, which no master has opened, is in progress", view.Spec.ID)
		case state.needsResolution():
			refusal = fmt.Errorf("decision %s has to be resolved first", view.Spec.ID)
		// An action that was opened before the execution ran beside this one, so it has other devices and cannot have reversed it.
		case state == StateSwitched && !otherGoOpenedAt.After(findExecutionTime(view)) && now.Sub(view.ExecuteAt()) < repeatPeriod:
			refusal = fmt.Errorf("decision %s has switched in the last %v, so this may be a repeat", view.Spec.ID, repeatPeriod)
		case state == StateNoGo && view.CancelledBy != "" && now.Sub(view.ChangedAt) < repeatPeriod:
			refusal = newCancelledError(view.Spec.ID)
		}
	}
	if joined != nil {
		return joined, nil
	}
	return nil, refusal
}

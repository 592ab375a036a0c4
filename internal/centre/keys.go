package centre

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// listKeyTags returns the Spec.ListOwnTags of the decision that request would open with members.
func listKeyTags(request *decision.Request, members []fleet.StationID) []decision.Tag {
	id := decision.NewID(time.Time{}, 0, decision.DeriveIDSuffix(request.IdempotencyKey, [decision.IDRandomBytes]byte{}))
	return (&decision.Spec{ID: id, Members: members, Action: request.Action, Test: request.Test, KeyScope: decision.KeyScopeCentres}).ListOwnTags()
}

// findKeyOwner returns the decision of the request's key, as far as the centre has opened it or has a report of it, or nil.
// isUnanswered means that the centre has sent the key to a member, and does not know the result.
func (c *Centre) findKeyOwner(ctx context.Context, request *decision.Request, members []fleet.StationID) (owner *decision.View, isUnanswered bool, err error) {
	var openedID decision.ID
	if err := c.db.UpdateOpening(request.IdempotencyKey, func(stored *database.Opening) *database.Opening {
		if stored != nil {
			openedID, isUnanswered = stored.ID, stored.ID.IsZero()
		}
		return stored
	}); err != nil {
		return nil, false, err
	}
	reportedID, err := c.findReportedKeyOwner(listKeyTags(request, members))
	id, stations := cmp.Or(reportedID, openedID), c.GetFleet()
	if err == nil && id.IsZero() {
		id, err = c.findMatchingKeyOwner(engine.ListKeyTagsOfUnknownGroup(stations, request, c.GetSelf()), func(spec *decision.Spec) bool {
			return checkSameRequest(stations, spec, request) == nil || spec.IsOpenedBy(request) && spec.MayHaveHadNames(stations, request.Members)
		})
	}
	if err != nil || id.IsZero() {
		return nil, isUnanswered, err
	}
	view, err := c.Get(ctx, id)
	if err != nil {
		return nil, false, newIndeterminateError(fmt.Sprintf("the key belongs to decision %s, which cannot be read (%v)", id, err))
	}
	if view.Reason != decision.ReasonRefused {
		return &view, isUnanswered, nil
	}
	return nil, isUnanswered, c.db.UpdateOpening(request.IdempotencyKey, func(stored *database.Opening) *database.Opening {
		if stored != nil && stored.ID == id {
			return nil
		}
		return stored
	})
}

func (c *Centre) findReportedKeyOwner(tags []decision.Tag) (decision.ID, error) {
	return c.findMatchingKeyOwner(tags, func(*decision.Spec) bool { return true })
}

// findKeyOwnerSpec is findReportedKeyOwner for a station that has lost its disk. It returns nil for a duplicate.
func (c *Centre) findKeyOwnerSpec(tags []decision.Tag) (*decision.Spec, error) {
	id, err := c.findReportedKeyOwner(tags)
	if err != nil || id.IsZero() {
		return nil, err
	}
	summary, err := c.db.FindSummary(id)
	if summary == nil {
		return nil, err
	}
	if view := summary.BuildGroupView(c.config.ReadClock()); view.Group == protocol.GroupAllNoGo && view.Reason == decision.ReasonDuplicate {
		return nil, nil
	}
	return summary.Spec, nil
}

// findMatchingKeyOwner returns, of the stored decisions with one of tags as an own tag that isMatch accepts,
// the first that may have GO, else the first that is no duplicate, else the first, else zero.
func (c *Centre) findMatchingKeyOwner(tags []decision.Tag, isMatch func(*decision.Spec) bool) (decision.ID, error) {
	var switching, ended, duplicate decision.ID
	for _, tag := range tags {
		summaries, err := c.db.ListTagged(tag)
		if err != nil {
			return decision.ID{}, err
		}
		for _, summary := range summaries {
			switch view := summary.BuildGroupView(c.config.ReadClock()); {
			case view.Reason == decision.ReasonRefused || !slices.Contains(view.Spec.ListOwnTags(), tag) || !isMatch(&view.Spec):
			case view.Group != protocol.GroupAllNoGo:
				switching = cmp.Or(switching, summary.ID)
			case view.Reason != decision.ReasonDuplicate:
				ended = cmp.Or(ended, summary.ID)
			default:
				duplicate = cmp.Or(duplicate, summary.ID)
			}
		}
	}
	return cmp.Or(switching, ended, duplicate), nil
}

// checkSameRequest compares what a spec has of its request. An expired decision has no spec, and matches.
func checkSameRequest(stations *fleet.Fleet, first *decision.Spec, request *decision.Request) error {
	if first.Rounds == 0 || first.IsOpenedBy(request) && first.MayHaveMembers(stations, request.Members) {
		return nil
	}
	return newKeyConflictError(first.ID)
}

func newKeyConflictError(first decision.ID) error {
	return decision.NewError(decision.CodeConflict, "idempotency_key", "the key has been used for a different request, which opened decision %s", first)
}

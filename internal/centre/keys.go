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
)

// buildKeyTag returns the tag of the decisions that key has opened at any centre.
func buildKeyTag(key string) decision.Tag {
	id := decision.NewID(time.Time{}, 0, decision.DeriveIDSuffix(key, [decision.IDRandomBytes]byte{}))
	return (&decision.Spec{ID: id, KeyScope: decision.KeyScopeCentres}).GetOwnTag()
}

// listKeyTags returns the tag of the request's key at the centres, and that of the action which the key has opened at any node.
func listKeyTags(request *decision.Request) []decision.Tag {
	return []decision.Tag{buildKeyTag(request.IdempotencyKey), decision.Tag(decision.NewKeyActionID(request.IdempotencyKey, request.Action, request.Test))}
}

// GetByKey returns the reported decision of an idempotency key of the centres. Unlike a repeat, it never opens one.
func (c *Centre) GetByKey(ctx context.Context, key string) (decision.View, error) {
	switch owner, err := c.findReportedKeyOwner(key, buildKeyTag(key)); {
	case err != nil:
		return decision.View{}, err
	case owner == nil:
		return decision.View{}, decision.NewError(decision.CodeNotFound, "idempotency_key", "no station has reported a decision with this key, but one may exist")
	default:
		return c.Get(ctx, owner.Spec.ID)
	}
}

// findReportedKeyOwner returns, of the stored decisions of key under tags, the first that may have GO, else the first that is no
// duplicate, else the first, else nil. A refused decision leaves its key free.
func (c *Centre) findReportedKeyOwner(key string, tags ...decision.Tag) (*decision.View, error) {
	var views []decision.View
	for _, tag := range tags {
		summaries, err := c.db.ListTagged(tag)
		if err != nil {
			return nil, err
		}
		for _, summary := range summaries {
			if view := summary.BuildGroupView(c.config.ReadClock()); summary.ID.HasDigestOf(key) && view.Reason != decision.ReasonRefused {
				views = append(views, view)
			}
		}
	}
	for _, isPreferred := range []func(decision.View) bool{
		func(view decision.View) bool { return view.Group != protocol.GroupAllNoGo },
		func(view decision.View) bool { return view.Reason != decision.ReasonDuplicate },
		func(decision.View) bool { return true },
	} {
		if index := slices.IndexFunc(views, isPreferred); index >= 0 {
			return &views[index], nil
		}
	}
	return nil, nil
}

// findKeyOwner returns the decision of the request's key, as far as the centre has answered with it or has a report of it, or nil.
// previous is the spec of request.RetryOf, or nil. stored is the binding of the key at this centre, or nil.
func (c *Centre) findKeyOwner(ctx context.Context, request *decision.Request, previous *decision.Spec) (owner *decision.View, stored *database.Opening, err error) {
	var id decision.ID
	if err := c.writer.updateOpening(request.IdempotencyKey, func(found *database.Opening) *database.Opening {
		if stored = found; found != nil {
			id = found.ID
		}
		return found
	}); err != nil {
		return nil, nil, err
	}
	tags := listKeyTags(request)
	if previous != nil {
		tags = append(tags, decision.Tag(previous.GetActionID()))
	}
	// Another use of the key, such as a test, hides no decision of this action.
	if owner, err = c.findReportedKeyOwner(request.IdempotencyKey, tags[1:]...); err == nil && (owner == nil || owner.Reason == decision.ReasonDuplicate) {
		owner, err = c.findReportedKeyOwner(request.IdempotencyKey, tags...)
	}
	if owner != nil {
		id = owner.Spec.ID
	}
	if err != nil || id.IsZero() {
		return nil, stored, err
	}
	view, err := c.Get(ctx, id)
	if err != nil {
		return nil, nil, newIndeterminateError(fmt.Sprintf("the key belongs to decision %s, which cannot be read (%v)", id, err))
	}
	if view.Reason == decision.ReasonRefused {
		return nil, stored, c.writer.releaseKey(request.IdempotencyKey, id)
	}
	return &view, stored, nil
}

// checkSameRequest compares what a spec has of its request. An expired decision has no spec, and matches.
func checkSameRequest(stations *fleet.Fleet, first *decision.Spec, request *decision.Request) error {
	if first.Rounds == 0 || first.IsOpenedBy(request) && first.MayHaveRequestedMembers(stations, request.Members) && first.MeetsTerms(request) {
		return nil
	}
	err := decision.NewError(decision.CodeConflict, "idempotency_key", "the key has been used for a different request, which opened decision %s", first.ID)
	err.Attempt = first.ID
	return err
}

// bindKey stores that key stands for the request with digest, and for the decision id unless that is zero. No member could notice
// that the key returns with a disjoint group. The digest of an invalid request is zero, and matches any.
func (w *writer) bindKey(key string, digest uint64, id decision.ID) (isFirstUse bool, err error) {
	var conflict error
	err = w.updateOpening(key, func(stored *database.Opening) *database.Opening {
		switch isFirstUse = stored == nil; {
		case isFirstUse:
			return &database.Opening{Digest: digest, ID: id, UsedAt: w.readClock()}
		case digest != 0 && stored.Digest != 0 && digest != stored.Digest:
			conflict = &decision.Error{Code: decision.CodeConflict, Field: "idempotency_key", Message: "the key has been used for a different request", Attempt: stored.ID}
		case !id.IsZero() && id != stored.ID:
			return &database.Opening{Digest: stored.Digest, ID: id, UsedAt: stored.UsedAt}
		}
		return stored
	})
	return isFirstUse, cmp.Or(err, conflict)
}

// releaseKey frees the key of a refused request, unless a concurrent request has bound it to another decision than id.
func (w *writer) releaseKey(key string, id decision.ID) error {
	return w.updateOpening(key, func(stored *database.Opening) *database.Opening {
		if stored != nil && stored.ID == id {
			return nil
		}
		return stored
	})
}

package centre

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// maxRetryAge leaves a call a second until it expires. No program repeats a conflict by itself, unlike that timeout.
const maxRetryAge = feed.CallLifetime - time.Second

// buildCall checks what the encoding of a call needs, and leaves the rest to the initiator.
func buildCall(stations *fleet.Fleet, operation feed.Operation, request decision.Request) (feed.Call, error) {
	call := feed.Call{Operation: operation, Request: request}
	if count := len(request.Members); count < protocol.MinMembers || count > protocol.MaxMembers {
		return call, decision.NewError(decision.CodeInvalid, "members", "the group has %d members, expected %d to %d; a centre adds none", count, protocol.MinMembers, protocol.MaxMembers)
	}
	for _, name := range request.Members {
		switch station := stations.FindByName(name); {
		case station == nil:
			return call, decision.NewError(decision.CodeInvalid, "members", "station %.128q is not in the fleet", name)
		case !station.CanBeMember():
			return call, decision.NewError(decision.CodeInvalid, "members", "%q is a wired relay or a centre, and cannot be a member", name)
		case slices.Contains(call.Members, station.ID):
			return call, decision.NewError(decision.CodeInvalid, "members", "station %q is listed twice", name)
		default:
			call.Members = append(call.Members, station.ID)
		}
	}
	slices.Sort(call.Members)
	call.MemberNames = feed.DigestNames(stations, call.Members)
	return call, cmp.Or(checkLength("action", request.Action, decision.MaxActionBytes), checkLength("note", request.Note, decision.MaxNoteBytes),
		checkLength("idempotency_key", request.IdempotencyKey, decision.MaxIdempotencyKeyBytes))
}

func checkLength(field, text string, limit int) error {
	if len(text) > limit {
		return decision.NewError(decision.CodeInvalid, field, "%d bytes exceed the limit of %d", len(text), limit)
	}
	return nil
}

// attributeRefusal names the station in a refusal, whose message says only "the station".
func attributeRefusal(err error, station *fleet.Station) error {
	if refusal, isRefusal := errors.AsType[*decision.Error](err); isRefusal {
		refusal.Message += " (answered by " + station.Name + ")"
	}
	return err
}

// Plan asks the member that would open the decision.
func (c *Centre) Plan(ctx context.Context, request decision.Request) (decision.PlanTable, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stations := c.GetFleet()
	call, err := buildCall(stations, feed.OperationPlan, request)
	if err != nil {
		return decision.PlanTable{}, err
	}
	pings := c.startPingRound(ctx, stations, &call)
	initiator, err := pings.waitForInitiator()
	if err != nil {
		return decision.PlanTable{}, err
	}
	reply, err := c.callStation(ctx, planTimeout, call, initiator.ID)
	switch {
	case errors.Is(err, errNoAnswer) || err == nil && reply.Plans == nil:
		return decision.PlanTable{}, decision.NewError(decision.CodeUnavailable, "", "member %q was asked for a plan, and did not answer within %v", initiator.Name, planTimeout)
	case err != nil:
		return decision.PlanTable{}, attributeRefusal(err, initiator)
	}
	table := *reply.Plans
	table.Chosen.Unreachable = pings.addUnreachable(table.Chosen.Unreachable)
	for index := range table.Alternatives {
		table.Alternatives[index].Unreachable = table.Chosen.Unreachable
	}
	return table, nil
}

// Open asks a member to open the decision. That member's controller votes like the others.
// It returns when ctx ends, even if the disk is stalled.
func (c *Centre) Open(ctx context.Context, request decision.Request) (decision.View, bool, error) {
	var view decision.View
	var isRepeat bool
	startedAt := cmp.Or(request.ArrivedAt, time.Now())
	if err := runUntilCancelled(ctx, func() (err error) {
		request.ReceivedAt = c.config.ReadClock()
		if view, isRepeat, err = c.openDecision(ctx, request, startedAt); request.NeedsKeyQuorum(err) {
			err = c.confirmRefusal(ctx, &request, err)
		}
		return err
	}); err != nil {
		return decision.View{}, false, err
	}
	return view, isRepeat, nil
}

// openDecision takes a request that arrived at the monotonic time startedAt.
func (c *Centre) openDecision(ctx context.Context, request decision.Request, startedAt time.Time) (view decision.View, isRepeat bool, err error) {
	if request.Vote != protocol.VoteNone && !request.Test {
		return view, false, decision.NewError(decision.CodeInvalid, "vote", "a centre has no vote and no note; every member's controller votes")
	}
	operator, err := c.describeOperator(request.OpenedBy)
	if err != nil {
		return view, false, err
	}
	if !request.ArrivedAt.IsZero() {
		// confirmRefusal needs the later time, at which this process began to serve the request.
		request.ReceivedAt = c.config.ReadClock().Add(-request.GetAge())
	}
	request.OpenedBy, request.IdempotencyKey = "", cmp.Or(request.IdempotencyKey, rand.Text())
	stations := c.GetFleet()
	// The key comes first, because a change of the fleet can invalidate a request that has opened a decision.
	call, invalid := buildCall(stations, feed.OperationOpen, request)
	owner, isUnanswered, err := c.findKeyOwner(ctx, &request, call.Members)
	if owner != nil {
		err = checkSameRequest(stations, &owner.Spec, &request)
	}
	switch {
	case err != nil:
		return view, false, err
	case invalid != nil && owner != nil:
		return *owner, true, nil
	case invalid != nil && isUnanswered:
		return view, false, newIndeterminateError(fmt.Sprintf("%v; a member may have taken an earlier request with this key", invalid))
	case invalid != nil:
		return view, false, c.preferConflict(ctx, &request, invalid)
	}
	opening, isFirstUse, err := c.claimKey(&call)
	if err != nil {
		return view, false, err
	}
	// Only a NO-GO allows another decision with this key to have switched, which a member would know.
	if owner != nil && owner.Spec.ID == opening.ID && owner.Group != protocol.GroupAllNoGo {
		return *owner, true, nil
	}
	call.Request.OpenedBy, call.Request.IsLookup = operator, owner != nil
	reply, err := c.sendOpenCall(ctx, stations, call, isFirstUse, startedAt)
	// Only the request that opened the decision may bind its key, since another node cannot compare every field.
	isOpenedElsewhere := isFirstUse && (owner != nil || err == nil && reply.IsRepeat)
	if code := decision.GetErrorCode(err); isOpenedElsewhere || isFirstUse && code != "" && code != codeTimeout {
		c.releaseKey(request.IdempotencyKey)
	}
	switch {
	case err == nil:
	case owner == nil || isKeyConflict(err):
		return view, false, err
	case isFirstUse && owner.Spec.Rounds > 0 && !owner.Spec.MeetsTerms(&request):
		return view, false, newKeyConflictError(owner.Spec.ID)
	default:
		return *owner, true, nil
	}
	if opening.ID = reply.Entry.ID; !isOpenedElsewhere {
		if err := c.db.UpdateOpening(request.IdempotencyKey, func(*database.Opening) *database.Opening { return &opening }); err != nil {
			return view, false, err
		}
	}
	view, err = c.describeReply(reply)
	return view, reply.IsRepeat, err
}

// sendOpenCall returns a refusal only if no call of this centre can have opened the decision.
func (c *Centre) sendOpenCall(ctx context.Context, stations *fleet.Fleet, call feed.Call, isFirstUse bool, startedAt time.Time) (*feed.Reply, error) {
	if !call.Request.IsLookup {
		if err := c.findSwitchEvidence(call.Request.RetryOf); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	opening := c.witnessed.addOpening(c.config.ReadClock(), listKeyTags(&call.Request, call.Members))
	pings := c.startPingRound(ctx, stations, &call)
	initiator, err := pings.waitForInitiator()
	if age := call.Request.GetAge(); err == nil && !call.Request.IsLookup && age > maxRetryAge {
		// The call would expire, so it can only return the decision of an earlier send.
		initiator, err = waitForEarlierSend(pings, age, isFirstUse && call.Request.KeyUse == decision.KeyUseFirst)
		call.Request.IsLookup = true
	}
	if err == nil {
		var reply *feed.Reply
		if !call.Request.RetryOf.IsZero() && !call.Request.IsLookup {
			// A cancellation during the pings covers the retry.
			call.IssuedAt, call.HasStationTime = c.dateRetry(pings, initiator.ID, call.Request.ReceivedAt, startedAt)
		}
		reply, err = c.callStation(ctx, writeTimeout, call, initiator.ID)
		switch {
		case errors.Is(err, errNoAnswer) || err == nil && reply.Entry == nil:
			return nil, newIndeterminateError(fmt.Sprintf("member %q was asked to open the decision, and has not answered", initiator.Name))
		case err == nil:
			if reply.Entry.Own.Status == decision.StatusPending {
				reply.Unreachable = pings.addUnreachable(reply.Unreachable)
				isOther := func(id decision.ID) bool { return id != reply.Entry.ID }
				isOnly := !slices.ContainsFunc(pings.namedAttempts, isOther) && decision.HasKeyQuorum(call.Members, 0, pings.isIntact)
				if spec := reply.Entry.Spec; opening != nil && isOnly && !reply.IsRepeat && spec != nil && spec.IsFirstAtCentre() {
					c.witnessed.completeOpening(opening, spec)
				}
			}
			return reply, nil
		}
		err = attributeRefusal(err, initiator)
	}
	if code := decision.GetErrorCode(err); code != decision.CodeConflict && !pings.attempt.IsZero() {
		return nil, newIndeterminateError(fmt.Sprintf("%v; that member holds decision %s with this key", err, pings.attempt))
	}
	if code := decision.GetErrorCode(err); code != "" && code != decision.CodeConflict && code != codeTimeout && !isFirstUse && len(pings.addUnreachable(nil)) > 0 {
		return nil, newIndeterminateError(fmt.Sprintf("%v; a silent member may have taken an earlier request with this key", err))
	}
	return nil, err
}

// waitForEarlierSend returns the member that holds the decision of a retry that is too old to open. It refuses the retry
// only if no member can hold one. isNewKey rules out an earlier send.
func waitForEarlierSend(pings *pingRound, age time.Duration, isNewKey bool) (*fleet.Station, error) {
	pings.collectAnswers(unreachableTimeout, func() bool { return isNewKey || !pings.attempt.IsZero() })
	cause := fmt.Sprintf("this retry was first sent %v ago, and its action may have been cancelled since", age.Round(time.Second))
	switch isSilent := func(member fleet.StationID) bool { return !pings.isAvailable(member) }; {
	case !pings.attempt.IsZero():
		return pings.waitForInitiator()
	case !isNewKey && slices.ContainsFunc(pings.members, isSilent):
		return nil, newIndeterminateError(cause + "; a silent member may have taken an earlier request with this key")
	}
	return nil, decision.NewError(decision.CodeConflict, "retry_of", "%s; check that, and request it again", cause)
}

func isKeyConflict(err error) bool {
	refusal, isRefusal := errors.AsType[*decision.Error](err)
	return isRefusal && refusal.Code == decision.CodeConflict && refusal.Field == "idempotency_key"
}

func newIndeterminateError(cause string) error {
	return decision.NewError(codeTimeout, "", "%s; the decision may be open, so repeat the request only with the same idempotency key", cause)
}

// claimKey binds the idempotency key to the request before any member sees it. No member could notice
// that the key returns with a disjoint group.
func (c *Centre) claimKey(call *feed.Call) (opening database.Opening, isFirstUse bool, err error) {
	unnamed := *call
	unnamed.MemberNames = feed.NamesDigest{} // A rename does not change the request.
	hash := sha256.Sum256(feed.Encode(&unnamed))
	digest := binary.BigEndian.Uint64(hash[:])
	err = c.db.UpdateOpening(call.Request.IdempotencyKey, func(stored *database.Opening) *database.Opening {
		if isFirstUse = stored == nil; isFirstUse {
			stored = &database.Opening{Digest: digest, UsedAt: c.config.ReadClock()}
		}
		opening = *stored
		return stored
	})
	if err == nil && opening.Digest != digest {
		err = decision.NewError(decision.CodeConflict, "idempotency_key", "the key has been used for a different request")
	}
	return opening, isFirstUse, err
}

// releaseKey frees the key of a refused request, unless a concurrent request has opened with it.
func (c *Centre) releaseKey(key string) {
	err := c.db.UpdateOpening(key, func(stored *database.Opening) *database.Opening {
		if stored != nil && stored.ID.IsZero() {
			return nil
		}
		return stored
	})
	if err != nil {
		c.config.Logger.Error("cannot free the idempotency key of a refused request", "error", err)
	}
}

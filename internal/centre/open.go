package centre

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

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
	if request.Vote != protocol.VoteNone && !request.Test {
		return call, decision.NewError(decision.CodeInvalid, "vote", "a centre has no vote and no note; every member's controller votes")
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
	pings, err := c.caller.admitCall(ctx, stations, &call)
	if err != nil {
		return decision.PlanTable{}, err
	}
	initiator, err := pings.waitForInitiator()
	if err != nil {
		return decision.PlanTable{}, err
	}
	reply, err := c.caller.callStations(ctx, planTimeout, call, initiator.ID)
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
	return c.OpenIfUnchanged(ctx, request, nil)
}

// OpenIfUnchanged is Open at the member of basis, unless that is nil. If its state of the action has changed, the error is a
// conflict with the field feed.ActionVersionField.
func (c *Centre) OpenIfUnchanged(ctx context.Context, request decision.Request, basis *MemberActionState) (decision.View, bool, error) {
	operator, err := c.describeOperator(request.OpenedBy)
	if err != nil {
		return decision.View{}, false, err
	}
	if request.IdempotencyKey == "" {
		request.IdempotencyKey, request.KeyUse = rand.Text(), decision.KeyUseFirst
	}
	request.OpenedBy, request.KeyScope = "", decision.KeyScopeCentres
	o := &opening{Centre: c, stations: c.GetFleet(), operator: operator, request: request, basis: basis}
	startedAt := time.Now()
	err = runUntilCancelled(ctx, func() error { return o.run(ctx) })
	// The centre itself derives the key of a request with a basis, so it is the caller that overrides an older refusal.
	if conflict, isRefused := errors.AsType[*decision.Error](err); isRefused && basis != nil && conflict.RefusalAge > time.Since(startedAt) {
		o.request.AfterRefusal = conflict.Refusal
		err = runUntilCancelled(ctx, func() error { return o.run(ctx) })
	}
	if err != nil {
		return decision.View{}, false, err
	}
	return o.view, o.isRepeat, nil
}

// opening is one call of Open.
type opening struct {
	*Centre
	stations *fleet.Fleet
	operator string
	request  decision.Request
	basis    *MemberActionState
	call     feed.Call
	// previous is the spec of request.RetryOf, or nil if that is zero or unknown.
	previous *decision.Spec
	// digest is feed.Call.DigestRequest, or zero for an invalid request.
	digest uint64

	// view and isRepeat are the result.
	view     decision.View
	isRepeat bool
}

func (o *opening) run(ctx context.Context) error {
	var invalid error
	if o.call, invalid = buildCall(o.stations, feed.OperationOpen, o.request); invalid == nil {
		o.digest = o.call.DigestRequest()
	}
	o.call.Request.OpenedBy = o.operator
	if !o.request.RetryOf.IsZero() {
		// The member that opens the retry may know more.
		if view, err := o.Get(ctx, o.request.RetryOf); err == nil && view.Spec.Rounds > 0 {
			o.previous = &view.Spec
		}
	}
	// The key comes first, because a change of the fleet can invalidate a request that has opened a decision.
	owner, stored, err := o.findKeyOwner(ctx, &o.request, o.previous)
	switch {
	case err != nil:
		return err
	// After a duplicate, a member may know the attempt to which that has yielded.
	case owner != nil && (owner.Reason != decision.ReasonDuplicate || invalid != nil || checkSameRequest(o.stations, &owner.Spec, &o.request) != nil):
		return o.returnRepeat(ctx, owner, stored)
	case invalid != nil && stored != nil && stored.ID.IsZero():
		return newIndeterminateError(fmt.Sprintf("%v; a member may have taken an earlier request with this key", invalid))
	case invalid != nil:
		return o.confirmRefusal(ctx, invalid)
	}
	if err := o.checkSwitchEvidence(); err != nil {
		return err
	}
	isFirstUse, err := o.writer.bindKey(o.request.IdempotencyKey, o.digest, decision.ID{})
	if err != nil {
		return err
	}
	reply, err := o.sendOpenCall(ctx)
	if err == nil {
		return o.returnReply(reply)
	}
	code := decision.GetErrorCode(err)
	if isFirstUse && code != "" && code != decision.CodeTimeout {
		o.releaseKey()
	}
	if !isFirstUse && (code == decision.CodeBusy || code == decision.CodeUnavailable) {
		return newIndeterminateError(fmt.Sprintf("%s: %v; a member may have taken an earlier request with this key", code, err))
	}
	return o.confirmRefusal(ctx, err)
}

func (o *opening) releaseKey() {
	if err := o.writer.releaseKey(o.request.IdempotencyKey, decision.ID{}); err != nil {
		o.config.Logger.Error("cannot free the idempotency key of a refused request", "error", err)
	}
}

// findRefusalID returns the decision.Error.Refusal of err, or zero.
func findRefusalID(err error) decision.RefusalID {
	if refusal, isRefusal := errors.AsType[*decision.Error](err); isRefusal {
		return refusal.Refusal
	}
	return 0
}

// compareAtMember returns the conflict of a member that holds the decision of the key. Only the initiator has the whole
// request and key, so the comparison with the spec must suffice if that is silent.
func (o *opening) compareAtMember(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holder := o.caller.startPingRound(ctx, o.stations, &o.call).findKeyHolder()
	if holder == 0 {
		return nil
	}
	_, err := o.caller.exchangeCall(ctx, o.call, rpc.Call{Peers: []fleet.StationID{holder}, Timeout: unreachableTimeout})
	if refusal, isRefusal := errors.AsType[*decision.Error](err); isRefusal && refusal.Code == decision.CodeConflict && refusal.Field == "idempotency_key" {
		return refusal
	}
	return nil
}

// checkSwitchEvidence refuses a retry if the reports show that its action has switched. The members may not know: a
// resolution can be undelivered, and a disk can be lost. The reports lag, so the member judges every other obstacle.
func (o *opening) checkSwitchEvidence() error {
	if o.previous == nil {
		return nil
	}
	state, err := o.LoadActionState(o.previous.GetActionID())
	if obstacle := state.FindObstacle(action.Attempt{}); obstacle.Cause == action.CauseSwitched {
		return obstacle.NewConflict()
	}
	if err != nil {
		return decision.NewRetryError(decision.CodeUnavailable, "cannot read the attempts of decision %s: %v", o.previous.ID, err)
	}
	return nil
}

// sendOpenCall returns a refusal only if this call has opened nothing, and never will.
func (o *opening) sendOpenCall(ctx context.Context) (*feed.Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pings, err := o.caller.admitCall(ctx, o.stations, &o.call)
	if err != nil {
		return nil, err
	}
	initiator, err := pings.waitForInitiator()
	if err != nil {
		return nil, err
	}
	if o.basis != nil {
		// The fleet file may have changed since the member's answer.
		if initiator, o.call.ActionVersion = o.stations.FindByID(o.basis.Member), o.basis.Version; initiator == nil {
			return nil, decision.NewError(decision.CodeConflict, feed.ActionVersionField, "station %d has left the fleet", o.basis.Member)
		}
	}
	switch reply, err := o.caller.callStations(ctx, writeTimeout, o.call, initiator.ID); {
	case errors.Is(err, errNoAnswer) || err == nil && reply.Entry == nil:
		return nil, newIndeterminateError(fmt.Sprintf("member %q was asked to open the decision, and has not answered", initiator.Name))
	case reply == nil:
		return nil, attributeRefusal(err, initiator)
	case err != nil:
		return nil, newIndeterminateError(fmt.Sprintf("member %q has opened decision %s, which the centre cannot store (%v)", initiator.Name, reply.Entry.ID, err))
	case reply.Entry.Own.Status == decision.StatusPending:
		reply.Unreachable = pings.addUnreachable(reply.Unreachable)
		return reply, nil
	default:
		return reply, nil
	}
}

func (o *opening) returnReply(reply *feed.Reply) (err error) {
	if _, err = o.writer.bindKey(o.request.IdempotencyKey, o.digest, reply.Entry.ID); err != nil {
		return newIndeterminateError(fmt.Sprintf("the centre cannot store the key of decision %s (%v)", reply.Entry.ID, err))
	}
	o.isRepeat = reply.IsRepeat
	o.view, err = o.describeReply(reply)
	return err
}

// returnRepeat answers with owner if the request matches it. It binds the key too, which then opens no other request at this
// centre. stored is the key's binding, or nil.
func (o *opening) returnRepeat(ctx context.Context, owner *decision.View, stored *database.Opening) (err error) {
	o.view, o.isRepeat = *owner, true
	if stored != nil && stored.ID == owner.Spec.ID && o.digest != 0 && stored.Digest == o.digest && len(o.request.AfterCancellations) == 0 {
		return nil
	}
	if err = checkSameRequest(o.stations, &owner.Spec, &o.request); err == nil && o.digest != 0 {
		err = o.compareAtMember(ctx)
	}
	// A key that a station has taken may stand for another request here.
	if err == nil && (stored == nil || stored.ID.IsZero() || stored.ID == owner.Spec.ID || owner.Spec.KeyScope != decision.KeyScopeInitiator) {
		_, err = o.writer.bindKey(o.request.IdempotencyKey, o.digest, owner.Spec.ID)
	}
	return err
}

// confirmRefusal returns refusal, unless it would deny an attempt that the members hold or may hold.
func (o *opening) confirmRefusal(ctx context.Context, refusal error) error {
	switch code := decision.GetErrorCode(refusal); {
	case findRefusalID(refusal) != 0:
		// If this centre has answered with the refusal that the member names, it knows that refusal's age best.
	case code != decision.CodeInvalid && code != decision.CodeInfeasible && code != decision.CodeBusy, len(o.request.Members) > protocol.MaxMembers:
		return refusal
	case code != decision.CodeBusy && !o.request.RetryOf.IsZero() && o.previous == nil:
		return decision.NewError(decision.CodeNotFound, "retry_of", "this request has opened nothing (%v), and no station has reported decision %s", refusal, o.request.RetryOf)
	}
	request := o.request
	if names, hadMembers := o.findRenamedGroup(); hadMembers && request.MayBeRepeat() && !request.Test {
		if request.Members = names; len(names) == 0 {
			return newIndeterminateError(fmt.Sprintf("this request has opened nothing (%v), and every station that could hold its key has left the fleet", refusal))
		}
	}
	call, err := o.RunActionCall(ctx, func(now clock.Now, e ActionEngine) *engine.Call {
		return e.ConfirmRefusal(now, request, o.previous, refusal)
	})
	if findRefusalID(err) != 0 && decision.GetErrorCode(err) != decision.CodeConflict {
		o.releaseKey() // No earlier send can switch any more.
	}
	if err != nil {
		return err
	}
	owner, err := o.Get(ctx, call.ID)
	if err != nil || owner.Spec.Rounds == 0 {
		return newIndeterminateError(fmt.Sprintf("this request has opened nothing (%v), but a member holds decision %s with its key", refusal, call.ID))
	}
	return o.returnRepeat(ctx, &owner, nil)
}

// findRenamedGroup returns the present names of the stations that once had the request's names, if the fleet has none of those any more.
func (o *opening) findRenamedGroup() (names []string, hadMembers bool) {
	for _, name := range o.request.Members {
		if o.stations.FindByName(name) != nil {
			return nil, false
		}
		for _, id := range o.db.FindStationIDs(name) {
			hadMembers = true
			if station := o.stations.FindByID(id); station != nil && station.CanBeMember() {
				names = append(names, station.Name)
			}
		}
	}
	return names, hadMembers
}

func newIndeterminateError(cause string) error {
	return decision.NewError(decision.CodeTimeout, "", "%s; the decision may be open, so repeat the request only with the same idempotency key", cause)
}

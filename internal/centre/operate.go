package centre

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const (
	// writeTimeout outlasts feed.CallLifetime, so that no copy of a call opens a decision after the
	// operator has been told of a timeout.
	writeTimeout = feed.CallLifetime + 2*time.Second
	planTimeout  = 5 * time.Second
	// pingTimeout allows 12 attempts, and leaves feed.CallLifetime of the 10 s that the API gives a call.
	pingTimeout = 3500 * time.Millisecond
)

// The API has these codes, and a station's engine never needs them. After codeTimeout a write may still have taken effect.
const (
	codeForbidden decision.ErrorCode = "forbidden"
	codeTimeout   decision.ErrorCode = "timeout"
)

var errNotMember = decision.NewError(decision.CodeInvalid, "", "a control centre is never a member; votes and results go to a member's own API")

// Vote always fails.
func (c *Centre) Vote(context.Context, decision.ID, protocol.Vote, string) (decision.View, error) {
	return decision.View{}, errNotMember
}

// ReportResult always fails.
func (c *Centre) ReportResult(context.Context, decision.ID, decision.Result) (decision.View, error) {
	return decision.View{}, errNotMember
}

// GetSelf returns the centre's row of the fleet file.
func (c *Centre) GetSelf() *fleet.Station { return c.GetFleet().FindByID(c.config.Self) }

// describeOperator returns the name by which records know caller, if the centre may operate.
func (c *Centre) describeOperator(caller string) (string, error) {
	self := c.GetSelf()
	if !self.CanOperate {
		return "", decision.NewError(codeForbidden, "", "the fleet file lets centre %q only observe", self.Name)
	}
	return feed.TruncateText(caller+"@"+self.Name, decision.MaxCallerBytes), nil
}

// buildCall checks what the encoding of a call needs, and leaves the rest to the initiator. That is
// always the member with the lowest ID, so every repetition, from any centre, meets the same
// idempotency keys. Asking a second member would gain nothing, since GO needs the first one too.
func (c *Centre) buildCall(operation feed.Operation, request decision.Request) (call feed.Call, initiator *fleet.Station, err error) {
	stations := c.GetFleet()
	call = feed.Call{Operation: operation, Request: request}
	if count := len(request.Members); count < protocol.MinMembers || count > protocol.MaxMembers {
		return call, nil, decision.NewError(decision.CodeInvalid, "members", "the group has %d members, expected %d to %d; a centre adds none", count, protocol.MinMembers, protocol.MaxMembers)
	}
	for _, name := range request.Members {
		switch station := stations.FindByName(name); {
		case station == nil:
			return call, nil, decision.NewError(decision.CodeInvalid, "members", "station %.128q is not in the fleet", name)
		case !station.CanBeMember():
			return call, nil, decision.NewError(decision.CodeInvalid, "members", "%q is a wired relay or a centre, and cannot be a member", name)
		case slices.Contains(call.Members, station.ID):
			return call, nil, decision.NewError(decision.CodeInvalid, "members", "station %q is listed twice", name)
		default:
			call.Members = append(call.Members, station.ID)
		}
	}
	slices.Sort(call.Members)
	return call, stations.FindByID(call.Members[0]), errors.Join(
		checkLength("action", request.Action, decision.MaxActionBytes), checkLength("idempotency_key", request.IdempotencyKey, decision.MaxIdempotencyKeyBytes))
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
	call, initiator, err := c.buildCall(feed.OperationPlan, request)
	if err != nil {
		return decision.PlanTable{}, err
	}
	reply, err := c.sendCall(ctx, planTimeout, call, []fleet.StationID{initiator.ID}, isAlwaysFinal)
	switch {
	case errors.Is(err, errNoAnswer) || err == nil && reply.Plans == nil:
		return decision.PlanTable{}, decision.NewError(decision.CodeUnavailable, "", "station %q, which plans for this group, did not answer within %v", initiator.Name, planTimeout)
	case err != nil:
		return decision.PlanTable{}, attributeRefusal(err, initiator)
	}
	return *reply.Plans, nil
}

// Open asks a member to open the decision. That member's controller votes like the others.
func (c *Centre) Open(ctx context.Context, request decision.Request) (view decision.View, isRepeat bool, err error) {
	if request.Vote != protocol.VoteNone && !request.Test || request.Note != "" {
		return view, false, decision.NewError(decision.CodeInvalid, "vote", "a centre has no vote and no note; every member's controller votes")
	}
	operator, err := c.describeOperator(request.OpenedBy)
	if err != nil {
		return view, false, err
	}
	if request.OpenedBy = ""; request.IdempotencyKey == "" {
		request.IdempotencyKey = rand.Text()
	}
	call, initiator, err := c.buildCall(feed.OperationOpen, request)
	if err != nil {
		return view, false, err
	}
	opening, isFirstUse, err := c.claimKey(&call)
	if err != nil {
		return view, false, err
	} else if !opening.ID.IsZero() {
		view, err = c.Get(ctx, opening.ID)
		return view, true, err
	}
	call.Request.OpenedBy = operator
	reply, err := c.sendOpenCall(ctx, call, initiator, isFirstUse)
	if refusal, isRefusal := errors.AsType[*decision.Error](err); isRefusal && refusal.Code != codeTimeout && isFirstUse {
		c.releaseKey(request.IdempotencyKey)
	}
	if err != nil {
		return view, false, err
	}
	opening.ID = reply.Entry.ID
	if err := c.db.UpdateOpening(request.IdempotencyKey, func(*database.Opening) *database.Opening { return &opening }); err != nil {
		return view, false, err
	}
	view, err = c.describeReply(reply)
	return view, reply.IsRepeat, err
}

// sendOpenCall pings the initiator first. The usual failure, a station that is down, is then a refusal,
// and does not leave the operator in doubt whether the decision is open.
func (c *Centre) sendOpenCall(ctx context.Context, call feed.Call, initiator *fleet.Station, isFirstUse bool) (*feed.Reply, error) {
	peers := []fleet.StationID{initiator.ID}
	reply, err := c.sendCall(ctx, pingTimeout, feed.Call{Operation: feed.OperationPing}, peers, isAlwaysFinal)
	if errors.Is(err, errNoAnswer) && isFirstUse {
		return nil, decision.NewError(decision.CodeUnavailable, "", "member %q did not answer within %v, and GO needs every member; this request opened nothing", initiator.Name, pingTimeout)
	} else if err == nil {
		reply, err = c.sendCall(ctx, writeTimeout, call, peers, isAlwaysFinal)
	}
	if errors.Is(err, errNoAnswer) || err == nil && reply.Entry == nil {
		return nil, decision.NewError(codeTimeout, "", "member %q was asked to open the decision, and has not answered; "+
			"the decision may be open, so repeat the request only with the same idempotency key", initiator.Name)
	}
	return reply, attributeRefusal(err, initiator)
}

// claimKey binds the idempotency key to the request before any member sees it. A member could not notice
// that the key returns with another group, which has another initiator.
func (c *Centre) claimKey(call *feed.Call) (opening database.Opening, isFirstUse bool, err error) {
	hash := sha256.Sum256(feed.Encode(call))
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

// Cancel asks the initiator to cancel, and other members if it does not answer.
func (c *Centre) Cancel(ctx context.Context, id decision.ID, note, caller string) (decision.View, error) {
	operator, err := c.describeOperator(caller)
	if err = errors.Join(err, checkLength("note", note, decision.MaxNoteBytes)); err != nil {
		return decision.View{}, err
	}
	summary, err := c.db.FindSummary(id)
	if err != nil {
		return decision.View{}, err
	}
	peers := c.listPeers(id, summary)
	if len(peers) == 0 {
		return decision.View{}, newNotFoundError(id)
	}
	// A member that has restarted cannot cancel, and one that the proposal has not reached knows nothing.
	isPastCommit := func(*decision.Error) bool {
		return summary == nil || summary.Spec == nil || c.config.ReadClock().After(id.CreatedAt().Add(summary.Spec.CommitAt))
	}
	reply, err := c.sendCall(ctx, writeTimeout, feed.Call{Operation: feed.OperationCancel, Decision: id, Note: note, Caller: operator}, peers, isPastCommit)
	switch {
	case errors.Is(err, errNoAnswer) || err == nil && reply.Entry == nil:
		return decision.View{}, decision.NewError(codeTimeout, "", "no member confirmed the cancellation within %v; it may have taken effect", writeTimeout)
	case err != nil:
		return decision.View{}, err
	}
	return c.describeReply(reply)
}

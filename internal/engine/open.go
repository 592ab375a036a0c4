package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const retryAfter = time.Second

func newRetryError(code decision.ErrorCode, format string, args ...any) error {
	err := decision.NewError(code, "", format, args...)
	err.RetryAfter = retryAfter
	return err
}

// Open validates, plans and admits a decision. The caller answers its client once IsSaved(id).
// A repeated idempotency key returns the first ID.
func (e *Engine) Open(now clock.Now, request decision.Request) (decision.ID, error) {
	e.now = now
	id, err := e.open(now, &request)
	if refusal, ok := errors.AsType[*decision.Error](err); ok && refusal.Code == decision.CodeBusy {
		e.counters.Busy++
	} else if ok && refusal.Code == decision.CodeInfeasible {
		e.counters.Infeasible++
	} else if err == nil {
		e.awaitSave(id)
	}
	return id, err
}

func (e *Engine) open(now clock.Now, request *decision.Request) (decision.ID, error) {
	planRequest, err := e.validateRequest(request)
	if err == nil {
		err = validateAction(request)
	}
	if err != nil {
		return decision.ID{}, err
	}
	record := decision.Record{IdempotencyKey: request.IdempotencyKey}
	if record.IdempotencyKey != "" {
		record.RequestDigest = digestRequest(request, planRequest.Members)
		if id, found, err := e.findRepeat(&record); found || err != nil {
			return id, err
		}
	}
	if reason := e.findNotReadyReason(now); reason != "" {
		return decision.ID{}, newRetryError(decision.CodeUnavailable, "the station is not ready: %s", reason)
	}
	if len(e.live) >= maxLiveDecisions/2 {
		return decision.ID{}, newRetryError(decision.CodeBusy, "the station has %d live decisions, its limit", len(e.live))
	}
	plan, err := e.planner.Plan(now, planRequest)
	if err != nil {
		return decision.ID{}, err
	}
	record.Spec = plan.Spec
	record.Spec.Action, record.Spec.Test = request.Action, request.Test
	if excess := wire.GetOfferBytes(&record.Spec, plan.Route) - wire.MaxBindingBytes; excess > 0 {
		return decision.ID{}, newInvalidError("action", "with these %d members the proposal exceeds one datagram by %d bytes; shorten the action",
			len(record.Spec.Members), excess)
	}
	if err := e.planner.Admit(now, &plan); err != nil {
		return decision.ID{}, err
	}
	seals, err := e.drawSecrets(now, &record)
	if err != nil {
		return decision.ID{}, err
	}
	m := e.addMembership(now, record, false)
	if request.Vote != protocol.VoteNone {
		m.member.CastVote(request.Vote)
		m.advance(now)
	}
	m.unsentOffer = &wire.Offer{Spec: record.Spec, Seals: seals, Route: plan.Route}
	e.counters.Opened++
	return record.Spec.ID, nil
}

// findRepeat returns the decision that record's idempotency key already opened.
func (e *Engine) findRepeat(record *decision.Record) (id decision.ID, found bool, err error) {
	var first decision.Record
	if m := e.liveKeys[record.IdempotencyKey]; m != nil {
		first, found = m.record, true
	} else if id, found, err = e.archive.FindIdempotencyKey(record.IdempotencyKey); found {
		first, found, err = e.archive.FindRecord(id)
	}
	switch {
	case err != nil:
		return id, false, newRetryError(decision.CodeUnavailable, "the store cannot be read: %v", err)
	case found && first.RequestDigest != record.RequestDigest:
		return id, false, decision.NewError(decision.CodeConflict, "idempotency_key", "the key opened decision %v with a different request", first.Spec.ID)
	default:
		return first.Spec.ID, found, nil
	}
}

// drawSecrets gives record its ID and threshold, and returns the threshold sealed for each member.
func (e *Engine) drawSecrets(now clock.Now, record *decision.Record) ([]wire.Seal, error) {
	var random [decision.IDRandomBytes]byte
	if _, err := io.ReadFull(e.random, random[:]); err != nil {
		return nil, fmt.Errorf("draw decision ID: %w", err)
	}
	spec := &record.Spec
	spec.ID = decision.NewID(now.Wall, e.self.ID, random)
	var err error
	if record.Threshold, err = protocol.DrawThreshold(e.thresholdRandom, spec.Rounds); err != nil {
		return nil, err
	}
	digest, _ := e.digestSpec(spec)
	seals := make([]wire.Seal, len(spec.Members))
	for index, member := range spec.Members {
		var ok bool
		if seals[index], ok = e.sessions.SealThreshold(member, digest[:], uint16(record.Threshold)); !ok {
			return nil, newInvalidError("members", "the public key of station %q is unusable", e.fleet.FindByID(member).Name)
		}
	}
	return seals, nil
}

// Plan shows the trade-off for a request without opening it.
func (e *Engine) Plan(now clock.Now, request decision.Request) (decision.PlanTable, error) {
	planRequest, err := e.validateRequest(&request)
	if err != nil {
		return decision.PlanTable{}, err
	}
	chosen, err := e.planner.Plan(now, planRequest)
	if refusal, ok := errors.AsType[*decision.Error](err); ok && refusal.Code == decision.CodeInfeasible {
		refusal.Alternatives = e.listAlternatives(now, planRequest)
	}
	if err != nil {
		return decision.PlanTable{}, err
	}
	return decision.PlanTable{Chosen: chosen.Summarize(), Alternatives: e.listAlternatives(now, planRequest)}, nil
}

// listAlternatives returns the shortest plan for each of a series of risks, in order of deadline.
func (e *Engine) listAlternatives(now clock.Now, request planner.Request) (plans []decision.Plan) {
	request.Deadline = 0
	for _, request.Rounds = range [...]int{10, 20, 50, 100, 200, 500, 1000, 2000, 5000, protocol.MaxRounds} {
		if plan, err := e.planner.Plan(now, request); err == nil && request.Rounds >= request.MinRounds {
			plans = append(plans, plan.Summarize())
		}
	}
	slices.SortStableFunc(plans, func(a, b decision.Plan) int { return cmp.Compare(a.Deadline, b.Deadline) })
	return plans
}

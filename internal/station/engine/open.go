package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/planner"
)

// admit validates and plans a request, and tests the station's load. The plan's times count from createdAt, which precedes
// now by the round of a retry.
func (e *Engine) admit(now clock.Now, request *decision.Request, createdAt clock.Now) (plan planner.Plan, err error) {
	if request.HasMismatchedNames {
		return plan, newInvalidError("members", "the caller's fleet file gives these stations other names")
	}
	parameters, err := e.validateTerms(request)
	if err = cmp.Or(err, validateProposal(request)); err != nil {
		return plan, err
	}
	if reason := e.findNotReadyReason(now); reason != "" {
		return plan, decision.NewRetryError(decision.CodeUnavailable, "the station is not ready: %s", reason)
	}
	if err := parameters.resolveExecuteAt(createdAt, request.ExecuteAt); err != nil {
		return plan, err
	}
	if len(e.live)+len(e.calls.drafts) >= maxLiveDecisions/2 {
		return plan, decision.NewRetryError(decision.CodeBusy, "the station has %d live decisions, its limit", len(e.live))
	}
	if err := e.network.CheckLoad(now, request.Priority == decision.PriorityUrgent); err != nil {
		return plan, err
	}
	roundTime := decision.TruncateTime(now.Wall).Sub(decision.TruncateTime(createdAt.Wall))
	parameters.VoteTime += roundTime
	plan, err = e.network.Plan(now, parameters.buildPlanRequest(request))
	if err != nil && roundTime > 0 && request.Deadline != 0 {
		// A deadline that fits a first attempt must fit its retry, so it counts from the end of the round.
		parameters.Deadline = min(parameters.Deadline+roundTime, decision.MaxDeadline)
		plan, err = e.network.Plan(now, parameters.buildPlanRequest(request))
	}
	plan.Start.PlannedAt, plan.Pace.OfferTime = roundTime, min(plan.Pace.OfferTime+roundTime, wire.MaxOfferTime)
	return plan, err
}

// drawID returns the ID of a new decision with key, which may be empty.
func (e *Engine) drawID(now clock.Now, key string) (decision.ID, error) {
	var random [decision.IDRandomBytes]byte
	if _, err := io.ReadFull(e.random, random[:]); err != nil {
		return decision.ID{}, fmt.Errorf("draw decision ID: %w", err)
	}
	id := decision.NewID(now.Wall, e.self.ID, decision.DeriveIDSuffix(key, random))
	if id.HasKey() && (e.live[id] != nil || e.records.MayHaveRecord(id)) {
		return decision.ID{}, newUsedIDError(id)
	}
	return id, nil
}

func newUsedIDError(id decision.ID) error {
	return decision.NewRetryError(decision.CodeUnavailable, "an earlier request with this idempotency key may have used the ID %s", id)
}

// startDecision makes a planned decision live. It claims nothing, and IsSaved stays false, until confirmReservation,
// refuseReservation, or its end by a NO or a timeout.
func (c *openCall) startDecision(now clock.Now, id decision.ID, plan *planner.Plan) (next step, err error) {
	e, request, offer := c.engine, &c.request, &plan.Offer
	record := decision.Record{Spec: plan.Spec, OpenedBy: request.OpenedBy, HasNewKey: request.KeyUse == decision.KeyUseFirst}
	spec := &record.Spec
	spec.ID, spec.Action, spec.Test, spec.KeyScope = id, request.Action, request.Test, request.KeyScope
	spec.SetMaxSkew(request.MaxSkew)
	if request.IdempotencyKey != "" {
		record.RequestDigest = addKeyToDigest(digestRequest(request, spec.Members), request.IdempotencyKey)
	}
	if request.KeyScope == decision.KeyScopeInitiator {
		record.IdempotencyKey = request.IdempotencyKey
	}
	if offer.Seals, err = e.drawThreshold(&record); err != nil {
		return nil, err
	}
	offer.Spec, offer.Sealed = *spec, protocol.AllMembers(len(offer.Seals))
	e.network.Debit(offer)
	m := e.addLiveDecision(now, record, false)
	m.route.unsentOffer, m.route.waitedTime = offer, now.Mono-c.startedAt
	m.start, m.plannedUnreachable = &plan.Start, plan.Unreachable
	if m.isAwaitingReservation = !m.member.IsClosed(); m.isAwaitingReservation && request.Vote == protocol.VoteNo {
		m.castVeto(now, request.Note)
	} else if m.isAwaitingReservation && request.Vote == protocol.VoteYes {
		m.takeYes(now)
	}
	return c.awaitAdmission(&m.Latest.Spec), nil
}

func (t *planParameters) buildPlanRequest(request *decision.Request) planner.Request {
	return planner.Request{
		Members: t.Members, Rounds: t.Rounds, MinRounds: t.MinRounds,
		Deadline: t.Deadline, RideThrough: t.RideThrough, VoteTime: t.VoteTime, Action: request.Action,
		CancelTime: t.getCancelTime(request), IsEarliest: request.Timing == decision.TimingEarliest, IsUrgent: request.Priority == decision.PriorityUrgent,
		MaxSkew: request.MaxSkew, MinGo: *cmp.Or(request.MinGo, new(decision.DefaultMinGo)),
	}
}

// defaultCommitLead is how long before a scheduled execution a request without a risk stops being cancellable.
const defaultCommitLead = time.Minute

func (t *planParameters) getCancelTime(request *decision.Request) time.Duration {
	switch {
	case request.CancelTime != nil:
		return *request.CancelTime
	case !request.ExecuteAt.IsZero() && t.Rounds == 0:
		return max(t.Deadline-t.RideThrough-defaultCommitLead, 0)
	default:
		return 0
	}
}

// drawThreshold gives record its threshold, and returns the threshold sealed for each member.
func (e *Engine) drawThreshold(record *decision.Record) ([]wire.Seal, error) {
	spec := &record.Spec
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
	requested, err := e.validateTerms(&request)
	if err == nil {
		err = requested.resolveExecuteAt(now, request.ExecuteAt)
	}
	if err != nil {
		return decision.PlanTable{}, err
	}
	planRequest := requested.buildPlanRequest(&request)
	chosen, err := e.network.Plan(now, planRequest)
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
		if plan, err := e.network.Plan(now, request); err == nil && request.Rounds >= request.MinRounds {
			plans = append(plans, plan.Summarize())
		}
	}
	slices.SortStableFunc(plans, func(a, b decision.Plan) int { return cmp.Compare(a.Deadline, b.Deadline) })
	return plans
}

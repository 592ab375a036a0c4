package operations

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
	"github.com/pelham-grid/gonogo/internal/station/live"
)

// admit validates and plans a request, and tests the station's load. The plan's times count from createdAt, which precedes
// now by the round of a retry.
func (s *Service) admit(now clock.Now, request *decision.Request, createdAt clock.Now) (plan planner.Plan, err error) {
	if request.HasMismatchedNames {
		return plan, newInvalidError("members", "the caller's fleet file gives these stations other names")
	}
	parameters, err := s.validateTerms(request)
	if err = cmp.Or(err, validateProposal(request), s.validateInitiator(request)); err != nil {
		return plan, err
	}
	if reason := s.FindNotReadyReason(now); reason != "" {
		return plan, decision.NewRetryError(decision.CodeUnavailable, "the station is not ready: %s", reason)
	}
	if err := parameters.resolveExecuteAt(createdAt, request.ExecuteAt); err != nil {
		return plan, err
	}
	if s.live.Len()+len(s.calls.drafts) >= live.MaxDecisions/2 {
		return plan, decision.NewRetryError(decision.CodeBusy, "the station has %d live decisions, its limit", s.live.Len())
	}
	if err := s.Network.CheckLoad(now, request.Priority == decision.PriorityUrgent); err != nil {
		return plan, err
	}
	roundTime := decision.TruncateTime(now.Wall).Sub(decision.TruncateTime(createdAt.Wall))
	parameters.VoteTime += roundTime
	if request.CancelTime != nil && *request.CancelTime > 0 {
		// The caller learns of a retry only after its round.
		extended := *request
		extended.CancelTime = new(*request.CancelTime + roundTime)
		request = &extended
	}
	plan, err = s.Network.Plan(now, parameters.buildPlanRequest(request))
	if err != nil && roundTime > 0 && request.Deadline != 0 {
		// A deadline that fits a first attempt must fit its retry, so it counts from the end of the round.
		parameters.Deadline = min(parameters.Deadline+roundTime, decision.MaxDeadline)
		plan, err = s.Network.Plan(now, parameters.buildPlanRequest(request))
	}
	plan.Start.PlannedAt, plan.Pace.OfferTime = roundTime, min(plan.Pace.OfferTime+roundTime, wire.MaxOfferTime)
	return plan, err
}

// drawID returns the ID of a new decision with key, which may be empty.
func (s *Service) drawID(now clock.Now, key string) (decision.ID, error) {
	var random [decision.IDRandomBytes]byte
	if _, err := io.ReadFull(s.Random, random[:]); err != nil {
		return decision.ID{}, fmt.Errorf("draw decision ID: %w", err)
	}
	id := decision.NewID(now.Wall, s.Self.ID, decision.DeriveIDSuffix(key, random))
	if id.HasKey() && (s.live.Get(id) != nil || s.Records.MayHaveRecord(id)) {
		return decision.ID{}, newUsedIDError(id)
	}
	return id, nil
}

func newUsedIDError(id decision.ID) error {
	return decision.NewRetryError(decision.CodeUnavailable, "an earlier request with this idempotency key may have used the ID %s", id)
}

// startDecision makes a planned decision live.
func (c *openCall) startDecision(now clock.Now, id decision.ID, plan *planner.Plan) (next step, err error) {
	s, request := c.service, &c.request
	record := decision.Record{Spec: plan.Spec, OpenedBy: request.OpenedBy, HasNewKey: request.KeyUse == decision.KeyUseFirst}
	spec := &record.Spec
	spec.ID, spec.Action, spec.Test, spec.KeyScope = id, request.Action, request.Test, request.KeyScope
	spec.SetMaxSkew(request.MaxSkew)
	if c.previous == nil && len(c.lineage.Listed) > 0 {
		spec.Lineage = spec.GetLineage()
		spec.Lineage.Listed = c.lineage.Listed
	}
	if request.IdempotencyKey != "" {
		record.RequestDigest = addKeyToDigest(DigestRequest(request, spec.Members), request.IdempotencyKey)
	}
	if request.KeyScope == decision.KeyScopeInitiator {
		record.IdempotencyKey = request.IdempotencyKey
	}
	m, err := s.live.Initiate(now, record, plan, now.Mono-c.startedAt)
	if err != nil {
		return nil, err
	}
	m.SetOpeningCentre(request.Centre)
	if m.IsAwaitingReservation() && request.Vote == protocol.VoteNo {
		s.castVeto(now, m, request.Note)
	} else if m.IsAwaitingReservation() && request.Vote == protocol.VoteYes {
		m.TakeYes(now)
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

// Plan shows the trade-off for a request without opening it.
func (s *Service) Plan(now clock.Now, request decision.Request) (decision.PlanTable, error) {
	requested, err := s.validateTerms(&request)
	if err == nil {
		err = requested.resolveExecuteAt(now, request.ExecuteAt)
	}
	if err != nil {
		return decision.PlanTable{}, err
	}
	planRequest := requested.buildPlanRequest(&request)
	chosen, err := s.Network.Plan(now, planRequest)
	if refusal, ok := errors.AsType[*decision.Error](err); ok && refusal.Code == decision.CodeInfeasible {
		refusal.Alternatives = s.listAlternatives(now, planRequest)
	}
	if err != nil {
		return decision.PlanTable{}, err
	}
	return decision.PlanTable{Chosen: chosen.Summarize(), Alternatives: s.listAlternatives(now, planRequest)}, nil
}

// listAlternatives returns the shortest plan for each of a series of risks, in order of deadline.
func (s *Service) listAlternatives(now clock.Now, request planner.Request) (plans []decision.Plan) {
	request.Deadline = 0
	for _, request.Rounds = range [...]int{10, 20, 50, 100, 200, 500, 1000, 2000, 5000, protocol.MaxRounds} {
		if plan, err := s.Network.Plan(now, request); err == nil && request.Rounds >= request.MinRounds {
			plans = append(plans, plan.Summarize())
		}
	}
	slices.SortStableFunc(plans, func(a, b decision.Plan) int { return cmp.Compare(a.Deadline, b.Deadline) })
	return plans
}

package engine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/planner"
)

// Open validates, plans and admits a decision. Unless IsSaved(id), an Answer follows. A repeated
// idempotency key returns the first ID.
func (e *Engine) Open(now clock.Now, request decision.Request) (decision.ID, error) {
	e.now, e.openedID = now, decision.ID{}
	id, err := e.openDecision(now, &request)
	if err != nil {
		e.countRefusal(err)
		return decision.ID{}, err
	}
	e.awaitSave(id)
	return id, nil
}

// WasJustOpened reports whether the last call of Open created the decision. If not, that call was a repeat.
func (e *Engine) WasJustOpened(id decision.ID) bool { return id == e.openedID }

// openDecision looks the key up before it tests the request, which may have become invalid since it opened a decision.
func (e *Engine) openDecision(now clock.Now, request *decision.Request) (decision.ID, error) {
	members, _ := e.resolveMembers(request.Members) // prepareDraft returns the error.
	requested := e.buildDraftRecord(now, request, members)
	search := e.reconciler.FindRepeat
	if request.KeyUse == decision.KeyUseFirst {
		search = e.reconciler.FindRepeatOfNewKey
	}
	if id, err := e.findRepeat(now, request, &requested, search); !id.IsZero() || err != nil {
		return id, err
	}
	if id, err := e.findRepeat(now, request, &requested, e.buildUnknownGroupSearch(request)); !id.IsZero() || err != nil {
		return id, err
	}
	id, err := e.openNewDecision(now, request, requested)
	if id, err := e.FindRefusedRepeat(now, request, err); !id.IsZero() || err != nil {
		return id, err
	}
	if isAdmissionRefusal(err) {
		if err = e.preferConflict(now, requested.Spec, err); isAdmissionRefusal(err) {
			e.logRefusal(now, requested.Spec)
		}
	}
	return id, err
}

// FindRefusedRepeat asks the members for an earlier decision of a request that this station refuses, since load, time or a
// new configuration can refuse what was once admitted. It returns zero and nil if refusal stands. Open has called it for
// the refusals that it returns, but not for that of an Answer.
func (e *Engine) FindRefusedRepeat(now clock.Now, request *decision.Request, refusal error) (decision.ID, error) {
	if !isAdmissionRefusal(refusal) || request.KeyUse == decision.KeyUseFirst {
		return decision.ID{}, nil
	}
	members, unknownCount := e.listKnownMembers(request.Members)
	requested := e.buildDraftRecord(now, request, members)
	id, err := e.findRepeat(now, request, &requested, func(now clock.Now, validatedRequest *decision.Record) (*decision.Record, error) {
		switch refused, _, err := e.reconciler.FindRetriedKey(validatedRequest.Spec.ListOwnTags()); {
		case refused != nil || errors.Is(err, decision.ErrPending):
			return refused, err
		// A centre knows the use of its key, and asks the members itself.
		case isLateRequest(request, refusal) || request.KeyScope != decision.KeyScopeCentres && request.NeedsKeyQuorum(refusal):
			return e.reconciler.FindMissedRepeat(now, validatedRequest, unknownCount)
		case decision.GetErrorCode(refusal) == decision.CodeInvalid && unknownCount == 0:
			return e.reconciler.FindLostRepeat(now, validatedRequest)
		default:
			return nil, nil
		}
	})
	if decision.GetErrorCode(err) == decision.CodeTimeout {
		err = decision.NewError(decision.CodeTimeout, "", "this request has opened nothing (%v), but %v", refusal, err)
	}
	return id, err
}

// isLateRequest reports whether err may refuse request only because its ExecuteAt is too near or has passed.
func isLateRequest(request *decision.Request, err error) bool {
	refusal, isRefusal := errors.AsType[*decision.Error](err)
	return isRefusal && !request.ExecuteAt.IsZero() && (refusal.Code == decision.CodeInfeasible || refusal.Field == "execute_at" && request.Deadline == 0)
}

// isAdmissionRefusal reports whether err tells the caller that the action switches nothing.
func isAdmissionRefusal(err error) bool {
	code := decision.GetErrorCode(err)
	return code == decision.CodeInvalid || code == decision.CodeInfeasible || code == decision.CodeBusy
}

func (e *Engine) openNewDecision(now clock.Now, request *decision.Request, requested decision.Record) (decision.ID, error) {
	d, err := e.prepareDraft(now, request, requested)
	if err != nil {
		return decision.ID{}, err
	}
	if err := e.network.CheckLoad(now, request.Priority == decision.PriorityUrgent); err != nil {
		return decision.ID{}, err
	}
	plan, err := e.network.Plan(now, d.planParameters.buildPlanRequest(request))
	if err != nil {
		return decision.ID{}, err
	}
	// This comes last, because the proof for a refusal above is such an answer.
	if err := e.checkActionAnswers(now, &d, request.ReceivedAt); err != nil {
		return decision.ID{}, err
	}
	d.applyPlan(plan.Spec)
	offer := &plan.Offer
	if offer.Seals, err = e.drawSecrets(&d.record); err != nil {
		return decision.ID{}, err
	}
	offer.Spec, offer.Sealed = d.record.Spec, protocol.AllMembers(len(offer.Seals))
	e.network.Debit(offer)
	m := e.startOwnDecision(now, &d, request)
	m.route.unsentOffer, m.start, m.plannedUnreachable = offer, &plan.Start, plan.Unreachable
	e.openedID = offer.Spec.ID
	return offer.Spec.ID, nil
}

func (t *planParameters) buildPlanRequest(request *decision.Request) planner.Request {
	return planner.Request{
		Members: t.Members, Rounds: t.Rounds, MinRounds: t.MinRounds,
		Deadline: t.Deadline, RideThrough: t.RideThrough, VoteTime: t.VoteTime, Action: request.Action,
		CancelTime: t.getCancelTime(request), IsEarliest: request.Timing == decision.TimingEarliest, IsUrgent: request.Priority == decision.PriorityUrgent,
		MinGo: *cmp.Or(request.MinGo, new(decision.DefaultMinGo)),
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

// drawSecrets gives record its ID and threshold, and returns the threshold sealed for each member.
func (e *Engine) drawSecrets(record *decision.Record) ([]wire.Seal, error) {
	spec := &record.Spec
	var err error
	if spec.ID, err = e.completeID(spec.ID); err != nil {
		return nil, err
	}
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

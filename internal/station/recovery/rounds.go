package recovery

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// rounds is the schedule of one entry's requests. Every exchange carries both members' tallies, so a
// round asks a fixed number of members, and the traffic of a decision is linear in its group.
type rounds struct {
	// targets are the members with an unanswered request. answered members have replied to any request.
	targets, answered protocol.MemberSet
	// requested is targets at the last updateRequests.
	requested protocol.MemberSet
	// askAt is the time of the next round, or clock.Never while nothing is needed. askedSince is the
	// origin of its backoff.
	askAt, askedSince time.Duration
	// Until initiatorUntil only the initiator is asked. askUntil ends all requests but those for an unconfirmed result.
	initiatorUntil, askUntil time.Duration
	// owesResult means that members may have stopped asking for this station's result.
	owesResult bool
	// lackOutcome members may have stopped asking for the outcome that a centre has restored.
	lackOutcome protocol.MemberSet
	// centreQuestions have been asked, and centreRoundCount rounds have included a centre.
	centreQuestions  centreQuestions
	centreRoundCount int
	// isAwaitingOwnReport is the last result of awaitOwnReport, while there is no outcome.
	isAwaitingOwnReport bool
	// hasAskedForLostWrites means that the centres were asked before an outcome without GO. That waits for them until centreTimeoutAt.
	hasAskedForLostWrites bool
	centreTimeoutAt       time.Duration
	// lackGroup members have yet to save the result of proveOwnAbstention.
	lackGroup protocol.MemberSet
	// provenAbstainers have sent memberState.hasStartedBeforeClose.
	provenAbstainers protocol.MemberSet
	// acknowledged members have saved what this station has to announce.
	acknowledged protocol.MemberSet
	// warned members have saved that some member has a conflicting result.
	warned protocol.MemberSet
	// inspected members have answered the inspection that lasts until inspectUntil.
	inspected    protocol.MemberSet
	inspectUntil time.Duration
}

// getMissingMembers returns the members of which this station needs to know more. Any member can supply that.
func (e *trackedEntry) getMissingMembers(now clock.Now) (missing protocol.MemberSet) {
	record := &e.Latest
	isActive := !e.isRetired && now.Mono < e.askUntil
	t := buildMemberStateSets(record, e.config.Self)
	switch {
	case !isActive && (record.Outcome != protocol.OutcomeNone || e.origin.PredatesLoss(e.GetID()) || e.origin.IsExpired(now, e.GetID())):
	case e.isAwaitingOwnReport:
	case record.Outcome == protocol.OutcomeNone:
		// Any member may hold the only proof. One that is itself recovering holds none that the others lack.
		missing = e.Others &^ (e.final | e.lost)
	case !lifecycle.IsUnanimous(record.Group):
		// In a split this reaches the members that have no record of the decision.
		missing = e.Others &^ (t.savedGo | t.savedNoGo | e.progress.unknown)
	}
	if isActive && record.Outcome == protocol.OutcomeGo && record.Threshold == 0 && record.Spec.CutoffSpan > 0 {
		// The time of execution depends on the threshold, which a member's request does not carry.
		missing |= e.Others &^ e.lost
	}
	if isActive && record.Confirmation != decision.ConfirmationNone && !t.getAccounted().Covers(e.Self) && e.reported == 0 && e.origin.PredatesStart(e.GetID()) {
		missing |= e.Others // They may hold a result of this station that a rollback has removed.
	}
	// A member without GO needs the results of a split too, as the proof for a retry.
	needsResults := record.Confirmation != decision.ConfirmationNone ||
		record.Group == protocol.GroupSplit && record.Outcome != protocol.OutcomeNone && !record.Spec.Test && record.Spec.GathersResults()
	if isActive && needsResults || e.getOpenAlarms(now).Has(alarm.Unconfirmed) {
		missing |= e.Others &^ (t.getAccounted() | e.progress.silent | e.progress.unknown)
	}
	return missing
}

// getUnnotifiedMembers returns the members that lack a change at this station and may not ask for it: a late
// result, a missed execution, or an abstention that contradicts a group that they take for unanimous.
func (e *trackedEntry) getUnnotifiedMembers(now clock.Now) protocol.MemberSet {
	record := &e.Latest
	switch {
	case e.isRetired || now.Mono >= e.askUntil:
		return 0
	case record.Group == protocol.GroupSplit && record.Outcome == protocol.OutcomeAbstained, record.Execution == decision.ExecutionMissed,
		record.TimeUnverifiedBy&e.Self != 0:
		// An informed member may have only this station's result, which shows none of these.
		return e.Others&^e.acknowledged | e.lackOutcome
	case e.owesResult && record.Outcome == protocol.OutcomeGo:
		return e.Others&^(e.acknowledged|e.progress.informed) | e.lackOutcome
	default:
		return e.lackOutcome | e.lackGroup
	}
}

// getUnwarnedMembers returns the members that could vote in a retry without knowing of this station's conflicting result.
func (e *trackedEntry) getUnwarnedMembers(now clock.Now) protocol.MemberSet {
	return encodeFlag(e.Latest.HasConflictingResult && !e.isRetired && now.Mono < e.askUntil, e.Others&^e.warned)
}

// isAcknowledgedBy reports whether state shows the change that getUnnotifiedMembers is about.
func (e *trackedEntry) isAcknowledgedBy(state *memberState) bool {
	t := &state.memberStateSets
	hasResult := (t.switched|t.failed)&e.Self != 0
	switch {
	case e.Latest.Outcome == protocol.OutcomeAbstained:
		return state.report.Group == protocol.GroupSplit
	case e.Latest.TimeUnverifiedBy&^t.timeUnverified&e.Self != 0:
		return false
	case e.Latest.Execution == decision.ExecutionMissed:
		return t.missed&e.Self != 0 && (hasResult || e.Latest.Result == decision.ResultNone)
	case e.Latest.Result == decision.ResultNone:
		return t.timeUnverified&e.Self != 0
	default:
		return hasResult
	}
}

func (e *trackedEntry) getUninspectedMembers(now clock.Now) protocol.MemberSet {
	if now.Mono >= e.inspectUntil {
		return 0
	}
	return e.Others &^ e.inspected
}

// getAwaitedMembers returns the members that keep the record from being finished.
func (e *trackedEntry) getAwaitedMembers(now clock.Now) protocol.MemberSet {
	return e.getMissingMembers(now) | e.getUnnotifiedMembers(now) | e.getUnwarnedMembers(now) | e.getUnreportedAbstainers(now)
}

// restartRounds makes the next round due after delay at the latest, and ends the backoff.
func (e *trackedEntry) restartRounds(now clock.Now, delay time.Duration) {
	e.askedSince = max(now.Mono, e.DiscloseAt)
	if e.askAt != clock.Never {
		e.askAt = min(e.askAt, e.askedSince+delay)
	}
}

// advanceRounds drops the targets that have become needless, and starts a round if one is due.
func (e *trackedEntry) advanceRounds(now clock.Now) {
	missing, direct := e.getMissingMembers(now), e.getUnnotifiedMembers(now)|e.getUnwarnedMembers(now)|e.getUninspectedMembers(now)
	direct |= e.getUnreportedAbstainers(now)
	if missing == 0 {
		e.targets &= direct
	}
	if missing|direct == 0 {
		e.askAt = clock.Never
		return
	}
	if e.askAt == clock.Never {
		e.askedSince = max(now.Mono, e.DiscloseAt)
		e.askAt, e.initiatorUntil = e.askedSince, e.askedSince+initiatorTime
		if e.GetID().Initiator() == e.config.Self && direct == 0 && !e.origin.PredatesStart(e.GetID()) {
			// The members that need the initiator report first, and the rest then hold the proof.
			e.askAt += minRetryDelay
		}
	}
	if now.Mono < e.askAt {
		return
	}
	e.targets = direct | e.chooseTargets(now, missing)
	e.askNextCentre(now, missing)
	e.askAt = now.Mono + e.addJitter(min(max(now.Mono-e.askedSince, e.getRoundDelay()), maxRoundDelay))
}

// getRoundDelay is shorter while a controller waits for the outcome.
func (e *trackedEntry) getRoundDelay() time.Duration {
	if e.Latest.Outcome == protocol.OutcomeNone {
		return minRetryDelay
	}
	return roundDelay
}

func (e *trackedEntry) chooseTargets(now clock.Now, missing protocol.MemberSet) protocol.MemberSet {
	initiator := lifecycle.GetMember(&e.Latest.Spec, e.GetID().Initiator())
	switch {
	case missing == 0:
		return 0
	case e.Latest.Outcome == protocol.OutcomeNone || initiator == e.Self && now.Mono < e.initiatorUntil:
		return e.drawMembers(missing, targetCount)
	case now.Mono < e.initiatorUntil:
		return initiator
	}
	// A silent member stays a target, since its probes serve all decisions. The last target is any
	// member, which may reach one that this station cannot.
	targets := e.drawMembers(e.targets&missing, 1)
	targets |= e.drawMembers(missing&^targets, targetCount-1-targets.Count())
	return targets | e.drawMembers(e.Others&^targets, 1)
}

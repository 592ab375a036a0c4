package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// groupCheck applies the rules that concern one decision's whole group.
type groupCheck struct {
	*checker
	state *decisionState
	// request is nil if the opening call is not in the history.
	request *request
	// plan has the latest possible execution window. The members' windows open lastLead to firstLead earlier.
	plan                plan
	lastLead, firstLead time.Duration
	// startedAt is on the test machine's clock.
	startedAt time.Duration
	// executeAt and notAfter are the last member's execution window, and deadline is the latest possible executeAt. They
	// are on the stations' clocks.
	executeAt, notAfter, deadline time.Duration
	// createdAt is the earliest time at which the decision can have existed. It is after startedAt if
	// the opening call waited for a paused initiator.
	createdAt time.Duration
	members   []memberCheck
	// stations holds the members' station indexes.
	stations []int
}

func (c *checker) checkDecision(state *decisionState, r *request) Decision {
	createdAt := state.id.CreatedAt().Sub(c.header.Start)
	latest, lead, firstLead := state.findPlan()
	g := groupCheck{
		checker: c, state: state, request: r, plan: latest, lastLead: lead, firstLead: firstLead, startedAt: createdAt, createdAt: createdAt,
		executeAt: createdAt + latest.executeAt - lead, notAfter: createdAt + latest.executeNotAfter - lead, deadline: createdAt + latest.executeAt,
	}
	g.checkOrigin()
	g.members = make([]memberCheck, len(state.members))
	for i := range state.members {
		g.members[i], g.stations = newMemberCheck(&g, &state.members[i]), append(g.stations, int(state.members[i].station))
	}
	g.checkRefusal()
	g.checkConsent()
	g.checkCancellation()
	g.checkStatements()
	g.checkPlan()
	for i := range g.members {
		g.members[i].checkMember()
	}
	summary := g.summarize()
	g.checkClaims(summary.Split)
	g.checkExecution(&summary)
	g.checkLossFree()
	g.checkPrediction(&summary)
	g.countShortVoteWindow()
	if r != nil && r.isRefused() && !summary.Split {
		// Its plan was never used, and it counts as a decision that was refused at once.
		summary.Rounds, summary.Deadline, summary.Undetermined, summary.VetoLatency = 0, 0, false, NotMeasured
		g.setFaults(&summary, g.stations, r.getCallInterval())
	}
	g.countSplit(&c.result.Splits, &summary)
	if summary.Affected {
		g.countSplit(&c.result.AffectedSplits, &summary)
	}
	return summary
}

func (g *groupCheck) fail(rule Rule, station int32, format string, args ...any) {
	violation := newViolation(rule, fmt.Sprintf(format, args...))
	violation.Decision, violation.Station = g.state.id.String(), g.header.Stations[station].Name
	if g.request != nil {
		violation.setRequest(g.request)
	}
	g.addViolation(violation)
}

func (g *groupCheck) isAdmitted() bool { return g.request != nil && g.request.admitted == g.state }

// getPlannedSpan returns the time from submission to the deadline. Statistics select decisions by this span, since
// one that ended at the real execution would depend on the threshold, and so bias GO rates and counts of splits.
func (g *groupCheck) getPlannedSpan() interval {
	return interval{g.startedAt, max(g.deadline, g.startedAt)}
}

// checkOrigin requires a request, and completes state.members from it.
func (g *groupCheck) checkOrigin() {
	state, r := g.state, g.request
	for _, n := range state.notes {
		state.getOrCreateMember(int(n.station))
	}
	if r == nil {
		if !g.hasGaps {
			g.fail(RuleUnrequested, state.members[0].station, "the decision ran, and no controller opened it")
		}
		return
	}
	_, highestOffset := g.timelines[r.initiator].getOffsetRange(r.submittedAt, max(g.createdAt, r.submittedAt))
	g.startedAt, g.createdAt = r.submittedAt, max(r.submittedAt, g.createdAt-highestOffset)
	state.members = slices.DeleteFunc(state.members, func(m member) bool {
		isOutsider := !slices.Contains(r.open.Members, int(m.station))
		if isOutsider && min(m.knownAt, m.resultAt, m.executedAt) != never {
			g.fail(RuleUnrequested, m.station, "the station took part, and is not a member")
		}
		return isOutsider
	})
	for _, station := range r.open.Members {
		state.getOrCreateMember(station)
	}
	if initiator := state.getOrCreateMember(r.initiator); r.open.Vote == protocol.VoteYes {
		initiator.yesCallCount = max(initiator.yesCallCount, 1)
	}
	// The order of arrival differs between runs of check, and messages must not.
	slices.SortFunc(state.members, func(a, b member) int { return int(a.station - b.station) })
}

// findMember returns the first member that matches, or nil.
func (g *groupCheck) findMember(matches func(*memberCheck) bool) *memberCheck {
	for i := range g.members {
		if matches(&g.members[i]) {
			return &g.members[i]
		}
	}
	return nil
}

func (g *groupCheck) countMembers(matches func(*memberCheck) bool) int {
	count := 0
	for i := range g.members {
		if matches(&g.members[i]) {
			count++
		}
	}
	return count
}

// findTimeRange returns the first and the last of the members' times, leaving out never. Both are never
// if no member has a time.
func (g *groupCheck) findTimeRange(getTime func(*memberCheck) time.Duration) (first, last time.Duration) {
	first, last = never, -never
	for i := range g.members {
		if at := getTime(&g.members[i]); at != never {
			first, last = min(first, at), max(last, at)
		}
	}
	return first, max(first, last)
}

// checkRefusal lets members see a decision that is refused late, but never decide GO in it.
func (g *groupCheck) checkRefusal() {
	if g.request == nil || !g.request.isRefused() {
		return
	}
	if m := g.findMember((*memberCheck).hasGoOrExecuted); m != nil {
		m.fail(RuleRefusedRan, "the opening call was refused as %s, and the station has GO", g.request.lastError)
	} else if g.header.IsFormat1 {
		g.fail(RuleRefusedRan, int32(g.request.initiator), "the opening call was refused as %s, and the decision ran", g.request.lastError)
	}
}

// checkConsent is promise 1.
func (g *groupCheck) checkConsent() {
	dissenter := g.findMember((*memberCheck).withheldConsent)
	if dissenter == nil {
		return
	}
	cause := "never sent a YES, or had it refused"
	if dissenter.vetoedAt != never {
		cause = "voted NO"
	}
	for i := range g.members {
		if m := &g.members[i]; m.hasGoOrExecuted() {
			g.fail(RuleGoWithoutConsent, m.station, "it has GO, although %s %s", dissenter.getName(), cause)
		}
	}
}

// checkCancellation requires that nobody has GO after a cancelling call has succeeded.
func (g *groupCheck) checkCancellation() {
	canceller := g.findMember(func(m *memberCheck) bool { return m.findNote(noteCancelAccepted) != never })
	if m := g.findMember((*memberCheck).hasGoOrExecuted); m != nil && canceller != nil {
		m.fail(RuleGoAfterCancel, "it has GO, although %s cancelled at %s", canceller.getName(), formatTime(canceller.findNote(noteCancelAccepted)))
	}
}

// checkClaims tests what members said of the group against what the others saved.
func (g *groupCheck) checkClaims(isSplit bool) {
	withGo, withoutGo := g.findMember((*memberCheck).hasGo), g.findMember((*memberCheck).lacksGo)
	isUnanimous := !isSplit && g.request != nil && g.findMember((*memberCheck).isUndetermined) == nil
	for i := range g.members {
		switch m := &g.members[i]; {
		case m.groups&groupAllGo != 0 && withoutGo != nil:
			g.fail(RuleFalseGroupClaim, m.station, "it claimed all_go, and the status of %s is %s", withoutGo.getName(), withoutGo.status)
		case m.groups&groupAllNoGo != 0 && withGo != nil:
			g.fail(RuleFalseGroupClaim, m.station, "it claimed all_no_go, and %s has GO", withGo.getName())
		case m.groups&groupSplit != 0 && isUnanimous:
			g.fail(RuleFalseGroupClaim, m.station, "it claimed a split, and the group is unanimous")
		case isSplit && m.outcome != outcomeNone && m.groups == 0:
			g.fail(RuleFalseGroupClaim, m.station, "the group split, and its result is neither uncertain nor split")
		}
	}
}

func (g *groupCheck) summarize() Decision {
	memberCount := len(g.members)
	goCount, noGoCount := g.countMembers((*memberCheck).hasGo), g.countMembers((*memberCheck).lacksGo)
	isTest := g.request != nil && g.request.open.Test
	summary := Decision{
		SubmittedAt: g.startedAt, Rounds: g.plan.rounds, Deadline: g.plan.executeAt,
		Eligible: g.findMember((*memberCheck).hasChosenNo) == nil,
		Go:       goCount == memberCount && (isTest || g.countMembers((*memberCheck).executedOnTime) == memberCount),
		Split:    goCount > 0 && noGoCount > 0,

		VetoLatency: g.measureVetoLatency(), ReleaseLatency: NotMeasured,
	}
	summary.Affected = g.request == nil || g.isAffected(g.stations, g.getPlannedSpan())
	summary.Faults = g.listFaults(g.stations, interval{g.startedAt, max(g.executeAt, g.startedAt)})
	// Without every YES, level 1 does not exist, so no member can hold a GO that nobody saw.
	summary.Undetermined = !summary.Split && (goCount+noGoCount < memberCount || g.request == nil) &&
		g.findMember((*memberCheck).withheldConsent) == nil

	if _, lastResult := g.findTimeRange(func(m *memberCheck) time.Duration { return m.resultAt }); lastResult < g.boundExecuteAt() && g.countMembers(func(m *memberCheck) bool { return m.firstGroup == groupAllGo }) == memberCount {
		summary.ReleaseLatency = max(lastResult-g.startedAt, 0)
	}
	return summary
}

func (g *groupCheck) measureVetoLatency() time.Duration {
	vetoedAt, lastResult := never, -never
	for i := range g.members {
		m := &g.members[i]
		vetoedAt = min(vetoedAt, m.vetoedAt)
		if m.resultAt != never && !m.timeline.hasCondition(down|paused|dark|diskFaulty|unrecorded, g.startedAt, m.resultAt) && m.knownAt != never {
			lastResult = max(lastResult, m.resultAt)
		}
	}
	if lastResult < vetoedAt {
		return NotMeasured
	}
	return lastResult - vetoedAt
}

func (g *groupCheck) countSplit(count *SplitCount, summary *Decision) {
	if summary.Split {
		count.Splits++
	}
	if summary.Undetermined {
		count.Undetermined++
	}
	if summary.Rounds > 0 && g.header.Protocol.HasBound() {
		bound := 1 / float64(summary.Rounds)
		count.trialCount++
		count.mean += bound
		if g.isAdmitted() {
			count.Budget += bound
		}
	}
}

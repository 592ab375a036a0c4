package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// format2RecoveryTime is how long after its end a fault suspends promise 2 in a history of format 2.
const format2RecoveryTime = 30 * time.Second

// checkLossFree is promise 2: if the opening call succeeds, nothing is lost or faulty, and no controller
// withholds its YES, then every member decides GO. What the stations cause themselves is no excuse: not a
// drop from a full queue, a missing or late proposal, a YES that is refused, or a NO for load.
func (g *groupCheck) checkLossFree() {
	if !g.isAdmitted() {
		return
	}
	// What happens after the first result without GO cannot have caused it.
	failedAt, _ := g.findTimeRange((*memberCheck).getNoGoTime)
	if lifetime := (interval{g.startedAt, min(failedAt, g.notAfter)}); g.isDisturbed(lifetime) || g.hasControllerExcuse(lifetime.end) {
		return
	}
	g.result.LossFreeDecisions++
	failed := g.findMember((*memberCheck).lacksGo)
	if failed == nil {
		return
	}
	cause := "every YES was accepted"
	if m := g.findMember(func(m *memberCheck) bool { return m.acceptedAt == never }); m != nil && m.knownAt == never {
		cause = m.getName() + " was never asked for its vote"
	} else if m != nil {
		cause = "the YES of " + m.getName() + " was sent within vote_time and refused"
	}
	failed.fail(RuleNotGoWithoutLoss, "its status is %s (%s) with no loss or fault at its members or relays; %s", failed.status, cmp.Or(failed.getReason(), "no reason"), cause)
}

// isDisturbed reports whether injected loss or a fault touched the members or their relays during lifetime.
func (g *groupCheck) isDisturbed(lifetime interval) bool {
	if g.header.HasFaultScope() {
		return g.mayHaveMetLoss(lifetime) ||
			g.hasFault(g.listRoute(), lifetime, func(f *Fault) bool { return f.Kind != history.FaultLoss && f.canStopLevels() })
	}
	// Earlier formats keep their verdicts: any fault suspends the promise in the whole fleet.
	lifetime = interval{g.startedAt - format2RecoveryTime, g.notAfter}
	if g.header.IsFormat1 {
		lifetime.start = -never
	}
	isDisturbing := func(span faultSpan) bool {
		return span.overlaps(lifetime) && g.result.Faults[span.index].canStopLevels()
	}
	hasDisturbing := func(spans []faultSpan) bool { return slices.ContainsFunc(spans, isDisturbing) }
	return g.header.Loss > 0 || g.hasGaps || hasDisturbing(g.pathSpans) || slices.ContainsFunc(g.spansByStation, hasDisturbing)
}

// canStopLevels is false for the faults that leave a station's links, disk and clock working until it exits.
func (f *Fault) canStopLevels() bool {
	return f.Kind != history.FaultDrain && f.Kind != history.FaultSwitchFailure && f.Kind != history.FaultControllerOutage
}

func (g *groupCheck) hasControllerExcuse(until time.Duration) bool {
	if g.header.IsFormat1 {
		return g.findMember(func(m *memberCheck) bool { return m.acceptedAt == never }) != nil
	}
	return g.request.open.Dissent || g.findMember(func(m *memberCheck) bool { return m.excusesNoGo(until) }) != nil
}

// excusesNoGo reports whether the member's controller or operator, and not its station, prevented GO by the time until.
func (m *memberCheck) excusesNoGo(until time.Duration) bool {
	g := m.group
	wasDrained := g.hasFault([]int{int(m.station)}, interval{g.startedAt, until}, func(f *Fault) bool { return f.Kind == history.FaultDrain })
	switch {
	case m.hasChosenNo() && min(m.vetoedAt, m.findNote(noteNoSent), m.findNote(noteCancelSent)) < until || m.hadCondition(paused|unrecorded, until):
		return true
	case m.acceptedAt != never:
		// Until the member's first claim, which may be after commit_at, a drain withdraws its YES. Earlier histories show that as a cancellation.
		return wasDrained && (m.getReason() == decision.ReasonDraining || m.getReason() == decision.ReasonCancelled)
	case wasDrained:
		return true
	default:
		// The YES had reached the station by the time of its answer.
		arrivedAt := min(m.yesSentAt+g.result.Tolerance, max(m.findNote(noteYesFailed), m.yesSentAt))
		return m.knownAt != never && arrivedAt > m.knownAt+g.request.open.VoteTime
	}
}

// getNoGoTime returns when the controller was told of an outcome other than GO, or never.
func (m *memberCheck) getNoGoTime() time.Duration {
	if m.outcome == outcomeGo {
		return never
	}
	return m.resultAt
}

// countShortVoteWindow finds the decisions that a controller which used all of vote_time would have failed.
func (g *groupCheck) countShortVoteWindow() {
	if !g.isAdmitted() || g.state.voteBy == 0 {
		return
	}
	latestProposal := g.state.id.CreatedAt().Sub(g.header.Start) + g.state.voteBy - g.request.open.VoteTime
	if g.findMember(func(m *memberCheck) bool { return m.knownAt != never && m.knownAt > m.getLatest(latestProposal) }) != nil {
		g.result.ShortVoteWindows++
	}
}

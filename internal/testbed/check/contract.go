package check

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// faultAftermath is how long after a fault's end stations may still be finding their paths and relays again.
const faultAftermath = 30 * time.Second

// addDisturbance notes the time for which a fault suspends promise 2. The history does not say which
// stations relay a decision, so a fault anywhere in the fleet suspends it for every decision.
func (c *checker) addDisturbance(fault *Fault, span interval) {
	switch {
	case fault.Kind == history.FaultDrain || fault.Kind == history.FaultSwitchFailure || fault.Kind == history.FaultControllerOutage:
		return // These concern only the decisions of their own stations.
	case c.header.IsFormat1:
		span.end = never
	case fault.Kind == history.FaultKill:
		for _, station := range fault.Stations {
			span.end = max(span.end, c.findReadyTime(station, fault))
		}
	}
	c.disturbances = append(c.disturbances, interval{span.start, span.end + faultAftermath})
}

// checkLossFree is promise 2: if the opening call succeeds, nothing is lost or faulty, and no controller
// withholds its YES, then every member decides GO. What the stations cause themselves is no excuse: not a
// drop from a full queue, a missing or late proposal, a YES that is refused, or a NO for load.
func (g *groupCheck) checkLossFree() {
	if g.header.Loss > 0 || g.hasGaps || !g.isAdmitted() {
		return
	}
	failed := g.findMember((*memberCheck).lacksGo)
	if failed == nil || slices.ContainsFunc(g.disturbances, interval{g.startedAt, g.notAfter}.overlaps) || g.hasControllerExcuse() {
		return
	}
	cause := "every YES was accepted"
	if m := g.findMember(func(m *memberCheck) bool { return m.acceptedAt == never }); m != nil && m.knownAt == never {
		cause = m.getName() + " was never asked for its vote"
	} else if m != nil {
		cause = "the YES of " + m.getName() + " was sent within vote_time and refused"
	}
	failed.fail(RuleNotGoWithoutLoss, "its status is %s with no loss or fault injected; %s", failed.status, cause)
}

func (g *groupCheck) hasControllerExcuse() bool {
	if g.header.IsFormat1 {
		return g.findMember(func(m *memberCheck) bool { return m.acceptedAt == never }) != nil
	}
	return g.request.open.Dissent || g.findMember((*memberCheck).excusesNoGo) != nil
}

// excusesNoGo reports whether the member's controller or operator, and not its station, prevented GO.
func (m *memberCheck) excusesNoGo() bool {
	g := m.group
	switch {
	case m.hasChosenNo() || m.hadCondition(paused, g.deadline):
		return true
	case m.acceptedAt != never:
		// Until the levels start, a drain cancels.
		return g.request.commitAt > 0 && m.hadCondition(drained, g.createdAt+g.request.commitAt)
	case m.hadCondition(drained, g.deadline):
		return true
	default:
		return m.knownAt != never && m.yesSentAt+g.result.Tolerance > m.knownAt+g.request.open.VoteTime
	}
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

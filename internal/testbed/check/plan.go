package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// plan is the rounds and the execution window of a view. Its times are on the stations' clocks, after the
// creation time.
type plan struct {
	rounds                     int
	executeAt, executeNotAfter time.Duration
}

// statement is a plan, with the first answer that stated it.
type statement struct {
	plan
	// isRecovered means that the outcome was recovered from other members, perhaps without its schedule.
	isGo, isRecovered bool
	station           int32
	at                time.Duration
}

func (d *decisionState) addPlan(entry *history.Entry) {
	view := &entry.View
	if view.Rounds <= 0 || view.ExecuteAt.IsZero() || view.ExecuteNotAfter.IsZero() {
		if view.Status.IsSaved() || entry.Kind == history.KindOpened {
			d.addNote(entry, noteBoundMissing)
		}
		return
	}
	if math.Abs(view.SplitBound*float64(view.Rounds)-1) > boundPrecision {
		d.addNote(entry, noteBoundWrong)
	}
	createdAt := d.id.CreatedAt()
	if entry.Event == decision.EventProposed && !view.VoteBy.IsZero() {
		d.voteBy = view.VoteBy.Sub(createdAt)
	}
	stated := statement{
		plan: plan{view.Rounds, view.ExecuteAt.Sub(createdAt), view.ExecuteNotAfter.Sub(createdAt)},
		isGo: view.Status == decision.StatusGo, isRecovered: view.Reason == decision.ReasonRecovered, station: int32(entry.Station), at: entry.Time,
	}
	if !slices.ContainsFunc(d.statements, func(s statement) bool {
		return s.plan == stated.plan && s.isGo == stated.isGo && s.isRecovered == stated.isRecovered
	}) {
		d.statements = append(d.statements, stated)
	}
}

// findPlan returns the plan with the latest possible execution window, and how long before it the last and the
// first window of a member with GO open. It leaves out windows that open over max_skew after the first.
func (d *decisionState) findPlan() (latest plan, lastLead, firstLead time.Duration) {
	if len(d.statements) == 0 {
		return plan{}, 0, 0
	}
	latest = slices.MaxFunc(d.statements, func(a, b statement) int { return cmp.Compare(a.executeAt, b.executeAt) }).plan
	for _, stated := range d.statements {
		if stated.isGo && d.mayExecuteEarly() {
			firstLead = max(firstLead, latest.executeAt-stated.executeAt)
		}
	}
	lastLead = firstLead
	for _, stated := range d.statements {
		if lead := latest.executeAt - stated.executeAt; stated.isGo && lead >= firstLead-d.getMaxSkew() && (!stated.isRecovered || lead > 0) {
			lastLead = min(lastLead, lead)
		}
	}
	return latest, lastLead, firstLead
}

// getMaxSkew returns that of the request, or the limit if the request is not in the history.
func (d *decisionState) getMaxSkew() time.Duration {
	if d.request == nil || len(d.request.open.Members) == 0 {
		return decision.MaxSkewLimit
	}
	return d.request.open.MaxSkew
}

// mayExecuteEarly reports whether the request is for earliest execution, or is not in the history.
func (d *decisionState) mayExecuteEarly() bool {
	return d.request == nil || len(d.request.open.Members) == 0 || d.request.open.Timing == decision.TimingEarliest
}

// checkStatements requires execution windows within max_skew in all answers with GO, and the latest one in all others.
func (g *groupCheck) checkStatements() {
	for _, stated := range g.state.statements {
		lead := g.plan.executeAt - stated.executeAt
		isShifted := stated.plan == plan{g.plan.rounds, g.plan.executeAt - lead, g.plan.executeNotAfter - lead}
		switch {
		case isShifted && stated.isGo && lead >= g.lastLead && lead <= g.firstLead, (!stated.isGo || stated.isRecovered) && stated.plan == g.plan:
		case isShifted && stated.isGo && g.state.getMaxSkew() > 0:
			g.fail(RuleExecuteSkew, stated.station, "the execution window stated at %s opens %v after another member's, above the max_skew of %v",
				formatTime(stated.at), g.firstLead-lead, g.state.getMaxSkew())
		default:
			g.fail(RuleWrongBound, stated.station, "the rounds or execution window stated at %s differ from another answer's", formatTime(stated.at))
		}
	}
}

// checkPlan compares the stated plan with the request.
func (g *groupCheck) checkPlan() {
	if g.request == nil || g.plan.rounds == 0 {
		return
	}
	open, stated, initiator := &g.request.open, g.plan, int32(g.request.initiator)
	switch {
	case open.Rounds > 0 && stated.rounds != open.Rounds:
		g.fail(RuleWrongBound, initiator, "the plan has %d rounds, and the request had %d", stated.rounds, open.Rounds)
	case open.MaxRisk > 0 && open.MaxRisk*float64(stated.rounds) < 1-boundPrecision:
		g.fail(RuleWrongBound, initiator, "the bound 1/%d is above the requested max_risk of %g", stated.rounds, open.MaxRisk)
	case open.Deadline > 0 && stated.executeAt >= open.Deadline+time.Millisecond:
		g.fail(RuleWrongBound, initiator, "the plan's deadline of %v is after the requested %v", stated.executeAt, open.Deadline)
	case open.CancelTime != nil && g.isAdmitted() && g.request.commitAt+time.Millisecond <= *open.CancelTime:
		g.fail(RuleWrongBound, initiator, "commit_at comes after %v, and the requested cancel_time is %v", g.request.commitAt, *open.CancelTime)
	}
}

// getEarliestClose returns the earliest time at which the member can have closed without a NO.
func (m *memberCheck) getEarliestClose() time.Duration {
	g := m.group
	closeAt := m.getEarliest(g.executeAt) - maxCloseLead
	switch {
	case m.hasGo() || !g.state.mayExecuteEarly():
		return closeAt
	case slices.ContainsFunc(g.state.statements, func(s statement) bool { return s.isGo && !s.isRecovered }):
		// In a split it is one level, and so one cutoff, behind.
		return closeAt - g.plan.executeAt/time.Duration(g.plan.rounds)
	default:
		// Only a GO shows the schedule, but no member closes within one settle period.
		return g.createdAt + 2*g.header.MaxClockError - m.highestOffset
	}
}

// getResultDeadline returns the time, on its own clock, by which the member must have a result.
func (m *memberCheck) getResultDeadline() time.Duration {
	if m.outcome == outcomeGo {
		return m.group.boundExecuteAt()
	}
	return m.group.deadline
}

// boundExecuteAt returns the latest time at which a member's window can have opened. If all executed early, no answer shows it.
func (g *groupCheck) boundExecuteAt() time.Duration {
	return g.deadline - max(g.firstLead-g.state.getMaxSkew(), 0)
}

// setWindow takes the window that the member's first execute stated, or else the group's last one.
func (m *memberCheck) setWindow() {
	g := m.group
	lead := g.lastLead
	if m.hasExecuted() {
		lead = min(max(g.plan.executeAt-time.Duration(m.windowMilliseconds)*time.Millisecond, g.lastLead), g.firstLead)
	}
	m.executeAt, m.notAfter = g.executeAt+g.lastLead-lead, g.notAfter+g.lastLead-lead
}

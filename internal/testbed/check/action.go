package check

import (
	"fmt"
	"slices"
)

// checkAction applies the rules that span all decisions which the repeats of one request have opened.
func (c *checker) checkAction(r *request) {
	hasExecuted := func(d *decisionState) bool {
		return slices.ContainsFunc(d.members, func(m member) bool { return m.executedAt != never })
	}
	index := slices.IndexFunc(r.decisions, hasExecuted)
	if index < 0 {
		return
	}
	for _, other := range r.decisions {
		var violation Violation
		switch {
		case other == r.decisions[index]:
			continue
		case hasExecuted(other):
			violation = newViolation(RuleActionRepeated, fmt.Sprintf("it was executed, and so was decision %s of the same request", other.id))
		case slices.ContainsFunc(other.notes, func(n note) bool { return n.kind == noteCancelAccepted }):
			violation = newViolation(RuleGoAfterCancel, fmt.Sprintf("it was executed, although decision %s of the same request was cancelled", other.id))
		default:
			continue
		}
		violation.setRequest(r)
		violation.Decision, violation.Station = r.decisions[index].id.String(), c.header.Stations[r.initiator].Name
		c.addViolation(violation)
	}
}

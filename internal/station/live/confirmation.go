package live

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const (
	// routeResultTime is how long after the deadline only the route gathers results. It covers the
	// execution window and a failover, so that direct requests stay rare.
	routeResultTime = 4 * time.Second
	// askResultsInterval leaves several rounds of direct requests before the default ConfirmTimeout.
	askResultsInterval = 1500 * time.Millisecond
)

// getOverdueAt counts from the last window that any member can have.
func (x *execution) getOverdueAt() time.Duration {
	return x.getExecuteNotAfter() + x.member.GetSkew() + x.node.ConfirmTimeout
}

// advanceConfirmation infers what the results prove, for a GO past its deadline.
func (x *execution) advanceConfirmation(now clock.Now) {
	record := &x.Latest
	if record.GetUnreported() == 0 {
		// Only the result of a member with GO is counted.
		x.resolveGroup(protocol.GroupAllGo)
	}
	if record.UpdateConfirmation(now.Mono >= x.getOverdueAt()) {
		x.MarkDirty()
	}
}

// isGatheringResults reports whether the route may still complete the confirmation. In every other
// case the reconciler asks the members itself.
func (x *execution) isGatheringResults(now clock.Now) bool {
	return x.Latest.Execution == decision.ExecutionExecuted && !x.isHandOverRequested &&
		now.Mono < x.getOverdueAt() && (x.Latest.GetUnreported() != 0 || !x.isResultDelivered)
}

// askForResults keeps a failed route from causing a false alarm, and returns when to call it again.
func (x *execution) askForResults(now clock.Now) time.Duration {
	if x.askResultsAt = max(x.askResultsAt, x.getLatestExecuteAt()+routeResultTime); now.Mono >= x.askResultsAt {
		x.askResultsAt = now.Mono + askResultsInterval
		x.node.Reconciler.AskLiveResults(x.node.CorrectClock(now), &x.Entry)
	}
	return x.askResultsAt
}

// resolveGroup replaces only uncertainty: a restarted member's record may know more than its level shows.
func (x *execution) resolveGroup(group protocol.Group) {
	if group != protocol.GroupUncertain && x.Latest.Group == protocol.GroupUncertain {
		x.Latest.Group, x.Latest.WasUncertain = group, true
		x.MarkDirty()
	}
}

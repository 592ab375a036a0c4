package engine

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

// ReportResult records what the equipment did after execute. Repeating a result is harmless. The call ends once the result is
// on disk, or with decision.CodeConflict once the conflict is, because no controller repeats a refused result.
func (e *Engine) ReportResult(now clock.Now, id decision.ID, result decision.Result) *Call {
	return e.startWrite(now, id, func(now clock.Now) (conflict, err error) {
		if result != decision.ResultSwitched && result != decision.ResultFailed {
			return nil, newInvalidError("result", "%.20q is neither %q nor %q", result, decision.ResultSwitched, decision.ResultFailed)
		}
		if m := e.refreshLive(now, id); m != nil && now.Mono < m.DueAt && m.timers.IsUnconfirmed() {
			return nil, decision.NewRetryError(decision.CodeUnavailable, "no peer has confirmed the station's clock since its restart")
		}
		if err = e.reconciler.ReportResult(e.correctClock(now), id, result); decision.GetErrorCode(err) == decision.CodeConflict {
			conflict, err = err, nil
		}
		if e.applyLiveChanges(now); err == nil && result == decision.ResultSwitched {
			e.observeSwitch(id)
		}
		return conflict, err
	})
}

// getOverdueAt counts from the last window that any member can have.
func (m *liveDecision) getOverdueAt() time.Duration {
	return m.getExecuteNotAfter() + m.member.GetSkew() + m.engine.settings.ConfirmTimeout
}

// advanceConfirmation infers what the results prove, for a GO past its deadline.
func (m *liveDecision) advanceConfirmation(now clock.Now) {
	record := &m.Latest
	if record.GetUnreported() == 0 {
		// Only the result of a member with GO is counted.
		m.resolveGroup(protocol.GroupAllGo)
	}
	if record.UpdateConfirmation(now.Mono >= m.getOverdueAt()) {
		m.MarkDirty()
	}
}

// isGatheringResults reports whether the route may still complete the confirmation. In every other
// case the reconciler asks the members itself.
func (m *liveDecision) isGatheringResults(now clock.Now) bool {
	return m.Latest.Execution == decision.ExecutionExecuted && !m.isHandOverRequested &&
		now.Mono < m.getOverdueAt() && (m.Latest.GetUnreported() != 0 || !m.isResultDelivered)
}

// askForResults keeps a failed route from causing a false alarm, and returns when to call it again.
func (m *liveDecision) askForResults(now clock.Now) time.Duration {
	if m.askResultsAt = max(m.askResultsAt, m.getLatestExecuteAt()+routeResultTime); now.Mono >= m.askResultsAt {
		m.askResultsAt = now.Mono + askResultsInterval
		m.engine.reconciler.AskLiveResults(m.engine.correctClock(now), m.Entry)
	}
	return m.askResultsAt
}

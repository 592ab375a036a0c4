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

// timedResult is a controller's report. The zero value is none.
type timedResult struct {
	result     decision.Result
	reportedAt time.Time
}

// ReportResult records what the equipment did after execute. Unless IsSaved(id), an Answer follows, also
// after decision.CodeConflict. Repeating a result is harmless.
func (e *Engine) ReportResult(now clock.Now, id decision.ID, result decision.Result) (err error) {
	if result != decision.ResultSwitched && result != decision.ResultFailed {
		return newInvalidError("result", "%.20q is neither %q nor %q", result, decision.ResultSwitched, decision.ResultFailed)
	}
	if m := e.refreshLive(now, id); m != nil {
		err = m.reportResult(now, result)
	} else {
		err = e.reconciler.ReportResult(e.correctClock(now), id, result)
	}
	isConflict := decision.GetErrorCode(err) == decision.CodeConflict
	if err == nil || isConflict {
		e.awaitSave(id)
	}
	if (err == nil || isConflict) && result == decision.ResultSwitched {
		e.observeSwitch(id)
	}
	return err
}

func (m *liveDecision) reportResult(now clock.Now, result decision.Result) error {
	if now.Mono < m.getExecuteAt() && m.timers.IsUnconfirmed() {
		return decision.NewRetryError(decision.CodeUnavailable, "no peer has confirmed the station's clock since its restart")
	}
	if now.Mono < m.getExecuteAt() {
		view := m.buildView(now)
		return decision.NewError(decision.CodeTooEarly, "result", "execute_at is %s", formatTime(view.ExecuteAt()))
	}
	if outcome, _ := m.member.GetResult(); outcome != protocol.OutcomeGo {
		m.markConflictingResult(result)
		return decision.NewError(decision.CodeConflict, "result", "the outcome is %q, and only %q is executed", m.buildView(now).Status, decision.StatusGo)
	}
	latest := m.buildRecord()
	isNew, err := latest.SetResult(m.engine.self.ID, result, now.Wall)
	if err != nil {
		m.markConflictingResult(result)
	}
	if isNew {
		m.unsavedResult, m.isRecordDirty = timedResult{result, now.Wall}, true
		if m.record.Execution == decision.ExecutionScheduled || m.record.Execution == decision.ExecutionDue {
			// The controller had its execute from the previous process.
			m.record.Execution = decision.ExecutionExecuted
			m.watchUnrecordedExecution(now)
		}
		m.advance(now)
	}
	return err
}

// markConflictingResult saves that refused contradicts the record or an unsaved result, if it does.
func (m *liveDecision) markConflictingResult(refused decision.Result) {
	if latest := m.buildRecord(); latest.MarkConflictingResult(refused) {
		m.record.HasConflictingResult, m.hasUnsavedConflict = true, true
		m.markRecordDirty()
	}
}

// applyResult adds a report that reportResult has accepted to record.
func (m *liveDecision) applyResult(record *decision.Record, report timedResult) {
	if report.result != decision.ResultNone {
		_, _ = record.SetResult(m.engine.self.ID, report.result, report.reportedAt)
	}
}

// mergeResults takes only the other members' results: the own one counts once it is on the own disk.
func (m *liveDecision) mergeResults(switched, failed protocol.MemberSet) {
	record := &m.record
	others := protocol.AllMembers(len(record.Spec.Members)) &^ protocol.OnlyMember(m.selfIndex)
	unreported := record.GetUnreported() & others
	m.watchResults((switched | failed) & unreported)
	record.Failed |= failed & unreported
	record.Switched |= switched &^ failed & unreported
	// Other partial sets wait for the next write, since a restart can ask for them again.
	if record.Confirmation == decision.ConfirmationFailed && record.GetUnreported()&others != unreported {
		m.isRecordDirty = true
	}
}

// getOverdueAt counts from the last window that any member can have.
func (m *liveDecision) getOverdueAt() time.Duration {
	return m.getExecuteNotAfter() + m.member.GetSkew() + m.engine.settings.ConfirmTimeout
}

// advanceConfirmation announces what the results prove, for a GO past its deadline.
func (m *liveDecision) advanceConfirmation(now clock.Now) {
	record := &m.record
	if record.GetUnreported() == 0 {
		// Only the result of a member with GO is counted.
		m.resolveGroup(protocol.GroupAllGo)
	}
	if record.UpdateConfirmation(now.Mono >= m.getOverdueAt()) {
		m.isRecordDirty = true
	}
	m.publishConfirmation(now)
}

// isGatheringResults reports whether the route may still complete the confirmation. In every other
// case the reconciler asks the members itself.
func (m *liveDecision) isGatheringResults(now clock.Now) bool {
	return m.record.Execution == decision.ExecutionExecuted && !m.isHandOverRequested &&
		now.Mono < m.getOverdueAt() && (m.record.GetUnreported() != 0 || !m.isResultDelivered)
}

// askForResults keeps a failed route from causing a false alarm, and returns when to call it again.
func (m *liveDecision) askForResults(now clock.Now) time.Duration {
	if m.askResultsAt = max(m.askResultsAt, m.getLatestExecuteAt()+routeResultTime); now.Mono >= m.askResultsAt {
		m.askResultsAt = now.Mono + askResultsInterval
		m.engine.reconciler.AskLiveResults(m.engine.correctClock(now), m.record.Spec.ID)
	}
	return m.askResultsAt
}

// getLiveRecord returns the saved record of a live decision past its deadline.
func (e *Engine) getLiveRecord(id decision.ID) (record decision.Record, isSaved bool) {
	m := e.live[id]
	if m == nil || e.now.Mono < m.getExecuteAt() || m.record.Outcome == protocol.OutcomeNone || m.isRecordDirty || m.isQueued || m.isWriting {
		return decision.Record{}, false
	}
	return m.buildRecord(), true
}

// deferAdvance applies change to a live decision and leaves the consequences to its timer, because the
// caller is the reconciler, which is not re-entrant.
func (e *Engine) deferAdvance(id decision.ID, change func(*liveDecision)) {
	if m := e.live[id]; m != nil {
		change(m)
		e.timers.Expedite(&m.timer, e.now.Mono)
	}
}

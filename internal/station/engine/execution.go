package engine

import (
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// SetControllerConnected says whether at least one controller is listening for execute. A new Engine has none.
func (e *Engine) SetControllerConnected(now clock.Now, isConnected bool) {
	e.now, e.isControllerConnected = now, isConnected
}

// refreshExecuting is refreshLive that also returns a retired decision whose execution window is open.
func (e *Engine) refreshExecuting(now clock.Now, id decision.ID) *liveDecision {
	if m := e.refreshLive(now, id); m != nil {
		return m
	}
	return e.executed[id]
}

// ConfirmExecute records that a controller is being handed the execute event, and reports whether
// the execution window is still open by the monotonic clock. Hand the event over only on true. It may
// be called once for each listener. With no call inside the window, the execution is missed.
func (e *Engine) ConfirmExecute(now clock.Now, id decision.ID) bool {
	m := e.refreshExecuting(now, id)
	if m == nil {
		return false
	}
	m.markExecuted(now)
	if m.Latest.Execution != decision.ExecutionExecuted || now.Mono > m.getExecuteNotAfter() {
		return false
	}
	m.watchExecution(now)
	return true
}

// BeginExecuteDelivery and FinishExecuteDelivery replace ConfirmExecute where writing the event can fail. BeginExecuteDelivery
// returns the monotonic time until the window closes. Unless that is zero, FinishExecuteDelivery must follow the write.
func (e *Engine) BeginExecuteDelivery(now clock.Now, id decision.ID) time.Duration {
	m := e.refreshExecuting(now, id)
	if m == nil || now.Mono >= m.getExecuteNotAfter() || m.Latest.Execution != decision.ExecutionDue && m.Latest.Execution != decision.ExecutionExecuted {
		return 0
	}
	m.handoverCount++
	m.watchExecution(now)
	return m.getExecuteNotAfter() - now.Mono
}

// FinishExecuteDelivery takes the result of the write. If the window closes before it, the execution is unknown.
func (e *Engine) FinishExecuteDelivery(now clock.Now, id decision.ID, isWritten bool) {
	if isWritten {
		e.ConfirmExecute(now, id)
	} else if m := e.live[id]; m != nil {
		m.handoverCount--
	}
}

func (m *liveDecision) getExecuteNotAfter() time.Duration {
	return m.getExecuteAt() + decision.ExecuteWindow - m.timers.GetMargin()
}

func (m *liveDecision) markExecuted(now clock.Now) {
	if m.Latest.Execution == decision.ExecutionDue {
		m.Latest.Execution = decision.ExecutionExecuted
		m.engine.records.Save(m.Entry)
		m.engine.records.Publish(now, m.Entry)
	}
}

// advanceExecution takes a saved outcome, and makes execute due inside its window only.
func (m *liveDecision) advanceExecution(now clock.Now, outcome protocol.Outcome) {
	record := &m.Latest
	previous := record.Execution
	isExecutable := outcome == protocol.OutcomeGo && !record.Spec.Test
	if isExecutable && (previous == decision.ExecutionNone || previous == decision.ExecutionScheduled || previous == decision.ExecutionDue) {
		record.Execution = m.chooseExecution(now)
	}
	switch record.Execution {
	case decision.ExecutionScheduled, previous:
	case decision.ExecutionDue:
		if saved := m.member.GetSaved(); saved.Vote != protocol.VoteYes || saved.Level < record.Threshold {
			panic(fmt.Sprintf("decision %s: execute without a YES and the threshold on disk", record.Spec.ID))
		}
	case decision.ExecutionMissed:
		m.MarkDirty()
	case decision.ExecutionUnknown:
		m.MarkDirty()
		m.watchUnrecordedExecution(now)
	}
	if record.Confirmation != decision.ConfirmationNone && now.Mono >= m.getExecuteAt() {
		m.advanceConfirmation(now)
	}
}

// chooseExecution returns the state of a GO that no controller has been handed by this process.
func (m *liveDecision) chooseExecution(now clock.Now) decision.Execution {
	e := m.engine
	m.timers.SetProgress(now, m.getProgress())
	startedAt := e.origin.StartedAt
	if m.timers.IsRebooted() {
		startedAt = e.joinAfterMono // The timers of the earlier boot may have been ahead of these.
	}
	isUnsafe := m.timers.IsUnconfirmed() || m.isRestored && (m.timers.IsResultKnown() || e.origin.IsSuspect(&m.Latest))
	switch {
	case now.Mono < m.getExecuteAt() || m.timers.CheckWait(now):
		return decision.ExecutionScheduled
	case now.Mono <= m.getExecuteNotAfter() && !m.Latest.WasUnsaved && !isUnsafe:
		return decision.ExecutionDue
	case m.isRestored && !m.Latest.WasUnsaved && (isUnsafe || startedAt > m.getLatestExecuteAt()-m.Latest.Spec.GetMaxSkew()-m.timers.GetMargin()):
		// Executing needs no write, so the previous process may have done it, and a rolled-back disk may lack its level K+1.
		return decision.ExecutionUnknown
	case m.handoverCount > 0:
		return decision.ExecutionUnknown
	default:
		return decision.ExecutionMissed
	}
}

package live

import (
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// execution takes a decision from its saved outcome to the group's results. It issues execute at most once, and only inside
// the window. It outlives its Decision while that window is open.
type execution struct {
	*participant
	// handoverCount is the number of writes of execute that have begun and not failed.
	handoverCount int
	// askResultsAt is the earliest time of the next direct request for results.
	askResultsAt time.Duration
	// isResultDelivered means that the route has shown that it holds this member's result.
	isResultDelivered bool
	// isHandOverRequested means that the record has facts which only reconciliation can deal with.
	isHandOverRequested bool
}

// SetControllerConnected says whether at least one controller is listening for execute. A new Set has none.
func (s *Set) SetControllerConnected(_ clock.Now, isConnected bool) {
	s.isControllerConnected = isConnected
}

// IsControllerConnected returns the last value passed to SetControllerConnected.
func (s *Set) IsControllerConnected() bool { return s.isControllerConnected }

// refreshExecution is Refresh that also finds a retired decision whose execution window is open.
func (s *Set) refreshExecution(now clock.Now, id decision.ID) *execution {
	if m := s.Refresh(now, id); m != nil {
		return &m.execution
	}
	return s.executed[id]
}

// ConfirmExecute records that a controller is being handed the execute event, and reports whether
// the execution window is still open by the monotonic clock. Hand the event over only on true. It may
// be called once for each listener. With no call inside the window, the execution is missed.
func (s *Set) ConfirmExecute(now clock.Now, id decision.ID) bool {
	x := s.refreshExecution(now, id)
	if x == nil {
		return false
	}
	if x.markExecuted(now); x.Latest.Execution != decision.ExecutionExecuted || now.Mono > x.getExecuteNotAfter() {
		return false
	}
	s.watchExecution(now, x)
	return true
}

// BeginExecuteDelivery and FinishExecuteDelivery replace ConfirmExecute where writing the event can fail. BeginExecuteDelivery
// returns the monotonic time until the window closes. Unless that is zero, FinishExecuteDelivery must follow the write.
func (s *Set) BeginExecuteDelivery(now clock.Now, id decision.ID) time.Duration {
	x := s.refreshExecution(now, id)
	if x == nil || now.Mono >= x.getExecuteNotAfter() || x.Latest.Execution != decision.ExecutionDue && x.Latest.Execution != decision.ExecutionExecuted {
		return 0
	}
	x.handoverCount++
	s.watchExecution(now, x)
	return x.getExecuteNotAfter() - now.Mono
}

// FinishExecuteDelivery takes the result of the write. If the window closes before it, the execution is unknown.
func (s *Set) FinishExecuteDelivery(now clock.Now, id decision.ID, isWritten bool) {
	if isWritten {
		s.ConfirmExecute(now, id)
	} else if m := s.decisions[id]; m != nil {
		m.execution.handoverCount--
	}
}

// watchExecution starts the check of a handover of execute.
func (s *Set) watchExecution(now clock.Now, x *execution) {
	if x.timers.RecordExecution(now); x.IsLive() {
		s.Records.ApplyTimeCheck(&x.Entry, x.timers.GetCheck())
	} else {
		s.applyTimers(now, x.timers)
	}
}

func (x *execution) getExecuteNotAfter() time.Duration {
	return x.getExecuteAt() + decision.ExecuteWindow - x.timers.GetMargin()
}

func (x *execution) markExecuted(now clock.Now) {
	if x.Latest.Execution == decision.ExecutionDue {
		x.Latest.Execution = decision.ExecutionExecuted
		x.node.Records.Save(&x.Entry)
		x.node.Records.Publish(now, &x.Entry)
	}
}

// inferFromResult follows the controller's result. If this process has not handed execute over, the previous one has.
func (x *execution) inferFromResult(now clock.Now) {
	if x.Latest.Execution == decision.ExecutionScheduled || x.Latest.Execution == decision.ExecutionDue {
		x.Latest.Execution = decision.ExecutionExecuted
		x.watchUnrecordedExecution(now)
	}
}

// advanceExecution takes a saved outcome, and makes execute due inside its window only.
func (x *execution) advanceExecution(now clock.Now, outcome protocol.Outcome) {
	record := &x.Latest
	previous := record.Execution
	isExecutable := outcome == protocol.OutcomeGo && !record.Spec.Test
	if isExecutable && (previous == decision.ExecutionNone || previous == decision.ExecutionScheduled || previous == decision.ExecutionDue) {
		record.Execution = x.chooseExecution(now)
	}
	switch record.Execution {
	case decision.ExecutionScheduled, previous:
	case decision.ExecutionDue:
		if saved := x.member.GetSaved(); saved.Vote != protocol.VoteYes || saved.Level < record.Threshold {
			panic(fmt.Sprintf("decision %s: execute without a YES and the threshold on disk", record.Spec.ID))
		}
	case decision.ExecutionMissed:
		x.MarkDirty()
	case decision.ExecutionUnknown:
		x.MarkDirty()
		x.watchUnrecordedExecution(now)
	}
	if record.Confirmation != decision.ConfirmationNone && now.Mono >= x.getExecuteAt() {
		x.advanceConfirmation(now)
	}
}

// chooseExecution returns the state of a GO that no controller has been handed by this process.
func (x *execution) chooseExecution(now clock.Now) decision.Execution {
	x.timers.SetProgress(now, x.getProgress())
	startedAt := x.node.Origin.StartedAt
	if x.timers.IsRebooted() {
		startedAt = x.node.JoinAfterMono // The timers of the earlier boot may have been ahead of these.
	}
	isUnsafe := x.timers.IsUnconfirmed() || x.isRestored && (x.timers.IsResultKnown() || x.node.Origin.IsSuspect(&x.Latest))
	switch {
	case now.Mono < x.getExecuteAt() || x.timers.CheckWait(now):
		return decision.ExecutionScheduled
	case now.Mono <= x.getExecuteNotAfter() && !x.Latest.WasUnsaved && !isUnsafe:
		return decision.ExecutionDue
	case x.isRestored && !x.Latest.WasUnsaved && (isUnsafe || startedAt > x.getLatestExecuteAt()-x.Latest.Spec.GetMaxSkew()-x.timers.GetMargin()):
		// Executing needs no write, so the previous process may have done it, and a rolled-back disk may lack its level K+1.
		return decision.ExecutionUnknown
	case x.handoverCount > 0:
		return decision.ExecutionUnknown
	default:
		return decision.ExecutionMissed
	}
}

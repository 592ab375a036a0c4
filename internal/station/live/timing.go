package live

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// This file passes the events of the decisions to the timing.Monitor, and applies its Output.

// unsavedChecks holds the timers whose timing.Check the table could not take yet.
type unsavedChecks struct {
	timers     []*timing.Timers
	retryTimer clock.Timer
}

// ApplyTimingOutput follows each input of the timing.Monitor.
func (s *Set) ApplyTimingOutput(now clock.Now) {
	for output, found := s.Timing.TakeOutput(); found; output, found = s.Timing.TakeOutput() {
		if output.HasNewPause {
			s.announcePause(now)
		}
		s.Network.RequestAcks(now, output.Probes)
		for _, timers := range output.Changed {
			s.applyTimers(now, timers)
		}
		for _, invitation := range output.Invitations {
			if s.decisions[invitation.Spec.ID] == nil && s.CanJoin(now, invitation.Spec) {
				s.acceptInvitation(now, invitation)
			}
		}
	}
}

// applyTimers gives the decision its new times, and saves its timing.Check.
func (s *Set) applyTimers(now clock.Now, timers *timing.Timers) {
	id, check := timers.GetID(), timers.GetCheck()
	if x := s.executed[id]; x != nil {
		x.CreatedAt = timers.GetCreatedAt()
	}
	if m := s.decisions[id]; m != nil {
		m.CreatedAt = timers.GetCreatedAt()
		m.execution.isHandOverRequested = m.execution.isHandOverRequested || check.Verdict >= timing.VerdictUnverifiable
		s.Records.ApplyTimeCheck(&m.Entry, check)
		if m.Advance(now); check.Verdict != timing.VerdictLate {
			return
		}
	} else if check.Verdict <= timing.VerdictOpen {
		return
	}
	entry, err := s.Records.FindEntry(s.CorrectClock(now), id)
	isDone := entry == nil && err == nil || entry != nil && s.Records.ApplyTimeCheck(entry, check)
	if unsaved := &s.unsavedChecks; !isDone && !slices.Contains(unsaved.timers, timers) {
		unsaved.timers, unsaved.retryTimer.Fire = append(unsaved.timers, timers), s.retryTimeChecks
		s.Timers.Expedite(&unsaved.retryTimer, now.Mono+lifecycle.WriteRetryDelay)
	}
}

func (s *Set) retryTimeChecks(now clock.Now) {
	unsaved := s.unsavedChecks.timers
	s.unsavedChecks.timers = nil
	for _, timers := range unsaved {
		s.applyTimers(now, timers)
	}
}

// watchUnrecordedExecution starts the check of a handover that an earlier process may have made.
func (x *execution) watchUnrecordedExecution(now clock.Now) {
	if x.timers.IsRebooted() && !x.timers.HasExecuted() {
		x.Latest.IsTimeUnverified = true // Without timers of this boot, the mark is an alarm.
		return
	}
	x.timers.AssumeExecution(now, x.Latest.Execution == decision.ExecutionExecuted)
	x.node.Records.ApplyTimeCheck(&x.Entry, x.timers.GetCheck())
}

// watchResults takes the members whose results have just arrived. What that changes shares their write.
func (x *execution) watchResults(now clock.Now, members protocol.MemberSet) {
	x.timers.RecordResults(now, members)
	x.timers.GetCheck().Apply(&x.Latest)
}

// releaseTimers keeps the timers for the other members' comparisons, if they may have GO.
func (x *execution) releaseTimers(now clock.Now) {
	outcome := x.Latest.Outcome
	x.timers.Release(now, outcome == protocol.OutcomeNone || outcome == protocol.OutcomeGo && !x.Latest.Spec.Test)
}

func (s *Set) announcePause(now clock.Now) {
	if s.Network.AnnouncePause(now); s.Cells != nil {
		s.Cells.AnnouncePause(now)
	}
}

package engine

import (
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// This file passes the events of the decisions to the timing.Monitor, and applies its Output.

// unsavedChecks holds the timers whose timing.Check the reconciler could not take yet.
type unsavedChecks struct {
	timers     []*timing.Timers
	retryTimer clock.Timer
}

// updateOrigin tells the Monitor what the station has learned of its start.
func (e *Engine) updateOrigin() {
	origin := timing.Origin{IsDated: e.isStartDated}
	if e.origin.MayLackOpenDecisions() {
		if origin.Disk = timing.DiskNew; e.origin.HasEarlierDisk() {
			origin.Disk = timing.DiskReplaced
		}
	}
	e.timing.SetOrigin(origin)
}

func (e *Engine) applyClockSamples(now clock.Now) {
	e.usedSampleCount = e.clocks.CountSamples()
	e.timing.SetRoundTrip(e.network.GetRelayRoundTrip())
	if e.areEarlierDecisionsDated {
		e.timing.ApplySamples(now)
	} else {
		e.checkStartTime(now)
		e.updateOrigin()
		e.timing.ApplySamples(now)
		e.reconciler.RetimeOpenRecords(e.correctClock(now))
		e.areEarlierDecisionsDated = e.isStartDated && !e.timing.HasProvisionalTimers()
	}
	e.applyTimingOutput(now)
}

func (e *Engine) advanceTiming(now clock.Now) {
	e.updateOrigin()
	e.timing.Advance(now)
	e.applyTimingOutput(now)
}

// observeRecords lets the Monitor see the results that the reconciler has gathered. batch may be nil.
func (e *Engine) observeRecords(now clock.Now, batch *decision.Batch) {
	if batch == nil {
		return
	}
	for index := range batch.Records {
		if record := &batch.Records[index]; record.UnverifiedTimerMembers != 0 {
			e.timing.ObserveRecord(now, record)
		}
	}
}

func (e *Engine) applyTimingOutput(now clock.Now) {
	for output, found := e.timing.TakeOutput(); found; output, found = e.timing.TakeOutput() {
		if output.HasNewPause {
			e.announcePause(now)
		}
		e.network.RequestAcks(now, output.Probes)
		for _, timers := range output.Changed {
			e.applyTimers(now, timers)
		}
		for _, invitation := range output.Invitations {
			if e.live[invitation.Spec.ID] == nil && e.canJoin(now, invitation.Spec) {
				e.acceptInvitation(now, invitation)
			}
		}
	}
}

// applyTimers gives the decision its new times, and saves its timing.Check.
func (e *Engine) applyTimers(now clock.Now, timers *timing.Timers) {
	id, check := timers.GetID(), timers.GetCheck()
	if m := cmp.Or(e.live[id], e.executed[id]); m != nil {
		m.CreatedAt = timers.GetCreatedAt()
	}
	if m := e.live[id]; m != nil {
		m.isHandOverRequested = m.isHandOverRequested || check.Verdict >= timing.VerdictUnverifiable
		e.records.ApplyTimeCheck(m.Entry, check)
		if m.advance(now); check.Verdict != timing.VerdictLate {
			return
		}
	} else if check.Verdict <= timing.VerdictOpen {
		return
	}
	entry, err := e.records.FindEntry(e.correctClock(now), id)
	isDone := entry == nil && err == nil || entry != nil && e.records.ApplyTimeCheck(entry, check)
	if unsaved := &e.unsavedChecks; !isDone && !slices.Contains(unsaved.timers, timers) {
		unsaved.timers, unsaved.retryTimer.Fire = append(unsaved.timers, timers), e.retryTimeChecks
		e.timers.Expedite(&unsaved.retryTimer, now.Mono+lifecycle.WriteRetryDelay)
	}
}

func (e *Engine) retryTimeChecks(now clock.Now) {
	unsaved := e.unsavedChecks.timers
	e.unsavedChecks.timers = nil
	for _, timers := range unsaved {
		e.applyTimers(now, timers)
	}
}

// isVerifyingExecution reports whether a drain should wait, because a reboot or a pause would now raise an alarm.
func (e *Engine) isVerifyingExecution() bool {
	return e.reconciler.IsCheckingTime(e.now, !e.records.Writer.IsFaulty(e.now))
}

func (m *liveDecision) startTimers(now clock.Now) {
	if m.isRestored {
		// An open execution implies the mark.
		m.Latest.IsTimeUnverified = false
		m.timers = m.engine.timing.Resume(now, &m.Latest, m.getProgress())
	} else {
		m.timers = m.engine.timing.Start(now, &m.Latest.Spec)
		m.timers.GetCheck().Apply(&m.Latest)
	}
	m.CreatedAt = m.timers.GetCreatedAt()
}

func (m *liveDecision) getProgress() timing.Progress {
	progress := timing.Progress{DueAge: m.member.GetLatestExecuteTime() - m.member.GetSkew(), Skew: m.member.GetSkew()}
	switch {
	case m.Latest.Group == protocol.GroupAllGo && m.Latest.Execution == decision.ExecutionScheduled:
		progress.Stage = timing.StageAllGo
	case m.member.GetLatest().Level > 0:
		progress.Stage = timing.StageLevels
	case !m.member.CanCancel():
		progress.Stage = timing.StageClaimed
	}
	return progress
}

// watchExecution starts the check of a handover of execute.
func (m *liveDecision) watchExecution(now clock.Now) {
	if m.timers.RecordExecution(now); m.engine.live[m.GetID()] == m {
		m.engine.records.ApplyTimeCheck(m.Entry, m.timers.GetCheck())
	} else {
		m.engine.applyTimers(now, m.timers)
	}
}

// watchUnrecordedExecution is watchExecution for a handover that an earlier process may have made.
func (m *liveDecision) watchUnrecordedExecution(now clock.Now) {
	if m.timers.IsRebooted() && !m.timers.HasExecuted() {
		m.Latest.IsTimeUnverified = true // Without timers of this boot, the mark is an alarm.
		return
	}
	m.timers.AssumeExecution(now, m.Latest.Execution == decision.ExecutionExecuted)
	m.engine.records.ApplyTimeCheck(m.Entry, m.timers.GetCheck())
}

// watchResults takes the members whose results have just arrived. What that changes shares their write.
func (m *liveDecision) watchResults(now clock.Now, members protocol.MemberSet) {
	m.timers.RecordResults(now, members)
	m.timers.GetCheck().Apply(&m.Latest)
}

// releaseTimers keeps the timers for the other members' comparisons, if they may have GO.
func (m *liveDecision) releaseTimers(now clock.Now) {
	outcome := m.Latest.Outcome
	m.timers.Release(now, outcome == protocol.OutcomeNone || outcome == protocol.OutcomeGo && !m.Latest.Spec.Test)
}

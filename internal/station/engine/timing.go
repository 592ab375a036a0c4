package engine

import (
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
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
	if e.reconciler.MayLackOpenDecisions() {
		if origin.Disk = timing.DiskNew; e.reconciler.HasEarlierDisk() {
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
		m.createdAt = timers.GetCreatedAt()
	}
	m := e.live[id]
	if m != nil {
		// The reconciler raises these alarms, and tells the other members.
		m.isHandOverRequested = m.isHandOverRequested || check.Verdict >= timing.VerdictUnverifiable
		m.saveTimeCheck()
		m.advance(now)
	}
	isDone := m != nil && check.Verdict != timing.VerdictLate || check.Verdict <= timing.VerdictOpen ||
		e.live[id] == nil && e.reconciler.ApplyTimeCheck(e.correctClock(now), id, check)
	if unsaved := &e.unsavedChecks; !isDone && !slices.Contains(unsaved.timers, timers) {
		unsaved.timers, unsaved.retryTimer.Fire = append(unsaved.timers, timers), e.retryTimeChecks
		e.timers.Expedite(&unsaved.retryTimer, now.Mono+writeRetryDelay)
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
	return e.reconciler.IsCheckingTime(e.now, !e.writer.isFaulty(e.now))
}

func (m *liveDecision) startTimers(now clock.Now) {
	if m.isRestored {
		// An open execution implies the mark.
		m.record.IsTimeUnverified = false
		m.timers = m.engine.timing.Resume(now, &m.record, m.getProgress())
	} else {
		m.timers = m.engine.timing.Start(now, &m.record.Spec)
		m.timers.GetCheck().Apply(&m.record)
	}
	m.createdAt = m.timers.GetCreatedAt()
}

func (m *liveDecision) getProgress() timing.Progress {
	progress := timing.Progress{DueAge: m.member.GetLatestExecuteTime() - m.member.GetSkew(), Skew: m.member.GetSkew()}
	switch {
	case m.record.Group == protocol.GroupAllGo && m.record.Execution == decision.ExecutionScheduled:
		progress.Stage = timing.StageAllGo
	case m.member.GetLatest().Level > 0:
		progress.Stage = timing.StageLevels
	case !m.member.CanCancel():
		progress.Stage = timing.StageClaimed
	}
	return progress
}

// saveTimeCheck needs no write of its own while execute is due, since the end of that state has one.
func (m *liveDecision) saveTimeCheck() {
	if m.timers.GetCheck().Apply(&m.record) && m.record.Execution != decision.ExecutionDue {
		m.markRecordDirty()
	}
}

// watchExecution starts the check of a handover of execute.
func (m *liveDecision) watchExecution(now clock.Now) {
	if m.timers.RecordExecution(now); m.engine.live[m.record.Spec.ID] == m {
		m.saveTimeCheck()
	} else {
		m.engine.applyTimers(now, m.timers)
	}
}

// watchUnrecordedExecution is watchExecution for a handover that an earlier process may have made.
func (m *liveDecision) watchUnrecordedExecution(now clock.Now) {
	if m.timers.IsRebooted() && !m.timers.HasExecuted() {
		m.record.IsTimeUnverified = true // Without timers of this boot, the mark is an alarm.
		return
	}
	m.timers.AssumeExecution(now, m.record.Execution == decision.ExecutionExecuted)
	m.saveTimeCheck()
}

// watchResults takes the members whose results have just arrived. What that changes shares their write.
func (m *liveDecision) watchResults(members protocol.MemberSet) {
	m.timers.RecordResults(m.engine.now, members)
	m.timers.GetCheck().Apply(&m.record)
}

// releaseTimers keeps the timers for the other members' comparisons, if they may have GO.
func (m *liveDecision) releaseTimers(now clock.Now) {
	outcome := m.record.Outcome
	m.timers.Release(now, outcome == protocol.OutcomeNone || outcome == protocol.OutcomeGo && !m.record.Spec.Test)
}

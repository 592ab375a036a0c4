package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// trackedEntry is the reconciliation of one record: what its members have answered, and what is still to be asked.
type trackedEntry struct {
	*lifecycle.Entry
	*environment
	reconciliation
	timer clock.Timer
}

// reconciliation is the part of a trackedEntry that its record does not hold. It outlasts an eviction.
type reconciliation struct {
	// isFetched means that this process got the record from a peer.
	isFetched bool
	// reported members sent any state; final members one whose outcome will not change; lost members one from a lost disk.
	reported, final, lost protocol.MemberSet
	progress              progress
	rounds
	// hasOpenMember means that a member has answered that it has nothing to disclose yet.
	hasOpenMember bool

	// alarms are those of Latest. They are open until alarmUntil, but for unconfirmed, which has no time limit.
	alarms     alarm.Set
	alarmUntil time.Duration
	// isRetired means that the record was finished, or is to be: only a new alarm or result reopens it.
	isRetired bool
	// isIdle means that nothing is left to ask or to settle.
	isIdle bool
}

// wrapEntry does not add the result to r.tracked.
func (r *Reconciler) wrapEntry(entry *lifecycle.Entry) *trackedEntry {
	record := cmp.Or(entry.GetSaved(), &entry.Latest)
	e := &trackedEntry{Entry: entry, environment: &r.environment}
	e.isRetired, e.askAt, e.askUntil = record.Finished, clock.Never, entry.DueAt+exchangeTimeout
	e.timer.Fire = func(now clock.Now) { r.advanceEntry(now, e) }
	if evicted := r.evicted[e.GetID()]; evicted != nil {
		e.reconciliation, e.OverdueAt = evicted.reconciliation, cmp.Or(evicted.overdueAt, e.OverdueAt)
		return e
	}
	if record.Finished {
		e.alarms = lifecycle.GetAlarms(record, r.config.Self)
		return e
	}
	// The members stop asking after a late result, and back off while a station is down.
	wasInterrupted := record.Confirmation == decision.ConfirmationPending && r.origin.PredatesStart(e.GetID())
	e.owesResult = record.Result != decision.ResultNone && (wasInterrupted || !record.ResultAt.Before(record.ExecuteAt().Add(r.records.GetResultTime())))
	if record.Outcome == protocol.OutcomeAbstained && record.Group == protocol.GroupAllNoGo && record.InferGroup(record.Threshold) == protocol.GroupUncertain {
		e.lackGroup = e.Others // An earlier process may not have told them all.
	}
	return e
}

// updateTimes follows a change of what the times of an entry that is not yet due derive from.
func (e *trackedEntry) updateTimes(now clock.Now) {
	e.Times = e.records.EstimateTimes(now, &e.Latest)
	e.askAt, e.askUntil = clock.Never, e.DueAt+exchangeTimeout
}

// adoptFirstCutoff moves the times of a record that never got level 1 from the latest ones to its group's.
func (r *Reconciler) adoptFirstCutoff(now clock.Now, e *trackedEntry, firstCutoff time.Duration) {
	if record := &e.Latest; firstCutoff == 0 || record.FirstCutoff != 0 || record.Group == protocol.GroupAllNoGo {
		return
	}
	if e.IsLive() {
		e.LearnFirstCutoff(firstCutoff)
		r.records.NoteChange(lifecycle.Change{Entry: e.Entry, Kind: lifecycle.ChangeOther})
		return
	}
	e.Latest.FirstCutoff = firstCutoff
	e.MarkDirty()
	if now.Mono < e.DueAt {
		e.updateTimes(now)
	}
	r.retainEntry(now, e)
}

// getAbstainAt returns when a restarted member stops waiting for reports that could show its disk to be behind.
// A member that is still open may be many levels ahead, so its answer extends the wait.
func (e *trackedEntry) getAbstainAt() time.Duration {
	if e.hasOpenMember && e.reported == 0 {
		return max(e.DueAt, e.DeadlineAt) + lifecycle.AbstainDelay
	}
	return e.DueAt + lifecycle.AbstainDelay
}

// RetimeOpenRecords applies a change in the results of Dater.EstimateCreationTime.
func (r *Reconciler) RetimeOpenRecords(now clock.Now) {
	var waiting []*trackedEntry
	for _, e := range r.tracked {
		if now.Mono < e.DueAt || now.Mono < e.OverdueAt && e.Latest.Outcome == protocol.OutcomeGo && r.origin.PredatesStart(e.GetID()) {
			waiting = append(waiting, e)
		}
	}
	// Sorting keeps the order of the timers deterministic.
	slices.SortFunc(waiting, func(a, b *trackedEntry) int { return decision.CompareIDs(a.GetID(), b.GetID()) })
	for _, e := range waiting {
		if now.Mono < e.DueAt {
			e.updateTimes(now)
		} else {
			e.OverdueAt = r.records.GetOverdueTime(now, &e.Latest, min(now.ToMono(e.Latest.ExecuteAt()), now.Mono))
		}
		r.timers.Set(&e.timer, now.Mono)
	}
}

// advanceEntry draws all conclusions that e allows, then queues its write and its requests.
func (r *Reconciler) advanceEntry(now clock.Now, e *trackedEntry) {
	if now.Mono < e.DueAt && e.isComplete(now) {
		r.removeEntry(e) // A NO-GO has been amended long before its deadline.
		return
	} else if now.Mono < e.DueAt {
		wakeAt := e.DueAt
		if e.Latest.FirstCutoff != 0 && r.origin.IsSuspect(&e.Latest) {
			wakeAt = now.Mono + minRetryDelay // DueAt is T(K), which no timer may show.
		}
		r.timers.Set(&e.timer, wakeAt)
		return
	}
	e.settleRecord(now)
	e.askCentres(now)
	r.records.QueueWrite(e.Entry)
	if e.isComplete(now) {
		r.removeEntry(e)
		return
	}
	e.advanceRounds(now)
	e.updateRequests(now)
	r.records.Publish(now, e.Entry)
	isWaiting, recheckAt := e.isWaiting(now), clock.Never
	switch r.records.SetWaiting(e.Entry, isWaiting); {
	case e.postponeUnknown(now) || e.isAwaitingOwnReport:
		recheckAt = now.Mono + minRetryDelay
	case !isWaiting && !r.records.HasRoom(lifecycle.MaxWaitingEntries):
		recheckAt = now.Mono + roundDelay // A member may have become silent.
	case e.alarms.Has(alarm.Unconfirmed):
		recheckAt = now.Mono + minAlarmLifetime // The record may expire.
	}
	r.timers.Set(&e.timer, now.FindNextTime(e.askAt, e.getNextTimeout(now), recheckAt))
}

// postponeUnknown keeps a lost outcome from being reported as unknown while a centre, or a member that is not silent, has yet
// to answer. It reports whether that may still be needed.
func (e *trackedEntry) postponeUnknown(now clock.Now) (isUndecided bool) {
	if e.Latest.Outcome != protocol.OutcomeNone || !e.origin.PredatesLoss(e.GetID()) || now.Mono >= e.GetUnknownTime() {
		return false
	}
	if e.isAwaitingOwnReport || e.findSilentMembers(e.targets&^e.answered) != e.targets&^e.answered {
		e.UnknownNotBefore = now.Mono + widenDelay
	}
	return true
}

// isComplete reports whether the record is finished on disk, and needs no entry.
func (e *trackedEntry) isComplete(now clock.Now) bool {
	return !e.HasPendingWrite() && e.Latest.Finished && now.Mono >= e.inspectUntil
}

// getNextTimeout returns when time alone next changes e, apart from its rounds.
func (e *trackedEntry) getNextTimeout(now clock.Now) time.Duration {
	return now.FindNextTime(e.askUntil, e.inspectUntil, e.getAbstainAt(), e.centreTimeoutAt, e.UnsavedAt, e.OverdueAt, e.GetPublishTime(), e.alarmUntil)
}

func (e *trackedEntry) settleRecord(now clock.Now) {
	record := &e.Latest
	before := *record
	record.WasUncertain = record.WasUncertain || record.Group == protocol.GroupUncertain
	if e.isAwaitingOwnReport = false; record.Outcome == protocol.OutcomeNone {
		e.settleOutcome(now)
		if record.Outcome != protocol.OutcomeNone {
			// A process that was paused past AbstainDelay still gets the planned time for the sync.
			e.UnsavedAt = max(e.UnsavedAt, now.Mono+lifecycle.ReportTimeout-lifecycle.AbstainDelay)
			e.isRetired = false
		}
	}
	if group := inferGroup(record, e.config.Self); record.Outcome != protocol.OutcomeNone || group == protocol.GroupSplit {
		record.Group = group
	}
	e.proveOwnAbstention(now)
	if record.Outcome == protocol.OutcomeGo && !record.Spec.Test {
		e.settleExecution(now)
	}
	e.settleUnverifiedTimerMembers()
	e.raiseAlarms(now)
	e.isIdle = e.getAwaitedMembers(now) == 0 && record.Confirmation != decision.ConfirmationPending && !e.isVerifyingTime(record) &&
		record.UnverifiedTimerMembers == 0 && (record.Outcome != protocol.OutcomeNone || e.origin.PredatesLoss(e.GetID()) && !e.isAwaitingOwnReport)
	record.Finished = e.isIdle && e.getOpenAlarms(now) == 0
	if record.Finished {
		record.Timers = decision.SavedTimers{}
	}
	if record.Finished && record.Outcome == protocol.OutcomeNone {
		record.Reason = decision.ReasonDiskLost
	}
	if buildOwnReport(record, 0) != buildOwnReport(&before, 0) || record.Outcome != before.Outcome ||
		record.Missed != before.Missed || record.Confirmation != before.Confirmation || record.Finished != before.Finished {
		e.MarkDirty()
	}
}

func (e *trackedEntry) settleOutcome(now clock.Now) {
	record := &e.Latest
	group, t := inferGroup(record, e.config.Self), buildMemberStateSets(record, e.config.Self)
	switch {
	case lifecycle.GetOutcome(record) == protocol.OutcomeGo:
		record.Outcome, record.Reason = protocol.OutcomeGo, decision.ReasonThresholdReached
	case e.origin.PredatesLoss(e.GetID()):
		switch {
		case group == protocol.GroupAllGo || t.savedGo&e.Self != 0:
			record.Durable = protocol.Durable{Vote: protocol.VoteYes, Level: record.Threshold, Outcome: protocol.OutcomeGo}
			record.Reason = decision.ReasonRecovered
		case group == protocol.GroupAllNoGo || t.savedNoGo&e.Self != 0:
			if e.isAwaitingOwnReport = e.awaitOwnReport(now); !e.isAwaitingOwnReport {
				record.Outcome, record.Reason = protocol.OutcomeNoGo, decision.ReasonRecovered
			}
		}
	case !e.mayCloseWithoutGo(now, group):
	case e.isFetched && !e.origin.PredatesStart(e.GetID()), e.origin.WasRunningDuringVote(&record.Spec) && record.Vote == protocol.VoteNone:
		// By the wall clocks, which prove nothing of the group, the station was running and the proposal never arrived.
		// An open record on disk is from an earlier process, even if a slow clock dates it after the start.
		record.Outcome, record.Reason = protocol.OutcomeNoGo, decision.ReasonNoLocalVote
	case e.origin.WasDrainedDuring(e.GetID()) && record.Vote == protocol.VoteNone:
		// The station did not crash: it had declined to vote.
		record.Outcome, record.Reason = protocol.OutcomeNoGo, decision.ReasonDraining
	default:
		record.Outcome, record.Reason = protocol.OutcomeAbstained, decision.ReasonRestarted
	}
}

// settleExecution requires GO in a decision that is no test.
func (e *trackedEntry) settleExecution(now clock.Now) {
	record := &e.Latest
	restoreExecution(record, e.Self)
	record.CountOwnResult(e.config.Self)
	if record.Switched&record.Failed&e.Self != 0 && !record.HasConflictingResult {
		// The disk lost the first result, so the station accepted another.
		record.HasConflictingResult = true
		e.MarkDirty()
		e.reopenRecord(now)
	}
	e.raiseTimeUnverified(now)
	if record.Execution == decision.ExecutionNone {
		// Executing needs no write, so an earlier process may have done it without a trace.
		record.Execution = decision.ExecutionUnknown
		if record.GetEarliestExecuteAt().After(e.origin.JoinAfter) {
			record.Execution = decision.ExecutionMissed
		}
	}
	isConfirmable := record.Spec.GathersResults() || record.Confirmation != decision.ConfirmationNone
	// A member that has missed execute may still report that it has switched.
	isFinal := record.Confirmation == decision.ConfirmationCompleted ||
		record.Confirmation == decision.ConfirmationFailed && record.GetMissed(e.config.Self)&(record.Switched|record.FarBelowThreshold) == 0
	if isConfirmable && !isFinal {
		record.Missed = record.GetMissed(e.config.Self)
		record.UpdateConfirmation(now.Mono >= e.OverdueAt)
	}
}

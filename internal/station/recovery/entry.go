package recovery

import (
	"container/list"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// entry is a record that the Reconciler holds in memory.
type entry struct {
	// latest is the state to save. saved is the state on disk, and the source of everything that
	// leaves the station. saved is nil for a record that was fetched from a peer and not yet synced.
	latest decision.Record
	saved  *decision.Record
	// published is what the controller has been told.
	published *decision.Record
	// isDirty means that latest is in no batch yet; isQueued that the entry is in writeQueue.queued.
	isDirty, isQueued, isWriting bool
	// isFetched means that this process got the record from a peer.
	isFetched bool

	// self is this station, and others every other member.
	self, others protocol.MemberSet
	// reported members sent any state; final members one whose outcome will not change; lost members one from a lost disk.
	reported, final, lost protocol.MemberSet
	progress              progress
	rounds

	// alarms are those of latest. They are open until alarmUntil, but for unconfirmed, which has no time limit.
	alarms     alarm.Set
	alarmUntil time.Duration
	// publishAlarmAt is when the first alarm that is still not on disk is published all the same.
	publishAlarmAt time.Duration
	// isRetired means that the record was finished, or is to be: only a new alarm or result reopens it.
	isRetired bool
	// alarmOnlyEntries is the position in Reconciler.alarmOnlyEntries of an entry that only keeps an alarm open.
	alarmOnlyEntries *list.Element

	timer clock.Timer
	// dueAt is the later of Record.EndAt and the time of loading. Nothing is written before it, and
	// nothing is sent before discloseAt. deadlineAt is the latest execution, which shows no threshold.
	dueAt, discloseAt, deadlineAt time.Duration
	// hasOpenMember means that a member has answered that it has nothing to disclose yet.
	hasOpenMember bool
	// unsavedAt is when an outcome that is still not on disk is reported as unsaved, and overdueAt when
	// missing results are reported as unconfirmed.
	unsavedAt, overdueAt time.Duration
}

// newEntry wraps record without adding it to r.entries.
func (r *Reconciler) newEntry(now clock.Now, record decision.Record) *entry {
	spec := &record.Spec
	e := &entry{latest: record, saved: &record, published: &record, self: getMember(spec, r.config.Self), isRetired: record.Finished}
	e.others = protocol.AllMembers(len(spec.Members)) &^ e.self
	if record.Finished {
		e.alarms = getAlarms(&record, r.config.Self)
	}
	r.setEntryTimes(now, e)
	// The members stop asking after a late result, and back off while a station is down.
	wasInterrupted := record.Confirmation == decision.ConfirmationPending && r.predatesStart(spec.ID)
	e.owesResult = !record.Finished && record.Result != decision.ResultNone &&
		(wasInterrupted || !record.ResultAt.Before(record.ExecuteAt().Add(r.getResultTime())))
	if !record.Finished && record.Outcome == protocol.OutcomeAbstained && record.Group == protocol.GroupAllNoGo && record.InferGroup(record.Threshold) == protocol.GroupUncertain {
		e.lackGroup = e.others // An earlier process may not have told them all.
	}
	e.timer.Fire = func(now clock.Now) { r.advanceEntry(now, e) }
	return e
}

// getResultTime returns the time from execution to the unconfirmed alarm.
func (r *Reconciler) getResultTime() time.Duration {
	return decision.ExecuteWindow + r.config.ConfirmTimeout
}

func (r *Reconciler) setEntryTimes(now clock.Now, e *entry) {
	record, spec := &e.latest, &e.latest.Spec
	createdAt := now.ToMono(spec.ID.CreatedAt())
	if r.isOpenSinceBeforeStart(record) {
		createdAt = r.host.EstimateCreationTime(now, spec)
	}
	// The decision exists, so it is not in the future, even if the wall clock is years behind.
	e.deadlineAt = min(createdAt, now.Mono+2*r.config.MaxClockError) + spec.Deadline
	executeAt := e.deadlineAt - record.GetLead()
	endAt := executeAt
	// The level on an old disk may be lower than the claimed one, and then ends while the group still creates levels.
	if !r.IsSuspect(record) {
		endAt -= record.ExecuteAt().Sub(record.EndAt())
	}
	e.dueAt, e.discloseAt = max(endAt, now.Mono), max(endAt+r.config.MaxClockError, now.Mono)
	e.unsavedAt, e.askAt, e.askUntil = e.dueAt+reportTimeout, clock.Never, e.dueAt+exchangeTimeout
	r.setOverdueTime(now, e, executeAt)
}

func (r *Reconciler) setOverdueTime(now clock.Now, e *entry, executeAt time.Duration) {
	e.overdueAt = max(executeAt+r.getResultTime(), now.Mono)
	if !e.latest.Finished {
		e.overdueAt = max(e.overdueAt, r.startedAt+abstainDelay)
	}
}

// learnFirstCutoff moves the times of a record that never got level 1 from the latest ones to its group's.
func (r *Reconciler) learnFirstCutoff(now clock.Now, e *entry, firstCutoff time.Duration) {
	if record := &e.latest; firstCutoff == 0 || record.FirstCutoff != 0 || record.Group == protocol.GroupAllNoGo {
		return
	}
	if r.host.IsLive(e.getID()) {
		r.host.LearnLiveFirstCutoff(e.getID(), firstCutoff)
		return
	}
	e.latest.FirstCutoff, e.isDirty = firstCutoff, true
	if now.Mono < e.dueAt {
		r.setEntryTimes(now, e)
	}
	r.retainEntry(now, e)
}

// getAbstainAt returns when a restarted member stops waiting for reports that could show its disk to be behind.
// A member that is still open may be many levels ahead, so its answer extends the wait.
func (e *entry) getAbstainAt() time.Duration {
	if e.hasOpenMember && e.reported == 0 {
		return max(e.dueAt, e.deadlineAt) + abstainDelay
	}
	return e.dueAt + abstainDelay
}

// isOpenSinceBeforeStart reports whether the group may still be creating levels, according to record.
func (r *Reconciler) isOpenSinceBeforeStart(record *decision.Record) bool {
	return record.Outcome == protocol.OutcomeNone && !record.Finished && r.predatesStart(record.Spec.ID)
}

// RetimeOpenRecords applies a change in the results of Host.EstimateCreationTime.
func (r *Reconciler) RetimeOpenRecords(now clock.Now) {
	var waiting []*entry
	for _, e := range r.entries {
		if now.Mono < e.dueAt || now.Mono < e.overdueAt && e.latest.Outcome == protocol.OutcomeGo && r.predatesStart(e.getID()) {
			waiting = append(waiting, e)
		}
	}
	// Sorting keeps the order of the timers deterministic.
	slices.SortFunc(waiting, func(a, b *entry) int { return decision.CompareIDs(a.getID(), b.getID()) })
	for _, e := range waiting {
		if now.Mono < e.dueAt {
			r.setEntryTimes(now, e)
		} else {
			r.setOverdueTime(now, e, min(now.ToMono(e.latest.ExecuteAt()), now.Mono))
		}
		r.timers.Set(&e.timer, now.Mono)
	}
}

func (e *entry) getID() decision.ID { return e.latest.Spec.ID }

// advanceEntry draws all conclusions that e allows, then queues its write and its requests.
func (r *Reconciler) advanceEntry(now clock.Now, e *entry) {
	if now.Mono < e.dueAt {
		wakeAt := e.dueAt
		if e.latest.FirstCutoff != 0 && r.IsSuspect(&e.latest) {
			wakeAt = now.Mono + minRetryDelay // dueAt is T(K), which no timer may show.
		}
		r.timers.Set(&e.timer, wakeAt)
		return
	}
	r.settleRecord(now, e)
	r.askCentres(now, e)
	r.queueWrite(e)
	if !e.isDirty && !e.isWriting && e.latest.Finished && now.Mono >= e.inspectUntil {
		r.removeEntry(now, e)
		return
	}
	r.advanceRounds(now, e)
	r.updateRequests(now, e)
	r.publishRecord(now, e)
	if r.isUnsaved(now, e) && !e.latest.WasUnsaved {
		e.latest.WasUnsaved, e.isDirty = true, true
		r.queueWrite(e)
		r.host.Emit(decision.Event{Type: decision.EventUnsaved, View: r.describeEntry(now, e)})
	}
	recheckAt := clock.Never
	if e.alarms.Has(alarm.Unconfirmed) {
		// The record may expire, or the missing member may leave the fleet.
		recheckAt = now.Mono + minAlarmLifetime
	}
	r.timers.Set(&e.timer, now.FindNextTime(e.askAt, e.askUntil, e.inspectUntil,
		e.getAbstainAt(), e.centreTimeoutAt, e.unsavedAt, e.overdueAt, e.publishAlarmAt, e.alarmUntil, recheckAt))
}

// isUnsaved is false after a disk loss, because unsaved would deny an outcome that was once saved.
func (r *Reconciler) isUnsaved(now clock.Now, e *entry) bool {
	return !r.predatesLoss(e.getID()) && now.Mono >= e.unsavedAt && e.latest.Outcome != protocol.OutcomeNone &&
		(e.saved == nil || getOutcome(e.saved) == protocol.OutcomeNone)
}

func (r *Reconciler) settleRecord(now clock.Now, e *entry) {
	record := &e.latest
	before := *record
	record.WasUncertain = record.WasUncertain || record.Group == protocol.GroupUncertain
	if record.Outcome == protocol.OutcomeNone {
		r.settleOutcome(now, e)
		if record.Outcome != protocol.OutcomeNone {
			// A process that was paused past abstainDelay still gets the planned time for the sync.
			e.unsavedAt = max(e.unsavedAt, now.Mono+reportTimeout-abstainDelay)
			e.isRetired = false
		}
	}
	if group := inferGroup(record, r.config.Self); record.Outcome != protocol.OutcomeNone || group == protocol.GroupSplit {
		record.Group = group
	}
	r.proveOwnAbstention(now, e)
	if record.Outcome == protocol.OutcomeGo && !record.Spec.Test {
		r.settleExecution(now, e)
	}
	r.settleUnverifiedTimerMembers(e)
	r.raiseAlarms(now, e)
	isIdle := r.getAwaitedMembers(now, e) == 0 && record.Confirmation != decision.ConfirmationPending && !r.isVerifyingTime(record) &&
		record.UnverifiedTimerMembers == 0 && (record.Outcome != protocol.OutcomeNone || r.predatesLoss(e.getID()))
	record.Finished = isIdle && r.getOpenAlarms(now, e) == 0
	r.setAlarmOnly(e, isIdle && !record.Finished)
	if record.Finished {
		record.Timers = decision.SavedTimers{}
	}
	if record.Finished && record.Outcome == protocol.OutcomeNone {
		record.Reason = decision.ReasonDiskLost
	}
	if buildOwnReport(record, 0) != buildOwnReport(&before, 0) || record.Outcome != before.Outcome ||
		record.Missed != before.Missed || record.Confirmation != before.Confirmation || record.Finished != before.Finished {
		e.isDirty = true
	}
}

func (r *Reconciler) settleOutcome(now clock.Now, e *entry) {
	record := &e.latest
	group, t := inferGroup(record, r.config.Self), buildMemberStateSets(record, r.config.Self)
	switch {
	case getOutcome(record) == protocol.OutcomeGo:
		record.Outcome, record.Reason = protocol.OutcomeGo, decision.ReasonThresholdReached
	case r.predatesLoss(e.getID()):
		switch {
		case group == protocol.GroupAllGo || t.savedGo&e.self != 0:
			record.Durable = protocol.Durable{Vote: protocol.VoteYes, Level: record.Threshold, Outcome: protocol.OutcomeGo}
			record.Reason = decision.ReasonRecovered
		case group == protocol.GroupAllNoGo || t.savedNoGo&e.self != 0:
			record.Outcome, record.Reason = protocol.OutcomeNoGo, decision.ReasonRecovered
		}
	case !r.mayCloseWithoutGo(now, e, group):
	case e.isFetched && !r.predatesStart(e.getID()):
		// By the wall clocks, which prove nothing of the group, the station was running and the proposal never arrived.
		// An open record on disk is from an earlier process, even if a slow clock dates it after the start.
		record.Outcome, record.Reason = protocol.OutcomeNoGo, decision.ReasonNoLocalVote
	case r.wasDrainedDuring(e.getID()) && record.Vote == protocol.VoteNone:
		// The station did not crash: it had declined to vote.
		record.Outcome, record.Reason = protocol.OutcomeNoGo, decision.ReasonDraining
	default:
		record.Outcome, record.Reason = protocol.OutcomeAbstained, decision.ReasonRestarted
	}
}

// settleExecution requires GO in a decision that is no test.
func (r *Reconciler) settleExecution(now clock.Now, e *entry) {
	record := &e.latest
	restoreExecution(record, e.self)
	record.CountOwnResult(r.config.Self)
	if record.Switched&record.Failed&e.self != 0 && !record.HasConflictingResult {
		// The disk lost the first result, so the station accepted another.
		e.setConflictingResult(now)
	}
	r.raiseTimeUnverified(now, e)
	if record.Execution == decision.ExecutionNone {
		// Executing needs no write, so an earlier process may have done it without a trace.
		record.Execution = decision.ExecutionUnknown
		if record.GetEarliestExecuteAt().After(r.config.JoinAfter) {
			record.Execution = decision.ExecutionMissed
		}
	}
	isConfirmable := record.Spec.GathersResults() || record.Confirmation != decision.ConfirmationNone
	// A member that has missed execute may still report that it has switched.
	isFinal := record.Confirmation == decision.ConfirmationCompleted ||
		record.Confirmation == decision.ConfirmationFailed && record.GetMissed(r.config.Self)&(record.Switched|record.FarBelowThreshold) == 0
	if isConfirmable && !isFinal {
		record.Missed = record.GetMissed(r.config.Self)
		record.UpdateConfirmation(now.Mono >= e.overdueAt)
	}
}

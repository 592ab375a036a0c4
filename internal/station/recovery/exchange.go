package recovery

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// updateRequests makes the outstanding requests of e those to e.targets, with the saved state.
func (r *Reconciler) updateRequests(now clock.Now, e *entry) {
	spec := &e.latest.Spec
	for _, member := range spec.ListMembers(e.requested &^ e.targets) {
		r.cancelRequest(member, spec.ID)
	}
	e.requested = e.targets
	priority, timeout := rpc.PriorityBulk, clock.Never
	if urgentUntil := e.dueAt + urgentRequestTime; r.isOpenSinceBeforeStart(&e.latest) && !e.isFetched && !r.predatesLoss(spec.ID) && now.Mono < urgentUntil {
		// The outcome of an open record is due within reportTimeout, however many alarms the station is reconciling.
		priority, timeout = rpc.PriorityUrgent, urgentUntil-now.Mono
	}
	for _, member := range spec.ListMembers(e.targets) {
		request := r.buildStateItem(now, e, member, &item{})
		lacksFirstCutoff := isSpecFromCentre(spec) && spec.CutoffSpan > 0 && e.latest.FirstCutoff == 0
		request.needsSpec, request.needsTimes = e.latest.Threshold == 0 || lacksFirstCutoff, now.Mono < e.inspectUntil
		r.sendRequest(now, member, request, priority, timeout, encodeFlag(request.needsSpec, specAnswerBytes))
	}
}

// buildStateItem describes e.saved, with the optional parts that request asks for.
func (r *Reconciler) buildStateItem(now clock.Now, e *entry, receiver fleet.StationID, request *item) item {
	id, saved := e.getID(), e.saved
	if saved == nil {
		return item{id: id, kind: itemLater}
	}
	state := memberState{
		report: buildOwnReport(saved, 0), echo: findReport(saved, receiver), memberStateSets: buildMemberStateSets(saved, r.config.Self),
		isLost: r.predatesLoss(id), hasTimes: request.needsTimes, firstCutoff: saved.FirstCutoff,
		hasAllVotes:           saved.Reason == decision.ReasonBelowThreshold,
		hasStartedBeforeClose: r.hasProvenAbstention(now, saved),
	}
	hasOutcome := state.report.Outcome != protocol.OutcomeNone
	isUnknown := !hasOutcome && (saved.Finished || e.alarmOnlyEntries != nil)
	isSilent := hasOutcome && e.latest.Result == decision.ResultNone && now.Mono >= e.overdueAt && !r.host.IsLive(id)
	state.isFinal, state.memberStateSets.progress = hasOutcome || isUnknown, e.progress
	state.memberStateSets.mergeProgress(progress{
		unknown:  encodeFlag(isUnknown, e.self),
		silent:   encodeFlag(isSilent && saved.Outcome == protocol.OutcomeGo, e.self),
		informed: encodeFlag(state.memberStateSets.savedGo != 0 && state.memberStateSets.getAccounted().Covers(e.others|e.self), e.self),
	})
	if request.needsSpec {
		state.spec, state.threshold = &saved.Spec, saved.Threshold
	} else if isSpecFromCentre(&saved.Spec) {
		state.firstCutoff = 0
	}
	return item{id: id, kind: itemState, state: state}
}

// answerRequest answers from saved state only. What the request adds shows in the answer to a later
// request. e is nil if there is no record.
func (r *Reconciler) answerRequest(now clock.Now, from fleet.StationID, request *item, e *entry) item {
	id := request.id
	answer, isLive := item{id: id, kind: itemLater}, r.host.IsLive(id)
	switch {
	case e == nil && isLive:
		return answer
	case e == nil:
		answer.kind = itemNoRecord
		if r.isExpired(now, id) || r.predatesStart(id) || r.isLossTimeProvisional() {
			answer.kind = itemForgotten
		}
		if request.kind == itemState && !r.isExpired(now, id) {
			r.addLookupSource(now, id, from)
		}
		return answer
	}
	// Until the member closes the answer depends on the immutable spec alone, whether or not the decision is live.
	spec := &e.latest.Spec
	if getMember(spec, from) == 0 {
		answer.kind = itemNotMember
		return answer
	}
	r.learnFirstCutoff(now, e, request.state.getFirstCutoff(spec))
	// A live decision's GO was on disk before execute was issued, so it can be reported.
	if isLive && e.latest.Execution != decision.ExecutionExecuted || now.Mono < e.discloseAt {
		answer.retryAfter = min(max(spec.ExecuteAt().Add(r.config.MaxClockError).Sub(now.Wall), 0), decision.MaxDeadline).Truncate(time.Millisecond)
		if spec.CutoffSpan > 0 {
			answer.retryAfter = min(answer.retryAfter, roundDelay) // The time of the end is secret, so the peer polls.
		}
		return answer
	}
	if request.kind == itemState && isLive {
		r.passToEngine(id, &request.state)
	} else if request.kind == itemState {
		r.receiveState(now, e, from, &request.state)
	}
	return r.buildStateItem(now, e, from, request)
}

func (r *Reconciler) receiveAnswer(now clock.Now, from fleet.StationID, answer *item) {
	if l := r.lookups[answer.id]; l != nil {
		r.receiveLookupAnswer(now, l, from, answer)
	}
	if r.isCentre(from) {
		r.receiveCentreAnswer(now, answer)
	} else if e := r.entries[answer.id]; e != nil {
		r.receiveEntryAnswer(now, e, from, answer)
	} else if answer.kind == itemState && r.host.IsLive(answer.id) {
		if e := r.findLiveEntry(now, answer.id); e != nil && getMember(&e.latest.Spec, from) != 0 {
			r.passToEngine(answer.id, &answer.state)
		}
	}
}

func (r *Reconciler) receiveEntryAnswer(now clock.Now, e *entry, from fleet.StationID, answer *item) {
	member := getMember(&e.latest.Spec, from)
	e.targets &^= member
	if !e.answered.Covers(member) {
		// A member that returns from a long outage often needs a second request.
		e.answered |= member
		if r.getAwaitedMembers(now, e)&member != 0 {
			e.restartRounds(now, e.getRoundDelay())
			r.timers.Expedite(&e.timer, e.askAt)
		}
	}
	e.hasOpenMember = e.hasOpenMember || answer.kind == itemLater && member != 0
	if answer.kind == itemState {
		r.receiveState(now, e, from, &answer.state)
	}
}

// receiveState merges a member's state into e. If that leaves work to do, e is retained.
func (r *Reconciler) receiveState(now clock.Now, e *entry, from fleet.StationID, state *memberState) {
	record, id := &e.latest, e.getID()
	member := getMember(&record.Spec, from)
	if member == 0 {
		return
	}
	for _, set := range state.memberStateSets.listSets() {
		*set &= e.others | e.self
	}
	if record.Threshold == 0 && state.threshold > 0 && int(state.threshold) <= record.Spec.Rounds {
		record.Threshold, e.isDirty = state.threshold, true
	}
	r.learnFirstCutoff(now, e, state.getFirstCutoff(&record.Spec))
	if record.Threshold == 0 && record.Spec.CutoffSpan > 0 && record.Outcome == protocol.OutcomeNone && state.spec == nil {
		// A GO needs the threshold for its time of execution. The answer to this station's own request has it.
		r.retainEntry(now, e)
		return
	}
	// A wrong clock can date a lost decision after the start, but its record is then a fetched one.
	if (r.predatesStart(id) || record.Outcome == protocol.OutcomeNone) && !r.predatesLoss(id) && provesDiskBehind(record, r.config.Self, state) {
		r.lostBefore = id.CreatedAt()
		r.declareDiskLost(now)
	}
	if state.echo != nil && r.predatesLoss(id) && restoreFromEcho(record, state.echo) {
		e.isDirty, e.isRetired = true, false
	}

	report := state.report
	report.Station = from
	e.reported |= member
	e.lackOutcome &^= encodeFlag((state.memberStateSets.savedGo|state.memberStateSets.savedNoGo)&e.self != 0 || isGroupKnown(state.report.Group), member)
	e.lackGroup &^= encodeFlag(isGroupKnown(state.report.Group), member)
	e.provenAbstainers |= encodeFlag(state.hasStartedBeforeClose, member)
	e.warned |= encodeFlag(state.memberStateSets.conflicting != 0, member)
	e.lost |= encodeFlag(state.isLost, member)
	e.final |= encodeFlag(state.isFinal, member)
	e.acknowledged |= encodeFlag(e.isAcknowledgedBy(state), member)
	e.inspected |= encodeFlag(state.hasTimes && state.isFinal && !lacksExecution(&record.Spec, report.Outcome, report.Execution), member)
	e.progress.mergeProgress(state.memberStateSets.progress)
	r.addUnverifiedTimerMembers(e, record.GetUnreported()&(state.memberStateSets.switched|state.memberStateSets.failed))
	if mergeMemberStateSets(record, &state.memberStateSets) {
		// The group is in motion, so the rest may be known by now.
		e.isDirty = true
		e.restartRounds(now, r.addJitter(e.getRoundDelay()))
	}
	if (state.isFinal || report.Group == protocol.GroupSplit) && e.needsReport(now, &report) && mergeReport(record, report) {
		e.isDirty = true
	}
	if e.isDirty || !record.Finished || r.entries[id] != nil {
		r.retainEntry(now, e)
	}
}

// needsReport is false for a report that only confirms a unanimous group, which saves a write.
func (e *entry) needsReport(now clock.Now, report *decision.MemberReport) bool {
	group := e.latest.Group
	return !isUnanimous(group) || isGroupKnown(report.Group) && report.Group != group || now.Mono < e.inspectUntil
}

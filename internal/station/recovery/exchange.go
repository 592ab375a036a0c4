package recovery

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// updateRequests makes the outstanding requests of e those to e.targets, with the saved state.
func (e *trackedEntry) updateRequests(now clock.Now) {
	spec := &e.Latest.Spec
	for _, member := range spec.ListMembers(e.requested &^ e.targets) {
		e.cancelRequest(member, spec.ID)
	}
	e.requested = e.targets
	priority := rpc.PriorityBulk
	if e.origin.IsOpenSinceBeforeStart(&e.Latest) && !e.isFetched && !e.origin.PredatesLoss(spec.ID) {
		// A controller waits for the outcome, however many alarms the station is reconciling and however long an outage has lasted.
		priority = rpc.PriorityUrgent
	}
	for _, member := range spec.ListMembers(e.targets) {
		request := e.buildStateItem(now, member, &item{})
		lacksFirstCutoff := isSpecFromCentre(spec) && spec.CutoffSpan > 0 && e.Latest.FirstCutoff == 0
		request.needsSpec, request.needsTimes = e.Latest.Threshold == 0 || lacksFirstCutoff, now.Mono < e.inspectUntil
		e.sendRequest(now, member, request, priority, clock.Never, encodeFlag(request.needsSpec, specAnswerBytes))
	}
}

// buildStateItem describes the saved state, with the optional parts that request asks for.
func (e *trackedEntry) buildStateItem(now clock.Now, receiver fleet.StationID, request *item) item {
	id, saved := e.GetID(), e.GetDisclosable()
	if saved == nil {
		return item{id: id, kind: itemLater}
	}
	state := memberState{
		report: buildOwnReport(saved, 0), echo: findEcho(saved, receiver), memberStateSets: buildMemberStateSets(saved, e.config.Self),
		isLost: e.origin.PredatesLoss(id), hasTimes: request.needsTimes, firstCutoff: saved.FirstCutoff,
		hasAllVotes:           saved.Reason == decision.ReasonBelowThreshold,
		hasStartedBeforeClose: e.hasProvenAbstention(now, saved),
	}
	hasOutcome := state.report.Outcome != protocol.OutcomeNone
	isUnknown := !hasOutcome && (saved.Finished || e.isIdle)
	isSilent := hasOutcome && e.Latest.Result == decision.ResultNone && now.Mono >= e.OverdueAt && !e.IsLive()
	state.isFinal, state.memberStateSets.progress = hasOutcome || isUnknown, e.progress
	state.memberStateSets.mergeProgress(progress{
		unknown:  encodeFlag(isUnknown, e.Self),
		silent:   encodeFlag(isSilent && saved.Outcome == protocol.OutcomeGo, e.Self),
		informed: encodeFlag(state.memberStateSets.savedGo != 0 && state.memberStateSets.getAccounted().Covers(e.Others|e.Self), e.Self),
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
func (r *Reconciler) answerRequest(now clock.Now, from fleet.StationID, request *item, e *trackedEntry) item {
	id := request.id
	answer := item{id: id, kind: itemLater}
	switch {
	case e != nil && e.IsLive() && e.GetSaved() == nil:
		return answer
	case e == nil:
		answer.kind = itemNoRecord
		if r.origin.IsExpired(now, id) || r.origin.PredatesStart(id) || r.origin.IsLossTimeProvisional() || r.origin.MayBeDropped(id) {
			answer.kind = itemForgotten
		}
		if request.kind == itemState && !r.origin.IsExpired(now, id) {
			r.finder.addLookupSource(now, id, from)
		}
		return answer
	}
	// Until the member closes the answer depends on the immutable spec alone, whether or not the decision is live.
	spec := &e.Latest.Spec
	if lifecycle.GetMember(spec, from) == 0 {
		answer.kind = itemNotMember
		return answer
	}
	r.adoptFirstCutoff(now, e, request.state.getFirstCutoff(spec))
	if !e.mayDisclose(now) {
		answer.retryAfter = min(max(spec.ExecuteAt().Add(r.config.MaxClockError).Sub(now.Wall), 0), decision.MaxDeadline).Truncate(time.Millisecond)
		if spec.CutoffSpan > 0 {
			answer.retryAfter = min(answer.retryAfter, roundDelay) // The time of the end is secret, so the peer polls.
		}
		return answer
	}
	if request.kind == itemState && !e.IsLive() {
		r.receiveState(now, e, from, &request.state)
	}
	if answer = e.buildStateItem(now, from, request); request.kind == itemState && e.IsLive() {
		r.receiveLiveState(e.Entry, &request.state)
	}
	return answer
}

func (e *trackedEntry) mayDisclose(now clock.Now) bool {
	if !e.IsLive() {
		return now.Mono >= e.DiscloseAt
	}
	record := e.GetDisclosable()
	return record != nil && now.Mono >= e.records.EstimateTimes(now, record).DiscloseAt
}

// AskLiveResults starts one round of requests for the results that the route of a live decision has not gathered. The
// initiator sums them, as it does for an uncertain group.
func (r *Reconciler) AskLiveResults(now clock.Now, entry *lifecycle.Entry) {
	e := r.wrapEntry(entry)
	if e.HasPendingWrite() || !e.mayDisclose(now) {
		return
	}
	spec, missing := &e.Latest.Spec, e.Latest.GetUnreported()&e.Others
	targets := r.drawMembers(missing, targetCount)
	if initiator := lifecycle.GetMember(spec, spec.ID.Initiator()); initiator != e.Self && missing != 0 {
		targets = initiator | r.drawMembers(missing, 1)
	}
	for _, station := range spec.ListMembers(targets) {
		r.sendRequest(now, station, e.buildStateItem(now, station, &item{}), rpc.PriorityBulk, liveRequestTimeout, 0)
	}
}

// receiveLiveState takes only the results in a member's state. Any other alarm ends the gathering, and is then heard of again.
func (r *Reconciler) receiveLiveState(e *lifecycle.Entry, state *memberState) {
	t := &state.memberStateSets
	r.records.NoteChange(lifecycle.Change{Entry: e, Kind: lifecycle.ChangeOthersResults, Members: e.MergeResults(t.switched, t.failed)})
	if t.missed|t.timeUnverified|t.savedNoGo|t.conflicting != 0 || state.report.Group == protocol.GroupSplit {
		r.records.NoteChange(lifecycle.Change{Entry: e, Kind: lifecycle.ChangeNeedsReconciling})
	}
}

func (r *Reconciler) receiveAnswer(now clock.Now, from fleet.StationID, answer *item) {
	switch l := r.finder.lookups[answer.id]; {
	case l == nil || !slices.Contains(l.sources, from):
	case answer.kind != itemState:
		r.finder.receiveLookupAnswer(now, l, from, answer)
	case answer.state.spec != nil && r.addFetchedSpec(now, from, &answer.state) && !l.isConfirmed:
		// The catch-up missed this decision, so its members may hold more that it missed.
		r.catchUp.addListSource(now, from, !r.origin.PredatesLoss(l.id))
	}
	switch e := r.records.GetEntry(answer.id); {
	case r.isCentre(from):
		r.receiveCentreAnswer(now, answer)
	case e == nil:
	case !e.IsLive():
		r.receiveEntryAnswer(now, r.tracked[answer.id], from, answer)
	case answer.kind == itemState && e.GetPhase() == lifecycle.PhaseGathering && !e.HasPendingWrite() && lifecycle.GetMember(&e.Latest.Spec, from) != 0:
		r.receiveLiveState(e, &answer.state)
	}
}

func (r *Reconciler) receiveEntryAnswer(now clock.Now, e *trackedEntry, from fleet.StationID, answer *item) {
	member := lifecycle.GetMember(&e.Latest.Spec, from)
	e.targets &^= member
	if !e.answered.Covers(member) {
		// A member that returns from a long outage often needs a second request.
		e.answered |= member
		if e.getAwaitedMembers(now)&member != 0 {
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
func (r *Reconciler) receiveState(now clock.Now, e *trackedEntry, from fleet.StationID, state *memberState) {
	record, id := &e.Latest, e.GetID()
	member := lifecycle.GetMember(&record.Spec, from)
	if member == 0 {
		return
	}
	for _, set := range state.memberStateSets.listSets() {
		*set &= e.Others | e.Self
	}
	if record.Threshold == 0 && state.threshold > 0 && int(state.threshold) <= record.Spec.Rounds {
		record.Threshold = state.threshold
		e.MarkDirty()
	}
	r.adoptFirstCutoff(now, e, state.getFirstCutoff(&record.Spec))
	if record.Threshold == 0 && record.Spec.CutoffSpan > 0 && record.Outcome == protocol.OutcomeNone && state.spec == nil {
		// A GO needs the threshold for its time of execution. The answer to this station's own request has it.
		r.retainEntry(now, e)
		return
	}
	r.checkForLostWrites(now, record, state)
	if state.echo != nil && r.origin.PredatesLoss(id) && restoreFromEcho(record, state.echo) {
		e.isRetired = false
		e.MarkDirty()
	}

	report := state.report
	report.Station = from
	e.reported |= member
	e.lackOutcome &^= encodeFlag((state.memberStateSets.savedGo|state.memberStateSets.savedNoGo)&e.Self != 0 || lifecycle.IsGroupKnown(state.report.Group), member)
	e.lackGroup &^= encodeFlag(lifecycle.IsGroupKnown(state.report.Group), member)
	e.provenAbstainers |= encodeFlag(state.hasStartedBeforeClose, member)
	e.warned |= encodeFlag(state.memberStateSets.conflicting != 0, member)
	e.lost |= encodeFlag(state.isLost, member)
	e.final |= encodeFlag(state.isFinal, member)
	e.acknowledged |= encodeFlag(e.isAcknowledgedBy(state), member)
	e.inspected |= encodeFlag(state.hasTimes && state.isFinal && !lifecycle.LacksExecution(&record.Spec, report.Outcome, report.Execution), member)
	e.progress.mergeProgress(state.memberStateSets.progress)
	e.addUnverifiedTimerMembers(record.GetUnreported() & (state.memberStateSets.switched | state.memberStateSets.failed))
	if mergeMemberStateSets(record, &state.memberStateSets) {
		// The group is in motion, so the rest may be known by now.
		e.MarkDirty()
		e.restartRounds(now, r.addJitter(e.getRoundDelay()))
	}
	if (state.isFinal || report.Group == protocol.GroupSplit) && e.needsReport(now, &report) && mergeReport(record, report) {
		e.MarkDirty()
	}
	if e.HasPendingWrite() || !record.Finished || r.tracked[id] != nil {
		r.retainEntry(now, e)
	}
}

// checkForLostWrites declares a disk loss if state proves one that is not yet known, and reports whether it did.
func (r *Reconciler) checkForLostWrites(now clock.Now, record *decision.Record, state *memberState) (isDeclared bool) {
	id := record.Spec.ID
	// A wrong clock can date a lost decision after the start, but its record is then a fetched one.
	isDeclared = (r.origin.PredatesStart(id) || record.Outcome == protocol.OutcomeNone) && !r.origin.PredatesLoss(id) && provesDiskBehind(record, r.config.Self, state)
	if isDeclared {
		r.declareDiskLost(now, id.CreatedAt())
	}
	return isDeclared
}

// needsReport is false for a report that only confirms a unanimous group, which saves a write.
func (e *trackedEntry) needsReport(now clock.Now, report *decision.MemberReport) bool {
	group := e.Latest.Group
	return !lifecycle.IsUnanimous(group) || lifecycle.IsGroupKnown(report.Group) && report.Group != group || now.Mono < e.inspectUntil
}

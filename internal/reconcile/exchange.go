package reconcile

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// buildRequest returns what to ask member about id, or false if nothing is needed from it any more.
func (r *Reconciler) buildRequest(now clock.Now, member fleet.StationID, id decision.ID) (item, bool) {
	e := r.entries[id]
	if e == nil {
		return item{id: id, kind: itemForgotten, needsSpec: true}, r.lookups[id] != nil
	}
	if index, isMember := e.latest.Spec.FindMember(member); !isMember || !e.getMembersToAsk(now).Has(index) {
		return item{}, false
	}
	request := r.buildStateItem(e, member, false)
	request.needsSpec = e.latest.Threshold == 0
	return request, true
}

func (r *Reconciler) buildStateItem(e *entry, receiver fleet.StationID, includeSpec bool) item {
	if e.saved == nil {
		return item{id: e.getID(), kind: itemLater}
	}
	state := memberState{report: buildOwnReport(e.saved, r.config.Self), isLost: r.predatesLoss(e.getID()), echo: findReport(e.saved, receiver)}
	state.isFinal = state.report.Outcome != protocol.OutcomeNone || e.saved.Finished
	if includeSpec {
		state.spec, state.threshold = &e.saved.Spec, e.saved.Threshold
	}
	return item{id: e.getID(), kind: itemState, state: state}
}

func (r *Reconciler) answerRequests(now clock.Now, from fleet.StationID, requests []item) {
	out := []byte{byte(messageAnswers)}
	for i := range requests {
		answer := r.answerRequest(now, from, &requests[i])
		encoded := appendItem(nil, &answer)
		if len(out)+len(encoded) > MaxMessageBytes {
			r.sendAnswer(now, from, out)
			out = out[:1]
		}
		out = append(out, encoded...)
	}
	if len(out) > 1 {
		r.sendAnswer(now, from, out)
	}
}

// sendAnswer drops a message that exceeds the budget, which makes the requester back off.
func (r *Reconciler) sendAnswer(now clock.Now, to fleet.StationID, encoded []byte) {
	if now.Mono >= r.answerBudget.getAvailableAt() {
		r.answerBudget.chargeMessage(now, len(encoded))
		r.host.Send(to, encoded)
	}
}

// answerRequest answers from saved state only. What the request adds is acknowledged, by the echo,
// in the answer to a later request.
func (r *Reconciler) answerRequest(now clock.Now, from fleet.StationID, request *item) item {
	answer := item{id: request.id, kind: itemLater}
	isLive := r.host.IsLive(request.id)
	e, err := r.findEntry(now, request.id)
	switch {
	case err != nil, e == nil && isLive:
		return answer
	case e == nil:
		answer.kind = itemNoRecord
		if r.isExpired(now, request.id) || r.predatesLoss(request.id) || r.isLossTimeProvisional() {
			answer.kind = itemForgotten
		}
		if request.kind == itemState && !r.isExpired(now, request.id) {
			r.addLookupSource(now, request.id, from)
		}
		return answer
	}
	// Up to the deadline the answer depends on the immutable spec alone, whether or not the decision is live.
	spec := &e.latest.Spec
	if _, isMember := spec.FindMember(from); !isMember {
		answer.kind = itemNotMember
		return answer
	}
	// A live decision's GO was on disk before execute was issued, so it can be reported.
	if isLive && e.latest.Execution != decision.ExecutionExecuted || now.Mono < e.discloseAt {
		answer.retryAfter = min(max(spec.ExecuteAt().Add(r.config.MaxClockError).Sub(now.Wall), 0), decision.MaxDeadline).Truncate(time.Millisecond)
		return answer
	}
	if request.kind == itemState && !isLive {
		r.receiveState(now, e, from, &request.state)
	}
	return r.buildStateItem(e, from, request.needsSpec)
}

func (r *Reconciler) receiveAnswers(now clock.Now, from fleet.StationID, answers []item) {
	for i := range answers {
		answer := &answers[i]
		r.cancelRequest(from, answer.id)
		if l := r.lookups[answer.id]; l != nil {
			r.receiveLookupAnswer(now, l, from, answer)
		}
		if e := r.entries[answer.id]; e != nil {
			r.resetBackoff(now, e, from)
			if answer.kind == itemState {
				r.receiveState(now, e, from, &answer.state)
			}
		}
	}
	r.continueRequests(now, from)
}

// receiveState merges a member's state into e. If that leaves work to do, e is retained.
func (r *Reconciler) receiveState(now clock.Now, e *entry, from fleet.StationID, state *memberState) {
	record, id := &e.latest, e.getID()
	index, isMember := record.Spec.FindMember(from)
	if !isMember {
		return
	}
	if record.Threshold == 0 && state.threshold > 0 && int(state.threshold) <= record.Spec.Rounds {
		record.Threshold, e.isDirty = state.threshold, true
	}
	if r.predatesStart(id) && !r.predatesLoss(id) && provesDiskBehind(record, state) {
		r.declareDiskLost(now)
	}
	if state.echo != nil && r.predatesLoss(id) && restoreFromEcho(record, state.echo) {
		e.isDirty = true
	}

	report, member := state.report, protocol.OnlyMember(index)
	report.Station = from
	e.reported |= member
	if state.isLost {
		e.lost |= member
	}
	if report.Group == protocol.GroupSplit {
		e.knowSplit |= member
	}
	if state.echo != nil && state.echo.Execution == decision.ExecutionMissed {
		e.knowMissed |= member
	}
	if state.isFinal {
		e.final |= member
	}
	if (state.isFinal || report.Group == protocol.GroupSplit) && e.needsReport(now, &report) && mergeReport(record, report) {
		e.isDirty = true
	}
	if e.isDirty || !record.Finished {
		r.retainEntry(now, e)
	}
}

// needsReport is false for a report that only confirms a unanimous group, which saves a write.
func (e *entry) needsReport(now clock.Now, report *decision.MemberReport) bool {
	group := e.latest.Group
	contradicts := report.Outcome != protocol.OutcomeNone && (report.Outcome == protocol.OutcomeGo) != (group == protocol.GroupAllGo)
	return !isUnanimous(group) || contradicts || now.Mono < e.inspectUntil ||
		report.Group == protocol.GroupSplit || report.Execution == decision.ExecutionMissed
}

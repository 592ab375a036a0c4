package recovery

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A disk that was rolled back or replaced looks like one that never had the lost writes. So a station without a
// record, or with an open one from an earlier process, cannot tell by itself that it never had GO.

// mayCloseWithoutGo reports whether the group has had its chance to show this disk to be behind.
func (r *Reconciler) mayCloseWithoutGo(now clock.Now, e *entry, group protocol.Group) bool {
	hasIntactAnswer := e.reported&^e.lost != 0
	canGetAnswer := slices.ContainsFunc(e.latest.Spec.ListMembers(e.others&^e.reported), r.host.HasStation)
	r.askCentresForLostWrites(now, e)
	return group == protocol.GroupAllNoGo || (!canGetAnswer || hasIntactAnswer && now.Mono >= e.getAbstainAt()) && !r.isAwaitingCentres(now, e)
}

// askCentresForLostWrites covers a rollback of all the members that answer.
func (r *Reconciler) askCentresForLostWrites(now clock.Now, e *entry) {
	if !e.hasAskedForLostWrites && r.predatesStart(e.getID()) {
		e.hasAskedForLostWrites = true
		r.queueCentreRequests(now, e.getID())
	}
}

// isAwaitingCentres is first called once the members allow an abstention. A silent centre delays that beyond
// abstainDelay only if the members were late too, as after an outage.
func (r *Reconciler) isAwaitingCentres(now clock.Now, e *entry) bool {
	isUnanswered := slices.ContainsFunc(r.config.Centres, func(centre fleet.StationID) bool {
		return r.hasRequest(centre, e.getID())
	})
	if isUnanswered && e.centreTimeoutAt == 0 {
		if e.centreTimeoutAt = e.getAbstainAt(); now.Mono > e.dueAt+reportTimeout {
			e.centreTimeoutAt = now.Mono + abstainDelay
			for _, centre := range r.config.Centres {
				r.config.RPC.ResetBackoff(now, centre)
			}
		}
	}
	return isUnanswered && now.Mono < e.centreTimeoutAt
}

// addAbstentions adds the outcomes in record that rest only on what a restart or a search found on a disk.
func (t *memberStateSets) addAbstentions(record *decision.Record, self fleet.StationID) {
	if record.Group == protocol.GroupAllNoGo {
		return
	}
	t.abstained, t.farBelowThreshold = record.Abstained, record.FarBelowThreshold
	addMember := func(station fleet.StationID, state protocol.Durable) {
		member := getMember(&record.Spec, station)
		t.abstained |= member
		t.farBelowThreshold |= encodeFlag(state.InferGroup(record.Threshold) == protocol.GroupAllNoGo, member)
	}
	// A member that ran until it closed without a vote has GroupAllNoGo, so this NO-GO is that of a missing record.
	lackedRecord := record.Outcome == protocol.OutcomeNoGo && record.Vote == protocol.VoteNone && record.Reason != decision.ReasonRecovered
	if lackedRecord || record.Outcome == protocol.OutcomeAbstained {
		addMember(self, record.Durable)
	}
	for _, report := range record.Reports {
		if report.Outcome == protocol.OutcomeAbstained {
			addMember(report.Station, report.Durable)
		}
	}
}

// provesAllNoGo counts abstentions only if a GO would need every member's disk to have lost writes.
func (t *memberStateSets) provesAllNoGo(all protocol.MemberSet) bool {
	return t.savedNoGo.Covers(all) && (t.abstained == 0 || t.farBelowThreshold.Covers(all))
}

// hasStartedBeforeClose reports whether this process started before a member at the threshold closes, less max_skew.
// No earlier process has then executed, whatever a rollback has removed from the disk.
func (r *Reconciler) hasStartedBeforeClose(now clock.Now, record *decision.Record) bool {
	spec := &record.Spec
	if !r.hasTimersOfThisBoot(record) || r.predatesLoss(spec.ID) || record.Threshold == 0 || spec.CutoffSpan > 0 && record.FirstCutoff == 0 {
		return false
	}
	// A pause of the machine can stop either clock, so the earliest date counts.
	createdAt, closeTime := min(record.Timers.CreatedAt, r.host.EstimateCreationTime(now, spec)), spec.CloseAt-record.GetLead()-spec.GetMaxSkew()
	return r.startedAt+2*r.config.MaxClockError < createdAt+closeTime && r.config.JoinAfter.Before(spec.ID.CreatedAt().Add(closeTime))
}

func (r *Reconciler) hasProvenAbstention(now clock.Now, record *decision.Record) bool {
	return record.Outcome == protocol.OutcomeAbstained && r.hasStartedBeforeClose(now, record)
}

// getUnreportedAbstainers returns the members whose own proof proveOwnAbstention may need. No other member passes that on.
func (r *Reconciler) getUnreportedAbstainers(now clock.Now, e *entry) protocol.MemberSet {
	record := &e.latest
	if record.Group != protocol.GroupUncertain || e.isRetired || now.Mono >= e.askUntil || !r.hasProvenAbstention(now, record) {
		return 0
	}
	return buildMemberStateSets(record, r.config.Self).abstained & e.others &^ e.final
}

// proveOwnAbstention settles a group in which this station and every other member that has abstained started before the
// close. The others cannot, so it tells them.
func (r *Reconciler) proveOwnAbstention(now clock.Now, e *entry) {
	record := &e.latest
	if record.Outcome != protocol.OutcomeAbstained || record.Group != protocol.GroupUncertain {
		return
	}
	t := buildMemberStateSets(record, r.config.Self)
	if t.abstained &^= e.self | e.provenAbstainers; t.provesAllNoGo(e.others|e.self) && r.hasStartedBeforeClose(now, record) {
		record.Group, e.lackGroup = protocol.GroupAllNoGo, e.others
	}
}

// needsResolution reports whether every member has saved an outcome without GO, and the group is still uncertain.
func needsResolution(record *decision.Record, self fleet.StationID) bool {
	return record.Group == protocol.GroupUncertain && !record.Spec.Test && buildMemberStateSets(record, self).savedNoGo.Covers(protocol.AllMembers(len(record.Spec.Members)))
}

package recovery

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// A disk that was rolled back or replaced looks like one that never had the lost writes. So a station without a
// record, or with an open one from an earlier process, cannot tell by itself that it never had GO.

// mayCloseWithoutGo reports whether the group has had its chance to show this disk to be behind.
func (e *trackedEntry) mayCloseWithoutGo(now clock.Now, group protocol.Group) bool {
	hasIntactAnswer := e.reported&^e.lost != 0
	canGetAnswer := slices.ContainsFunc(e.Latest.Spec.ListMembers(e.Others&^e.reported), e.config.Directory.HasStation)
	e.askCentresForLostWrites(now)
	return group == protocol.GroupAllNoGo || (!canGetAnswer || hasIntactAnswer && now.Mono >= e.getAbstainAt()) && !e.isAwaitingCentres(now)
}

// askCentresForLostWrites covers a rollback of all the members that answer.
func (e *trackedEntry) askCentresForLostWrites(now clock.Now) {
	if !e.hasAskedForLostWrites && e.origin.PredatesStart(e.GetID()) {
		e.hasAskedForLostWrites = true
		e.queueCentreRequests(now, e.GetID())
	}
}

// isAwaitingCentres is first called once the members allow an abstention. A silent centre delays that beyond
// AbstainDelay only if the members were late too, as after an outage.
func (e *trackedEntry) isAwaitingCentres(now clock.Now) bool {
	isUnanswered := slices.ContainsFunc(e.config.Centres, func(centre fleet.StationID) bool {
		return e.hasRequest(centre, e.GetID())
	})
	if isUnanswered && e.centreTimeoutAt == 0 {
		if e.centreTimeoutAt = e.getAbstainAt(); now.Mono > e.DueAt+lifecycle.ReportTimeout {
			e.centreTimeoutAt = now.Mono + lifecycle.AbstainDelay
			for _, centre := range e.config.Centres {
				e.config.RPC.ResetBackoff(now, centre)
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
		member := lifecycle.GetMember(&record.Spec, station)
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
func (e *trackedEntry) hasStartedBeforeClose(now clock.Now, record *decision.Record) bool {
	spec := &record.Spec
	if !e.hasTimersOfThisBoot(record) || e.origin.PredatesLoss(spec.ID) || record.Threshold == 0 || spec.CutoffSpan > 0 && record.FirstCutoff == 0 {
		return false
	}
	// A pause of the machine can stop either clock, so the earliest date counts.
	createdAt, closeTime := min(record.Timers.CreatedAt, e.config.Dater.EstimateCreationTime(now, spec)), spec.CloseAt-record.GetLead()-spec.GetMaxSkew()
	return e.origin.StartedAt+2*e.config.MaxClockError < createdAt+closeTime && e.origin.JoinAfter.Before(spec.ID.CreatedAt().Add(closeTime))
}

func (e *trackedEntry) hasProvenAbstention(now clock.Now, record *decision.Record) bool {
	return record.Outcome == protocol.OutcomeAbstained && e.hasStartedBeforeClose(now, record)
}

// getUnreportedAbstainers returns the members whose own proof proveOwnAbstention may need. No other member passes that on.
func (e *trackedEntry) getUnreportedAbstainers(now clock.Now) protocol.MemberSet {
	record := &e.Latest
	if record.Group != protocol.GroupUncertain || e.isRetired || now.Mono >= e.askUntil || !e.hasProvenAbstention(now, record) {
		return 0
	}
	return buildMemberStateSets(record, e.config.Self).abstained & e.Others &^ e.final
}

// proveOwnAbstention settles a group in which this station and every other member that has abstained started before the
// close. The others cannot, so it tells them.
func (e *trackedEntry) proveOwnAbstention(now clock.Now) {
	record := &e.Latest
	if record.Outcome != protocol.OutcomeAbstained || record.Group != protocol.GroupUncertain {
		return
	}
	t := buildMemberStateSets(record, e.config.Self)
	if t.abstained &^= e.Self | e.provenAbstainers; t.provesAllNoGo(e.Others|e.Self) && e.hasStartedBeforeClose(now, record) {
		record.Group, e.lackGroup = protocol.GroupAllNoGo, e.Others
	}
}

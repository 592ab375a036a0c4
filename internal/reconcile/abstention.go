package reconcile

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// A disk that was rolled back or replaced looks like one that never had the lost writes. So a station without a
// record, or with an open one from an earlier process, cannot tell by itself that it never had GO.

// mayCloseWithoutGo reports whether the group has had its chance to show this disk to be behind.
func (r *Reconciler) mayCloseWithoutGo(now clock.Now, e *entry, group protocol.Group) bool {
	hasIntactAnswer := e.reported&^e.lost != 0
	canGetAnswer := slices.ContainsFunc(e.latest.Spec.ListMembers(e.others&^e.reported), r.host.HasStation)
	return group == protocol.GroupAllNoGo || !canGetAnswer || hasIntactAnswer && now.Mono >= e.getAbstainAt()
}

// addAbstentions adds the outcomes in record that rest only on what a restart or a search found on a disk.
func (t *tally) addAbstentions(record *decision.Record, self fleet.StationID) {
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
func (t *tally) provesAllNoGo(all protocol.MemberSet) bool {
	return t.savedNoGo.Covers(all) && (t.abstained == 0 || t.farBelowThreshold.Covers(all))
}

// needsResolution reports whether every member has saved an outcome without GO, and the group is still uncertain.
func needsResolution(record *decision.Record, self fleet.StationID) bool {
	return record.Group == protocol.GroupUncertain && !record.Spec.Test && buildTally(record, self).savedNoGo.Covers(protocol.AllMembers(len(record.Spec.Members)))
}

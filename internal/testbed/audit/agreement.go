package audit

import (
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// healingTime after the end of the last fault, a centre has to agree with the members.
const healingTime = 30 * time.Second

// centreRecord is what a centre holds of one decision. view is empty in a history of release 0.5.0.
type centreRecord struct {
	members []history.MemberRecord
	view    history.View
	// openAlarm is empty if the decision has none.
	openAlarm decision.EventType
}

func newCentreRecord(entry *history.Entry) centreRecord {
	return centreRecord{members: append([]history.MemberRecord(nil), entry.Members...), view: entry.View, openAlarm: entry.Event}
}

// observeEntry keeps only what can never be taken back, since the entries may be in any order.
func (r *ownRecord) observeEntry(entry *history.Entry) {
	if group := entry.View.Group; group != protocol.GroupNone && group != protocol.GroupUncertain {
		r.group = group
	}
	r.isCompleted = r.isCompleted || entry.View.Confirmation == decision.ConfirmationCompleted
	if entry.Kind == history.KindEvent && IsAlarm(entry.Event) && entry.Event != decision.EventUnconfirmed && entry.Event != decision.EventUnsaved {
		r.lastingAlarm = entry.Event
	}
}

// describeDisagreement returns the empty string if a centre that has the member's record agrees with it on the group, the vote and the open alarms.
func (r *ownRecord) describeDisagreement(centre *centreRecord, stored history.MemberRecord, vote protocol.Vote) string {
	isUnanimous := r.group == protocol.GroupAllGo || r.group == protocol.GroupAllNoGo
	switch {
	case centre.view.Status == "" || stored.Status == "":
		return ""
	case r.group != protocol.GroupNone && r.group != centre.view.Group:
		return fmt.Sprintf("the group %q, and the centre %q", r.group, centre.view.Group)
	// A cancellation turns a yes into a no.
	case vote != protocol.VoteNone && stored.Vote != vote && stored.Vote != protocol.VoteNo:
		return fmt.Sprintf("the vote %q, and the centre %q", vote, stored.Vote)
	case r.lastingAlarm != "" && centre.openAlarm == "":
		return fmt.Sprintf("the alarm %s, and the centre none", r.lastingAlarm)
	case r.isCompleted && centre.openAlarm == decision.EventUnconfirmed, isUnanimous && centre.openAlarm == decision.EventUncertain:
		return fmt.Sprintf("settled what the centre has as %s", centre.openAlarm)
	default:
		return ""
	}
}

// addFault notes the stations whose statements may be lost before their report.
func (a *Audit) addFault(fault *history.Fault) {
	a.faultsEndAt = max(a.faultsEndAt, fault.End)
	if fault.Disk == history.DiskEmpty || fault.Disk == history.DiskStale || fault.Kind == history.FaultDiskFull || fault.Kind == history.FaultDiskStall {
		for _, station := range fault.Stations {
			a.hasLostWrites[station] = true
		}
	}
}

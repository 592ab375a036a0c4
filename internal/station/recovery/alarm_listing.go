package recovery

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A station that has lost its disk also needs each older decision with an open alarm, since its controller takes interlocks from them.
// The last page of the recent decisions therefore points back to the oldest such decision, and the pages from there list only alarms.

// getRecentStart returns the lowest ID that can have a deadline within catchUpWindow of lostBefore.
func getRecentStart(lostBefore time.Time) decision.ID {
	return decision.GetLowestID(lostBefore.Add(-catchUpWindow - decision.MaxDeadline))
}

func (l *listing) isForAlarms() bool {
	return decision.CompareIDs(l.from, getRecentStart(l.createdUntil)) < 0
}

// buildAlarmPage answers request from candidates, which are in order and start at its cursor. It scans maxScannedRecords at most.
func buildAlarmPage(request *listing, station fleet.StationID, candidates []*decision.Spec) idPage {
	page := idPage{next: getRecentStart(request.createdUntil)}
	for index, spec := range candidates {
		if decision.CompareIDs(spec.ID, page.next) >= 0 {
			break
		} else if index == maxScannedRecords || len(page.ids) == maxListedIDs {
			page.next = spec.ID
			break
		} else if getMember(spec, station) != 0 {
			page.ids = append(page.ids, spec.ID)
		}
	}
	return page
}

// findOlderAlarm returns the ID of the first of candidates if that precedes the recent decisions, and otherwise zero.
func findOlderAlarm(request *listing, candidates []*decision.Spec) decision.ID {
	if len(candidates) > 0 && decision.CompareIDs(candidates[0].ID, getRecentStart(request.createdUntil)) < 0 {
		return candidates[0].ID
	}
	return decision.ID{}
}

// listAlarmedSpecs returns the decisions of member with an open alarm and an ID at or above from, in order. Each has at least ID and Members.
func (r *Reconciler) listAlarmedSpecs(member fleet.StationID, from decision.ID) (specs []*decision.Spec) {
	addSpec := func(id decision.ID, members []fleet.StationID) {
		if decision.CompareIDs(id, from) >= 0 && slices.Contains(members, member) {
			specs = append(specs, &decision.Spec{ID: id, Members: members})
		}
	}
	for id, e := range r.entries {
		if e.alarms != 0 && !e.isRetired {
			addSpec(id, e.latest.Spec.Members)
		}
	}
	for id, evicted := range r.evicted {
		addSpec(id, evicted.members)
	}
	slices.SortFunc(specs, func(a, b *decision.Spec) int { return decision.CompareIDs(a.ID, b.ID) })
	return specs
}

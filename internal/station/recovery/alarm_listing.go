package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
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
func buildAlarmPage(request *listing, station fleet.StationID, candidates []*decision.Spec) lifecycle.IDPage {
	page := lifecycle.IDPage{Next: getRecentStart(request.createdUntil)}
	for index, spec := range candidates {
		if decision.CompareIDs(spec.ID, page.Next) >= 0 {
			break
		} else if index == maxScannedRecords || len(page.IDs) == maxListedIDs {
			page.Next = spec.ID
			break
		} else if lifecycle.GetMember(spec, station) != 0 {
			page.IDs = append(page.IDs, spec.ID)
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
	for id, e := range r.tracked {
		if e.alarms != 0 && !e.isRetired {
			addSpec(id, e.Latest.Spec.Members)
		}
	}
	for id, evicted := range r.evicted {
		if evicted.alarms != 0 && !evicted.isRetired {
			addSpec(id, evicted.members)
		}
	}
	slices.SortFunc(specs, func(a, b *decision.Spec) int { return decision.CompareIDs(a.ID, b.ID) })
	return specs
}

// loadListPage selects only by specs and by alarms of closed decisions, so the page reveals nothing about a live decision's threshold.
func (r *Reconciler) loadListPage(from fleet.StationID, request listing) (lifecycle.IDPage, error) {
	if request.isForAlarms() {
		return buildAlarmPage(&request, from, r.listAlarmedSpecs(from, request.from)), nil
	}
	deadlineAfter, self := request.createdUntil.Add(-catchUpWindow), r.config.Self
	scan := lifecycle.IDScan{From: request.from, CreatedUntil: request.createdUntil, MaxScanned: maxScannedRecords, MaxIDs: maxListedIDs}
	scan.IsSelected = func(record *decision.Record) bool {
		return lifecycle.GetMember(&record.Spec, from) != 0 && (record.Spec.ExecuteAt().After(deadlineAfter) || !record.Finished && lifecycle.GetAlarms(record, self) != 0)
	}
	page, err := r.records.Reader.ScanIDs(fmt.Sprint("catch-up ", from, request.createdUntil.UnixMilli()), scan)
	if err == nil && page.Next.IsZero() {
		page.Next = findOlderAlarm(&request, r.listAlarmedSpecs(from, decision.ID{}))
	}
	return page, err
}

func (r *Reconciler) answerListRequest(from fleet.StationID, request listing) (body []byte, err error) {
	deadlineAfter := request.createdUntil.Add(-catchUpWindow)
	page, err := r.loadListPage(from, request)
	if err != nil {
		return nil, err
	}
	firstLoss, found := r.peerLosses[from]
	if !found {
		firstLoss, r.peerLosses[from] = request.createdUntil, request.createdUntil
	}
	// A fleet that was running well before the loss, or has restarted, makes a replaced disk likelier than a new station.
	hasEarlierDisk := len(page.IDs) > 0 || !firstLoss.Equal(request.createdUntil) || r.origin.GetLossTime().Before(deadlineAfter) || !r.origin.IsLostSinceStart()
	return encodePage(listing{IDPage: page, hasEarlierDisk: hasEarlierDisk}), nil
}

package recovery

import (
	"fmt"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// maxHistoryScanRecords is above maxScannedRecords, since a station with no shared decision scans its whole archive.
const maxHistoryScanRecords = 4 * maxScannedRecords

// mayHaveBeenStoredBy is false of a decision that ended for want of the vote of station, which was usually down or not yet
// installed. Such a decision has no level, so the result reveals no threshold. self holds record.
func mayHaveBeenStoredBy(record *decision.Record, station, self fleet.StationID) bool {
	member, initiator := lifecycle.GetMember(&record.Spec, station), record.Spec.ID.Initiator()
	wasVoteMissing := record.Reason == decision.ReasonVotesMissing && record.HeldUpBy&member != 0
	// Such a member does not know whose votes were missing, and leaves the listing to the initiator.
	isUninformed := self != initiator && (record.Reason == decision.ReasonNoLocalVote || record.Reason == decision.ReasonVotesMissing && record.HeldUpBy == 0)
	return member != 0 && (!wasVoteMissing && !isUninformed || initiator == station)
}

func (r *Reconciler) answerHistoryRequest(from fleet.StationID, request listing) (body []byte, err error) {
	scan := lifecycle.IDScan{From: request.from, CreatedUntil: request.createdUntil, MaxScanned: maxHistoryScanRecords, MaxIDs: maxListedIDs}
	self := r.config.Self
	scan.IsSelected = func(record *decision.Record) bool { return mayHaveBeenStoredBy(record, from, self) }
	page, err := r.records.Reader.ScanIDs(fmt.Sprint("history ", from, request.createdUntil.UnixMilli()), scan)
	return encodePage(listing{IDPage: page}), err
}

func answerHistoryRequestAtCentre(history CentreHistory, station fleet.StationID, request listing) []byte {
	ids, next, err := history.ListStoredIDs(station, request.from, maxListedIDs)
	if err != nil {
		return nil
	}
	page, requested := listing{}, decision.HistoryGap{Until: request.createdUntil}
	for _, id := range ids {
		if requested.ContainsID(id) {
			page.IDs = append(page.IDs, id)
		}
	}
	if requested.ContainsID(next) {
		page.Next = next
	}
	return encodePage(page)
}

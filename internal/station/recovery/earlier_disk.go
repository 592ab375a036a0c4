package recovery

import (
	"errors"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A station that had an earlier disk cannot deny an action by itself, so that fact must outlast a restart. Its neighbors
// suspect the same of a station that is new in an old fleet. Nothing refutes them, since a centre may lack history too.

// earlierDiskEvidence holds what is saved of Reconciler.hasEarlierDisk.
type earlierDiskEvidence struct {
	hasNeighborAnswer bool
	savedOrigin       decision.DiskOrigin
}

func (r *Reconciler) noteEarlierDisk(isShown bool) { r.hasEarlierDisk = r.hasEarlierDisk || isShown }

// checkFirstRecord looks, once, for a record from before the loss. A station's first disk has none.
func (r *Reconciler) checkFirstRecord() {
	if r.isFirstRecordChecked {
		return
	}
	page, err := loadResult(r, query{kind: queryFirst}, idScan{maxScanned: 1, maxIDs: 1}.fetchPage)
	r.isFirstRecordChecked = !errors.Is(err, decision.ErrPending)
	r.noteEarlierDisk(len(page.ids) > 0 && r.predatesLoss(page.ids[0]))
}

func (r *Reconciler) noteListPage(from fleet.StationID, page *listing, isLate bool) {
	// Suspicion counts only from the first neighbors that are asked. Later any station may have restarted, and the sweep
	// reaches a new station while it already votes.
	isFirstInquiry := !isLate && r.config.Recovered.DiskOrigin != decision.DiskOriginFirstBoot
	r.earlierDisk.hasNeighborAnswer = r.earlierDisk.hasNeighborAnswer || isFirstInquiry
	r.noteEarlierDisk(len(page.ids) > 0 || page.hasEarlierDisk && (isFirstInquiry || r.isCentre(from)))
}

func (r *Reconciler) inferDiskOrigin() decision.DiskOrigin {
	switch {
	case r.hasEarlierDisk:
		return decision.DiskOriginReplacement
	case r.earlierDisk.hasNeighborAnswer:
		return decision.DiskOriginFirstBoot
	default:
		return r.earlierDisk.savedOrigin
	}
}

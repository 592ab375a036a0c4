package reconcile

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// A station that had an earlier disk cannot deny an action by itself, so that fact must outlast a restart. Its neighbors
// suspect the same of a station that is new in an old fleet. The centres can tell the two apart.

// earlierDiskEvidence says what Reconciler.hasEarlierDisk rests on.
type earlierDiskEvidence struct {
	// isCertain means that more than a neighbor's suspicion shows the earlier disk.
	isCertain bool
	// denyingCentres hold no decision of this station from before the loss.
	denyingCentres []fleet.StationID
	hasAnswer      bool
	savedOrigin    decision.DiskOrigin
}

func (r *Reconciler) noteEarlierDisk(isShown bool) {
	if isShown {
		r.hasEarlierDisk, r.earlierDisk.isCertain = true, true
	}
}

func (r *Reconciler) noteListPage(from fleet.StationID, page *listing, isFromSweep bool) {
	evidence := &r.earlierDisk
	evidence.hasAnswer = true
	r.noteEarlierDisk(len(page.ids) > 0 || page.hasEarlierDisk && r.isCentre(from))
	// Suspicion counts only from the first neighbors that are asked. Later any station may have restarted, and the sweep
	// reaches a new station while it already votes.
	isFirstInquiry := !isFromSweep && r.config.Recovered.DiskOrigin != decision.DiskOriginFirstBoot
	r.hasEarlierDisk = r.hasEarlierDisk || page.hasEarlierDisk && isFirstInquiry
	if r.isCentre(from) && !page.hasEarlierDisk && !slices.Contains(evidence.denyingCentres, from) {
		evidence.denyingCentres = append(evidence.denyingCentres, from)
	}
}

func (r *Reconciler) inferDiskOrigin() decision.DiskOrigin {
	evidence := &r.earlierDisk
	isRefuted := len(r.config.Centres) > 0 && len(evidence.denyingCentres) >= len(r.config.Centres)
	switch {
	case evidence.isCertain || r.hasEarlierDisk && !isRefuted:
		return decision.DiskOriginReplacement
	case evidence.hasAnswer:
		return decision.DiskOriginFirstBoot
	default:
		return evidence.savedOrigin
	}
}

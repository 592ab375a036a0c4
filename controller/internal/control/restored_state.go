package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// recordProposal must precede the write of the state file that precedes a YES.
func (r *restoration) recordProposal(createdAt time.Time) {
	r.file.update(func(s *state) {
		if createdAt.After(s.LastProposalAt) {
			s.LastProposalAt = createdAt
		}
	})
}

// getCoverageEnd returns the time after which no decision has had a YES from the writer of s, or zero for a file of an earlier version.
func (s *state) getCoverageEnd() time.Time {
	if s.LastProposalAt.IsZero() || s.LastProposalAt.After(s.RebuiltAt) {
		return s.LastProposalAt
	}
	return s.RebuiltAt
}

// completeRestoredState repeats adoptLaterDecisions until it succeeds. Only votes wait for it, so a slow list delays no check or command.
func (r *restoration) completeRestoredState(ctx context.Context, coverageEnd time.Time) error {
	for {
		if err := waitForStation(ctx, r.station, r.logger); err != nil {
			return err
		}
		err := r.adoptLaterDecisions(ctx, coverageEnd)
		if r.needsFirstListing.Store(false); err == nil {
			return nil
		}
		r.logger.Warn("cannot list the decisions since the last one in state.json", "error", err)
		if err := sleep(ctx, superviseTimeout); err != nil {
			return err
		}
	}
}

// adoptLaterDecisions takes the interlocks that a state file lacks because it was restored from a copy: those of the unsettled
// decisions that were created after coverageEnd, may have switched, and precede no GO on their devices. The present file has no such decision.
func (r *restoration) adoptLaterDecisions(ctx context.Context, coverageEnd time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, superviseTimeout)
	defer cancel()
	stationClock, err := r.station.ReadClock(ctx)
	if err != nil {
		return err
	}
	request := client.ListRequest{Filter: client.Filter{Since: coverageEnd}, NewestFirst: true}
	if earliest := stationClock.Time.Add(-rebuildLookback); earliest.After(coverageEnd) {
		request.Since = earliest
	}
	var laterDecisions []client.Decision
	var adoptionErr error
	_, err = r.listDecisions(ctx, request, func(decision client.Decision) bool {
		laterDecisions = append(laterDecisions, decision)
		mayHaveSwitched := decision.Outcome == client.OutcomeGo || decision.Group == client.GroupSplit
		isReleaseProof := func(later client.Decision) bool { return r.provesRelease(later, decision) }
		if decision.CreatedAt.After(coverageEnd) && mayHaveSwitched && decision.Vote == client.VoteYes && !decision.IsSettled() &&
			(decision.IsAwaitingConfirmation() || !slices.ContainsFunc(laterDecisions, isReleaseProof)) {
			adoptionErr = r.adoptLaterDecision(ctx, decision)
		}
		return adoptionErr == nil
	})
	return cmp.Or(adoptionErr, err)
}

func (r *restoration) adoptLaterDecision(ctx context.Context, decision client.Decision) error {
	for _, name := range r.switchgear.listDecisionEquipment(decision) {
		if err := r.releaseObsoleteHolder(ctx, name, decision); err != nil {
			return err
		}
		if r.interlocks.GetHolder(name) == "" {
			r.switchgear.devices[name].Times.AssumeReadTime(0)
			r.unplannedIDs.Store(decision.ID, true)
			r.logger.Warn("reserving a device for a decision that state.json lacks", "decision", decision.ID, "equipment", name, "error", r.interlocks.Reserve(decision.ID, name))
		}
	}
	r.recordProposal(decision.CreatedAt)
	return nil
}

// releaseObsoleteHolder frees the named device from a holder in a restored state file that is settled, or that later proves to have been released.
func (r *restoration) releaseObsoleteHolder(ctx context.Context, name string, later client.Decision) error {
	holderID := r.interlocks.GetHolder(name)
	if holderID == "" || holderID == later.ID {
		return nil
	}
	holder, err := r.station.Get(ctx, holderID, 0)
	if client.GetErrorCode(err) == client.CodeNotFound {
		return nil
	}
	if err == nil && (holder.IsSettled() || !holder.IsAwaitingConfirmation() && r.provesRelease(later, holder)) {
		return r.interlocks.Release(holderID)
	}
	return err
}

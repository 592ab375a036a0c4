package control

import (
	"context"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// recordProposal must precede the write of the state file that precedes a YES.
func (c *controller) recordProposal(createdAt time.Time) {
	c.file.update(func(s *state) {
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
func (c *controller) completeRestoredState(ctx context.Context, coverageEnd time.Time) error {
	for {
		if err := c.waitForStation(ctx); err != nil {
			return err
		}
		err := c.adoptLaterDecisions(ctx, coverageEnd)
		if c.needsFirstListing.Store(false); err == nil {
			return nil
		}
		c.logger.Warn("cannot list the decisions since the last one in state.json", "error", err)
		if err := sleep(ctx, superviseTimeout); err != nil {
			return err
		}
	}
}

// adoptLaterDecisions takes the interlocks that a state file lacks because it was restored from a copy: those of the unsettled
// decisions that were created after coverageEnd, may have switched, and precede no GO on their devices. The present file has no such decision.
func (c *controller) adoptLaterDecisions(ctx context.Context, coverageEnd time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, superviseTimeout)
	defer cancel()
	stationClock, err := c.station.ReadClock(ctx)
	if err != nil {
		return err
	}
	request := client.ListRequest{Filter: client.Filter{Since: coverageEnd}, NewestFirst: true}
	if earliest := stationClock.Time.Add(-rebuildLookback); earliest.After(coverageEnd) {
		request.Since = earliest
	}
	var laterDecisions []client.Decision
	for {
		page, err := c.station.List(ctx, request)
		for _, decision := range page.Decisions {
			laterDecisions = append(laterDecisions, decision)
			mayHaveSwitched := decision.Outcome == client.OutcomeGo || decision.Group == client.GroupSplit
			if !decision.CreatedAt.After(coverageEnd) || !mayHaveSwitched || decision.Vote != client.VoteYes || decision.IsSettled() {
				continue
			}
			isReleaseProof := func(later client.Decision) bool { return c.provesRelease(later, decision) }
			if !decision.IsAwaitingConfirmation() && slices.ContainsFunc(laterDecisions, isReleaseProof) {
				continue
			}
			action, _ := c.switchgear.findAction(decision.ID, decision.Action) // An unknown action has no equipment.
			for _, name := range listEquipment(action) {
				if err := c.releaseObsoleteHolder(ctx, name, decision); err != nil {
					return err
				}
				if c.interlocks.GetHolder(name) == "" {
					c.switchgear.devices[name].Times.AssumeReadTime(0)
					c.unplannedIDs.Store(decision.ID, true)
					c.logger.Warn("reserving a device for a decision that state.json lacks", "decision", decision.ID, "equipment", name, "error", c.interlocks.Reserve(decision.ID, name))
				}
			}
			c.recordProposal(decision.CreatedAt)
		}
		if request.PageToken = page.NextPageToken; err != nil || request.PageToken == "" {
			return err
		}
	}
}

// releaseObsoleteHolder frees the named device from a holder in a restored state file that is settled, or that later proves to have been released.
func (c *controller) releaseObsoleteHolder(ctx context.Context, name string, later client.Decision) error {
	holderID := c.interlocks.GetHolder(name)
	if holderID == "" || holderID == later.ID {
		return nil
	}
	holder, err := c.station.Get(ctx, holderID, 0)
	if client.GetErrorCode(err) == client.CodeNotFound {
		return nil
	}
	if err == nil && (holder.IsSettled() || !holder.IsAwaitingConfirmation() && c.provesRelease(later, holder)) {
		return c.interlocks.Release(holderID)
	}
	return err
}

package main

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

const (
	// maxConfirmationWait is how long a proposal waits for the confirmation of the step before it.
	maxConfirmationWait = 10 * time.Second
	// voteMargin is the time before vote_by that is kept for saving the interlock and the vote.
	voteMargin = 300 * time.Millisecond
)

// acquireInterlock reserves the switchgear for decision, or returns why it cannot.
func (c *controller) acquireInterlock(ctx context.Context, decision client.Decision) (refusal string, err error) {
	if c.state.InterlockHolder == decision.ID {
		return "", nil
	}
	if !c.switchgear.isAvailable() {
		return "the switchgear is locked out", nil
	}
	// An operator who has checked the equipment after an alarm creates this file.
	if os.Remove(filepath.Join(c.directory, "release")) == nil {
		c.state.InterlockHolder = ""
	}
	if c.state.InterlockHolder != "" {
		c.refreshInterlock(ctx, decision.VoteBy)
	}
	if c.state.InterlockHolder != "" {
		return "the interlock is held for decision " + c.state.InterlockHolder, nil
	}
	// The interlock is on disk before the YES leaves, so a restart cannot promise it twice.
	c.state.InterlockHolder = decision.ID
	return "", c.saveState()
}

// refreshInterlock asks the station about the holder, whose last event may have been missed or be
// still to come: the next step of a switching order can overtake the confirmation of this one.
func (c *controller) refreshInterlock(ctx context.Context, voteBy time.Time) {
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	holder, err := c.station.Get(callCtx, c.state.InterlockHolder, 0)
	// Once this station has a result, no execute can arrive during the wait.
	if err == nil && holder.Result != "" && holder.IsAwaitingConfirmation() {
		waitCtx, cancel := context.WithTimeout(ctx, min(time.Until(voteBy)-voteMargin, maxConfirmationWait))
		defer cancel()
		holder, err = c.station.WaitForConfirmation(waitCtx, holder.ID)
	}
	if err == nil {
		c.releaseIfSettled(holder)
	}
}

// releaseIfSettled frees the interlock once all members have switched, or none will. It stays held
// while the group is uncertain or unconfirmed, and after a split or a failure.
func (c *controller) releaseIfSettled(decision client.Decision) {
	isSettled := decision.Confirmation == client.ConfirmationCompleted || decision.Group == client.GroupAllNoGo ||
		decision.Test && !decision.Outcome.IsInProgress()
	if isSettled && c.state.InterlockHolder == decision.ID {
		c.state.InterlockHolder = ""
	}
}

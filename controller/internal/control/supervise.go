package control

import (
	"context"
	"os"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

const superviseInterval = time.Second

// superviseHolders polls the decisions that hold equipment, for what no event says or a lost one did.
func (c *controller) superviseHolders(ctx context.Context) error {
	for {
		// An operator who has checked the equipment after an alarm creates this file.
		isReleaseRequested := os.Remove(c.releasePath) == nil
		for _, id := range c.interlocks.ListHolders() {
			if err := c.reviewHolder(ctx, id, isReleaseRequested); err != nil {
				return err
			}
		}
		if err := sleep(ctx, superviseInterval); err != nil {
			return err
		}
	}
}

func (c *controller) reviewHolder(ctx context.Context, id string, isReleaseRequested bool) error {
	wasOperating := c.file.hasOperation(id)
	holder, err := c.station.Get(ctx, id, 0)
	switch {
	case isReleaseRequested && (err == nil && !holder.IsAwaitingConfirmation() || client.GetErrorCode(err) == client.CodeNotFound):
		c.logger.Info("released by an operator", "decision", id)
		return c.interlocks.Release(id)
	case err != nil:
		c.logger.Warn("cannot read a decision that holds equipment", "decision", id, "error", err)
		return nil
	case holder.IsSettled():
		return c.interlocks.Update(holder)
	case holder.Outcome == client.OutcomePending && time.Now().Before(holder.CommitAt):
		c.cancelIfUnsafe(ctx, holder)
	case holder.Outcome == client.OutcomeGo && holder.Result == "" && !wasOperating && hasWindowClosed(holder):
		return c.startOperation(ctx, holder, noWindow, func(*state) {})
	}
	return nil
}

// hasWindowClosed does not rely on the wall clock alone, which may have stepped.
func hasWindowClosed(decision client.Decision) bool {
	return decision.Execution == client.ExecutionMissed || decision.Execution == client.ExecutionUnknown ||
		decision.Confirmation != client.ConfirmationPending && time.Now().After(decision.ExecuteNotAfter)
}

func (c *controller) cancelIfUnsafe(ctx context.Context, holder client.Decision) {
	action, cause := c.switchgear.findAction(holder.ID, holder.Action)
	if cause == nil {
		_, cause = c.switchgear.checkAction(ctx, action)
	}
	if cause != nil {
		_, err := c.station.Cancel(ctx, holder.ID, client.TruncateNote(cause.Error()))
		c.logger.Warn("cancelling", "decision", holder.ID, "cause", cause, "error", err)
	}
}

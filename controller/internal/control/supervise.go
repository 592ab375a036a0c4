package control

import (
	"cmp"
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

const (
	superviseInterval = time.Second
	// superviseTimeout keeps one slow answer of the station from holding up the checks of other decisions.
	superviseTimeout = client.HeartbeatTimeout
	// maxApprovedCheckAge is the shortest pause after which the station can have voided the approvals.
	maxApprovedCheckAge = client.HeartbeatTimeout - client.HeartbeatInterval
	// reconnectionInterval replaces superviseInterval after a reconnection, which voids the approvals.
	reconnectionInterval = 100 * time.Millisecond
	// requestRepeatInterval follows a request that has not reached the station.
	requestRepeatInterval = 20 * time.Millisecond
	// On a saturated connection a check yields to others for 1/checkDeferralDivisor of its time to commit_at, up to maxCheckDeferral.
	checkDeferralDivisor = 4
	maxCheckDeferral     = 10 * time.Second
	// maxConcurrentReviews leaves most of client.MaxStreamCalls to other calls. Each call beyond those needs a connection of its own.
	maxConcurrentReviews = client.MaxStreamCalls / 4
	// replanLead is the time before commit_at from which each check plans the window again. A plan can take time quadratic in the number of holders.
	replanLead = 10 * time.Second
)

// superviseHolders polls the decisions that hold equipment, for what no event says or a lost one did.
func (c *controller) superviseHolders(ctx context.Context) error {
	// releaseRequestedAt is zero unless an operator, who has checked the equipment after an alarm, has created the file.
	var releaseRequestedAt time.Time
	// releaseAbsentAt is the start of the last round that found or left no such file.
	var releaseAbsentAt time.Time
	for {
		startedAt := time.Now()
		if err := c.file.checkDirectory(); err != nil {
			return err
		}
		if info, err := os.Lstat(c.releasePath); err != nil {
			releaseRequestedAt, releaseAbsentAt = time.Time{}, startedAt
		} else if releaseRequestedAt.IsZero() {
			// The file may have waited for a stopped or paused process, and does not cover what has executed meanwhile.
			releaseRequestedAt = startedAt.Add(-min(max(startedAt.Sub(info.ModTime()), 0), startedAt.Sub(releaseAbsentAt)))
		}
		c.resetHistoryOnRequest()
		c.restoration.storeReadTimes()
		c.storeFaults()
		isComplete := c.reviewHolders(ctx, releaseRequestedAt)
		if isSaved := c.saveState(ctx); isComplete && isSaved && !releaseRequestedAt.IsZero() && os.Remove(c.releasePath) == nil {
			releaseRequestedAt, releaseAbsentAt = time.Time{}, startedAt
		}
		for isDue := false; !isDue; isDue = time.Since(startedAt) >= superviseInterval || c.times.mayHaveReconnected() {
			if err := sleep(ctx, min(reconnectionInterval, superviseInterval-time.Since(startedAt))); err != nil {
				return err
			}
		}
	}
}

// repeatRequest repeats send until the station answers or ctx ends. The heartbeats keep the approvals valid as long as any
// connection works, even if each new one fails, as with an untrusted certificate. So a check must wait for that connection too.
func repeatRequest[T any](ctx context.Context, send func() (T, error)) (T, error) {
	for {
		response, err := send()
		if err == nil || client.GetErrorCode(err) != "" || sleep(ctx, requestRepeatInterval) != nil {
			return response, err
		}
	}
}

// reviewHolders reports whether the station has given the state of every holder.
func (c *controller) reviewHolders(ctx context.Context, releaseRequestedAt time.Time) (isComplete bool) {
	callCtx, cancel := context.WithTimeout(ctx, superviseTimeout)
	defer cancel()
	var requestedAt time.Time
	stationClock, err := repeatRequest(callCtx, func() (client.ClockReading, error) {
		requestedAt = time.Now()
		return c.station.ReadClock(callCtx)
	})
	if err != nil {
		c.logger.Warn("cannot read the station's clock", "error", err)
		return false
	}
	c.times.recordReading(stationClock)
	c.times.roundTrips.AddSample(time.Since(requestedAt))
	// A holder that is released first would keep the output that an unrecorded command has set.
	for c.needsAdoption.Load() {
		if sleep(callCtx, adoptionPollInterval) != nil {
			return false
		}
	}
	var releasedBefore time.Time
	if !releaseRequestedAt.IsZero() {
		releasedBefore = stationClock.Time.Add(releaseRequestedAt.Sub(requestedAt))
	}
	var reviews errgroup.Group
	reviews.SetLimit(maxConcurrentReviews)
	var hasUnknownHolder atomic.Bool
	for index, id := range c.interlocks.ListHolders() {
		reviews.Go(func() error {
			wasOperating := c.file.hasOperation(id)
			callCtx, cancel := context.WithTimeout(ctx, superviseTimeout)
			defer cancel()
			var calledAt time.Time
			holder, err := repeatRequest(callCtx, func() (client.Decision, error) {
				calledAt = time.Now()
				return c.station.Get(callCtx, id, 0)
			})
			if index == 0 && err == nil {
				c.times.roundTrips.AddSample(time.Since(calledAt))
			}
			if err == nil {
				c.restoration.planSavedHolder(holder)
			}
			switch {
			case err == nil && holder.Outcome != client.OutcomeRecovering:
				c.reviewHolder(ctx, holder, c.times.estimateNow(), wasOperating)
			case client.GetErrorCode(err) != client.CodeNotFound || releasedBefore.IsZero():
				c.logger.Warn("cannot read a decision that holds equipment", "decision", id, "outcome", holder.Outcome, "error", err)
				hasUnknownHolder.Store(true)
				return nil
			}
			// The operator cannot have checked what executes after the request, here or at another member.
			if executeAt := c.estimateExecutionTime(holder, stationClock.Time); !releasedBefore.IsZero() && !holder.IsAwaitingConfirmation() && executeAt.Before(releasedBefore) {
				c.logger.Info("released by an operator", "decision", id, "error", c.interlocks.Release(id))
			} else if holder.IsAwaitingConfirmation() && holder.ExecuteNotAfter.Before(releasedBefore) && holder.Outcome != client.OutcomeGo {
				hasUnknownHolder.Store(true) // A restarted station has yet to close it.
			}
			return nil
		})
	}
	_ = reviews.Wait() // No review returns an error.
	c.restoration.needsFirstReview.Store(false)
	holderIDs := c.interlocks.ListHolders()
	c.checkTimes.retainHolders(holderIDs)
	for _, byID := range []*sync.Map{&c.cancelledIDs, &c.splitTimes} {
		for id := range byID.Range {
			if !slices.Contains(holderIDs, id.(string)) {
				byID.Delete(id)
			}
		}
	}
	return !hasUnknownHolder.Load()
}

// estimateExecutionTime returns when the members with GO execute at the latest. With earliest execution, ExecuteAt of a member
// with NO-GO stays at the deadline, although the others execute once its levels have ended.
func (c *controller) estimateExecutionTime(holder client.Decision, stationTime time.Time) time.Time {
	if holder.ExecutionMode != client.ExecutionEarliest || holder.Outcome != client.OutcomeNoGo || holder.Group != client.GroupSplit {
		return holder.ExecuteAt
	}
	foundAt, _ := c.splitTimes.LoadOrStore(holder.ID, stationTime)
	return slices.MinFunc([]time.Time{holder.ExecuteAt, foundAt.(time.Time).Add(time.Duration(holder.MaxSkew) + windowClearance)}, time.Time.Compare)
}

func (c *controller) reviewHolder(ctx context.Context, holder client.Decision, stationTime time.Time, wasOperating bool) {
	c.restoration.reserveRenamedDevices(holder)
	if stream := c.stream.Load(); stream != nil {
		stream.WatchExecute(holder)
	}
	switch {
	case holder.IsSettled():
		c.tasks.Go(func() error { return c.interlocks.Update(holder) })
	case holder.Outcome == client.OutcomePending && holder.Vote == client.VoteYes || holder.Execution == client.ExecutionScheduled:
		c.startRecheck(ctx, holder, holder.CommitAt.Sub(stationTime))
	case holder.Outcome == client.OutcomeGo && holder.Result == "" && !wasOperating && hasWindowClosed(holder, stationTime) && !c.restoration.mayHaveBeenReleased(holder):
		c.startOperation(ctx, client.Event{Decision: holder}, func(*state) {})
	}
}

// startRecheck does nothing while a vote or another recheck of holder is running.
func (c *controller) startRecheck(ctx context.Context, holder client.Decision, timeToCommit time.Duration) {
	if _, isRunning := c.recheckedIDs.LoadOrStore(holder.ID, true); !isRunning {
		c.tasks.Go(func() error {
			defer c.recheckedIDs.Delete(holder.ID)
			c.cancelIfUnsafe(ctx, holder, timeToCommit)
			return nil
		})
	}
}

// hasWindowClosed does not rely on the wall clock alone, which may have stepped.
func hasWindowClosed(decision client.Decision, stationTime time.Time) bool {
	return decision.Execution == client.ExecutionMissed || decision.Execution == client.ExecutionUnknown ||
		decision.Confirmation != client.ConfirmationPending && stationTime.After(decision.ExecuteNotAfter)
}

// startRenewal lets the station go on after an absence of this controller. checkedAt is the station's clock
// at the start of the check. It does not wait for the station, which would delay the next check.
func (c *controller) startRenewal(ctx context.Context, decisionID string, maxSkew time.Duration, checkedAt client.ClockReading) {
	c.tasks.Go(func() error {
		// A later arrival would vouch for an old check.
		ctx, cancel := context.WithTimeout(ctx, maxApprovedCheckAge)
		defer cancel()
		// The absence may have begun during the check, and only the station's clock is sure to show it.
		if stationClock, err := c.station.ReadClock(ctx); err != nil || stationClock.Time.Sub(checkedAt.Time).Abs() > maxApprovedCheckAge {
			return nil //nolint:nilerr // The next check renews it.
		}
		if _, err := c.interlocks.ApproveWithSkew(ctx, decisionID, maxSkew, checkedAt); err != nil {
			c.logger.Warn("cannot repeat the vote", "decision", decisionID, "error", err)
		}
		return nil
	})
}

// cancelIfUnsafe also keeps the response times and the schedule current for a holder that can no longer be cancelled.
func (c *controller) cancelIfUnsafe(ctx context.Context, holder client.Decision, timeToCommit time.Duration) {
	commitAt := time.Now().Add(timeToCommit)
	// A check that starts just too early to count for commitAt could leave no time for one that does.
	if excess := timeToCommit - maxCheckAge; holder.Outcome == client.OutcomePending && excess > 0 && excess < superviseInterval && sleep(ctx, excess+readBackInterval) != nil {
		return
	}
	checkedAt := c.times.estimateReading()
	action, cause := c.switchgear.findAction(holder.ID, holder.Action)
	if cause == nil {
		cause = cmp.Or(action.CheckTerms(holder), c.checkInterlock(holder.ID, action))
	}
	isAfterCommit := timeToCommit <= 0 || holder.Outcome != client.OutcomePending
	if isAfterCommit {
		// The check that found a device silent has tried to cancel.
		c.waitForOtherWindows(ctx, listEquipment(action), maxReadBackDeferral)
	}
	priority := equipment.Priority{DueAt: time.Now().Add(min(timeToCommit.Abs()/checkDeferralDivisor, maxCheckDeferral)), IsAfterCommit: isAfterCommit}
	if holder.Outcome != client.OutcomePending {
		// No cancellation depends on this check, so it yields to those that do and to read-backs.
		priority.DueAt, priority.FailsIfPreempted = time.Now().Add(maxCheckDeferral), true
		priority = c.deferUntilSlack(priority)
	}
	checkCtx, recordCheck := ctx, func(stallTimes) {}
	if !isAfterCommit {
		var stopWatching func()
		checkCtx, recordCheck, stopWatching = c.watchForStalledCheck(ctx, action, commitAt)
		defer stopWatching()
		checkCtx = c.watchForLateSlowdown(c.watchForOverdueCheck(checkCtx, holder.ID, commitAt), holder, action, commitAt)
		priority.PromoteAt = c.getPromotionTime(holder.ID, commitAt)
	}
	var readAt time.Time
	if cause == nil {
		if readAt, cause = c.checkExecutable(checkCtx, action, priority); cause == nil {
			c.checkTimes.recordCheck(holder.ID, readAt)
		}
	}
	if isAfterCommit {
		c.schedule.commitOperation(c.switchgear.planOperation(holder, action))
		c.schedule.retainHolders(c.interlocks.ListHolders)
	} else if cause == nil && (time.Until(commitAt) < replanLead || !c.schedule.refreshOperation(c.switchgear.planOperation(holder, action))) {
		cause = c.checkCapacity(holder, action)
	}
	if cause == nil && holder.Outcome == client.OutcomePending {
		c.startRenewal(ctx, holder.ID, action.MaxSkew, checkedAt)
	}
	// The next round of superviseHolders could start an overdue check after overdueCheckLead.
	isCommitNear := c.times.isCommitNear(time.Until(commitAt)) ||
		c.checkTimes.isOverdue(holder.ID, commitAt, readAt) && c.times.isCommitNear(time.Until(commitAt)-superviseInterval)
	if cause == nil && isCommitNear {
		cause = c.shutdown.checkNotStopping()
	}
	for cause == nil && isCommitNear && time.Now().Before(commitAt) && sleep(checkCtx, readBackInterval) == nil {
		stallTimes := c.switchgear.readStallTimes(action)
		checkedAt = c.times.estimateReading()
		priority = equipment.Priority{DueAt: time.Now(), PromoteAt: c.getPromotionTime(holder.ID, commitAt)}
		if readAt, cause = c.checkEquipment(checkCtx, action, priority); cause == nil {
			recordCheck(stallTimes)
			c.checkTimes.recordCheck(holder.ID, readAt)
		}
		if cause = cmp.Or(cause, c.shutdown.checkNotStopping()); cause == nil && c.times.mayHaveReconnected() {
			c.startRenewal(ctx, holder.ID, action.MaxSkew, checkedAt)
		}
	}
	cause = cmp.Or(context.Cause(checkCtx), cause)
	// The levels may start after commit_at, so only the station knows when it is too late.
	if cause != nil && ctx.Err() == nil && holder.Outcome == client.OutcomePending && c.interlocks.IsHolder(holder.ID) {
		c.cancelOnce(ctx, holder.ID, cause)
	}
}

// cancelOnce repeats the request only while the station has not processed it.
func (c *controller) cancelOnce(ctx context.Context, decisionID string, cause error) {
	if _, isAnswered := c.cancelledIDs.Load(decisionID); isAnswered {
		return
	}
	repeatCtx, cancel := context.WithTimeout(ctx, superviseTimeout)
	defer cancel()
	_, err := repeatRequest(repeatCtx, func() (client.Decision, error) {
		return c.station.Cancel(ctx, decisionID, client.TruncateNote(cause.Error()))
	})
	if code := client.GetErrorCode(err); code == client.CodeTooLate || code == client.CodeTimeout {
		c.cancelledIDs.Store(decisionID, true)
	}
	c.logger.Warn("cancelling", "decision", decisionID, "cause", cause, "error", err)
}

// Package control connects a station to its equipment: it votes, operates, reads back and reports.
package control

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// controller handles events in one loop, which waits for no disk or device, since it also answers the station's
// heartbeats. Everything else is a task.
type controller struct {
	station     *client.Client
	switchgear  *switchgear
	interlocks  *client.Interlocks
	file        *stateFile
	recordToken *recordToken
	releasePath string
	logger      *slog.Logger
	restoration *restoration
	// needsAdoption means that adoptUnrecordedOperations has yet to return.
	needsAdoption atomic.Bool
	// An error of a task stops the controller.
	tasks *errgroup.Group
	// unansweredCount is the number of proposals that have no vote yet.
	unansweredCount atomic.Int64
	shutdown        shutdownGate
	// recheckedIDs holds the decisions for which castVote or cancelIfUnsafe is running.
	recheckedIDs sync.Map
	// cancelledIDs holds the pending holders whose cancellation the station has answered. Each further one would count against the action's retries.
	cancelledIDs sync.Map
	// splitTimes has the station's time at which a review first found each holder to be a split.
	splitTimes sync.Map
	// recoveringIDs holds the holders that the station could not describe when this process started.
	recoveringIDs sync.Map
	// recoveredIDs holds the decisions for which endRecoveredPulses has started.
	recoveredIDs sync.Map
	// stream is nil until the station has answered.
	stream     atomic.Pointer[client.Stream]
	schedule   operationSchedule
	backlog    commandBacklog
	checkTimes checkTimes
	// lastPlanMutex keeps the plans for one commit_at from queueing ahead of the schedule's other users.
	lastPlanMutex sync.Mutex
	times         stationTimes
	sent          lastReport
}

// Run controls the equipment until ctx ends or an error makes it unsafe to continue. It requires the DirectoryLock.
func Run(ctx context.Context, station *client.Client, settings *config.Config, logger *slog.Logger) (err error) {
	c := &controller{station: station, switchgear: newSwitchgear(settings), releasePath: filepath.Join(settings.Directory, "release"), logger: logger}
	c.file, err = loadState(settings.Directory, c.switchgear.listNames())
	if err != nil {
		return err
	}
	if c.recordToken, err = openRecordToken(settings.Directory); err != nil {
		return err
	}
	defer c.recordToken.close()
	c.restoration = &restoration{station: station, switchgear: c.switchgear, file: c.file, schedule: &c.schedule, logger: logger}
	// The station may be down for long, and a pulse must not wait for it.
	var pulseEnds sync.WaitGroup
	defer pulseEnds.Wait()
	pulseCtx, stopPulseEnds := context.WithCancel(ctx)
	defer stopPulseEnds()
	for _, names := range c.switchgear.groupNamesByAddress() {
		pulseEnds.Go(func() { c.endStalePulses(pulseCtx, names) })
	}
	if c.file.isNew {
		c.recordToken.remove()
		if err := c.restoration.rebuildState(ctx); err != nil {
			return err
		}
	}
	saved := c.file.state
	c.switchgear.importCommandHistory(&saved)
	c.switchgear.importFaults(saved.DeviceFaults)
	c.restoration.loadSavedHolders(saved)
	c.needsAdoption.Store(true)
	// Interlocks saves one change at a time. The write is left to checkExecutable, which precedes every YES and shares it.
	c.interlocks = station.NewInterlocks(saved.Interlocks, func(holders map[string]string) error {
		c.file.update(func(s *state) { s.Interlocks = holders })
		return nil
	})
	c.interlocks.DeclareRechecks()
	c.restoration.interlocks = c.interlocks
	ctx, cancelTasks := c.shutdown.delayShutdown(ctx, c.hasExecutionNear)
	defer cancelTasks()
	c.tasks, ctx = errgroup.WithContext(ctx)
	for _, interrupted := range maps.Clone(saved.Operations) {
		c.tasks.Go(func() error { return c.finishOperation(ctx, interrupted, client.Event{}) })
	}
	if coverageEnd := saved.getCoverageEnd(); !coverageEnd.IsZero() {
		c.restoration.needsFirstListing.Store(true)
		c.tasks.Go(func() error { return c.restoration.completeRestoredState(ctx, coverageEnd) })
	}
	c.tasks.Go(func() error { return c.superviseHolders(ctx) })
	c.tasks.Go(func() error { return c.handleEvents(ctx, saved.Stream) })
	c.tasks.Go(func() error {
		c.publishCatalogue(ctx)
		return nil
	})
	c.watchDevices(ctx)
	logger.Info("started", "equipment", c.switchgear.listNames(), "interlocks", saved.Interlocks)
	err = c.tasks.Wait()
	c.restoration.storeReadTimes()
	c.storeCommandHistory()
	c.storeFaults()
	c.saveState(context.WithoutCancel(ctx))
	return err
}

// saveState waits for up to superviseInterval, and only logs a failure. The controller must stay up to cancel, to end its pulses and to report.
func (c *controller) saveState(ctx context.Context) (isSaved bool) {
	ctx, cancel := context.WithTimeout(ctx, superviseInterval)
	defer cancel()
	err := c.file.save(ctx)
	if err != nil && !errors.Is(err, context.Canceled) {
		c.logger.Error("ALARM", "type", "state not saved", "path", c.file.path, "error", err)
	}
	return err == nil
}

// waitForStation refuses a station with no /v1/clock, beside which no decision would be checked again.
func waitForStation(ctx context.Context, station *client.Client, logger *slog.Logger) error {
	for {
		callCtx, cancel := context.WithTimeout(ctx, client.HeartbeatTimeout)
		_, err := station.ReadClock(callCtx)
		cancel()
		switch code := client.GetErrorCode(err); {
		case code == client.CodeNotFound:
			return fmt.Errorf("the station is older than this controller; upgrade it first: %w", err)
		case err == nil || code == client.CodeUnauthorized || errors.As(err, new(*tls.CertificateVerificationError)):
			return err
		}
		logger.Warn("waiting for the station", "error", err)
		if err := sleep(ctx, readBackInterval); err != nil {
			return err
		}
	}
}

func (c *controller) handleEvents(ctx context.Context, saved client.StreamState) error {
	stopEndingPulses := c.endUnrecordedPulses(ctx)
	err := waitForStation(ctx, c.station, c.logger)
	if stopEndingPulses(); err != nil {
		return err
	}
	saved, err = c.adoptUnrecordedOperations(ctx, saved)
	if err != nil {
		return err
	}
	c.needsAdoption.Store(false)
	stream := c.station.NewStream(ctx, client.StreamOptions{
		Role: client.RoleController, State: saved,
		OnDisconnect: func(err error) {
			c.times.disconnectedAt.Store(new(time.Now()))
			c.logger.Warn("reconnecting", "error", err)
		},
	})
	defer stream.Close()
	c.stream.Store(stream)
	for {
		event, err := stream.Next()
		if err != nil {
			return err
		}
		stream.WatchExecute(event.Decision)
		if err := c.handleEvent(ctx, event, stream.GetState()); err != nil {
			return err
		}
	}
}

// handleEvent must be idempotent, because events after the saved cursor are repeated after a restart.
func (c *controller) handleEvent(ctx context.Context, event client.Event, stream client.StreamState) error {
	decision := event.Decision
	logger := c.logger.With("decision", decision.ID, "action", decision.Action)
	recordEvent := func(s *state) {
		s.Stream.HandledExecutes = stream.HandledExecutes
		if c.unansweredCount.Load() == 0 && ctx.Err() == nil {
			s.Stream.Cursor = stream.Cursor
		}
	}
	switch event.Type {
	case client.EventExecute, client.EventExecuteExpired:
		c.startOperation(ctx, event, recordEvent)
		return nil
	case client.EventProposed:
		c.unansweredCount.Add(1)
		c.tasks.Go(func() error {
			defer c.unansweredCount.Add(-1)
			c.castVote(ctx, decision, logger)
			return nil
		})
	case client.EventFailed, client.EventUnconfirmed, client.EventMissed, client.EventTimeUnverified, client.EventSplit, client.EventUnsaved:
		logger.Error("ALARM", "type", event.Type, "missed_by", decision.MissedBy, "failed_by", decision.FailedBy, "unreported", decision.Unreported)
	default:
		logger.Info(string(event.Type), "outcome", decision.Outcome, "reason", decision.Reason, "note", decision.Note, "group", decision.Group)
	}
	if action, err := c.switchgear.findAction(decision.ID, decision.Action); err == nil && decision.Execution == client.ExecutionScheduled {
		c.schedule.commitOperation(c.switchgear.planOperation(decision, action))
	}
	if decision.Outcome == client.OutcomeNoGo {
		c.schedule.markFinished(decision.ID)
	}
	c.restoration.adoptRecoveredDecision(event, logger)
	c.endRecoveredPulses(ctx, decision, logger)
	if err := c.interlocks.Update(decision); err != nil {
		return err
	}
	c.schedule.retainHolders(c.interlocks.ListHolders)
	c.file.update(recordEvent)
	return nil
}

func (c *controller) castVote(ctx context.Context, proposal client.Decision, logger *slog.Logger) {
	if proposal.Vote == client.VoteNo {
		return
	}
	// A recheck must not approve a YES from the opening request that this vote is about to cancel.
	owner := new(int)
	c.recheckedIDs.Store(proposal.ID, owner)
	defer c.recheckedIDs.CompareAndDelete(proposal.ID, owner)
	action, actionErr := c.switchgear.findPermittedAction(proposal)
	c.restoration.waitForFirstReview(ctx)
	c.restoration.recordProposal(proposal.CreatedAt)
	c.restoration.releaseSupersededHolders(ctx, action)
	check := func(ctx context.Context) error {
		if actionErr != nil {
			return actionErr
		}
		if c.restoration.needsFirstReview.Load() {
			return errors.New("the controller has just started, and has yet to read the decisions that hold its equipment")
		}
		c.waitForOtherWindows(ctx, listEquipment(action), maxEarlyDeferral)
		readAt, err := c.checkBeforeVote(ctx, proposal, action)
		if err != nil {
			return err
		}
		c.checkTimes.recordCheck(proposal.ID, readAt)
		checkCapacity := c.checkCapacity
		if c.times.isCommitNear(proposal.CommitAt.Sub(c.times.estimateNow())) {
			checkCapacity = c.checkLatestCapacity
		}
		if err = cmp.Or(c.shutdown.checkNotStopping(), checkCapacity(proposal, action)); err == nil {
			err = c.schedule.checkLastChecks(proposal.ID, c.times.estimateNow())
		}
		// The response to the YES may be delayed, and the rechecks must not wait for it.
		if err == nil && c.checkInterlock(proposal.ID, action) == nil {
			c.recheckedIDs.CompareAndDelete(proposal.ID, owner)
			// commit_at may precede the next round of superviseHolders.
			timeToCommit := proposal.CommitAt.Sub(c.times.estimateNow())
			if !proposal.Test && proposal.Outcome == client.OutcomePending && timeToCommit > 0 && c.times.isCommitNear(timeToCommit) {
				c.startRecheck(ctx, proposal, timeToCommit)
			}
		}
		return err
	}
	// The stream returns a proposal only once, so a vote that has not reached the station is repeated here.
	for {
		// actionErr covers the skew.
		refusal, err := c.interlocks.VoteWithSkew(ctx, proposal, time.Duration(proposal.MaxSkew), listEquipment(action), check)
		if err == nil {
			logger.Info("voted, unless the decision had closed", "yes", refusal == "", "refusal", refusal)
			return
		}
		logger.Warn("vote failed", "refusal", refusal, "error", err)
		if code := client.GetErrorCode(err); code != "" && code != client.CodeUnavailable || !c.times.estimateNow().Before(proposal.VoteBy) || sleep(ctx, reconnectionInterval) != nil {
			return
		}
		c.recheckedIDs.LoadOrStore(proposal.ID, owner)
	}
}

// Package control connects a station to its equipment: it votes, operates, reads back and reports.
package control

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// controller handles events in one loop, which waits only for its own disk, since it also answers the station's
// heartbeats. Everything that involves the equipment is a task.
type controller struct {
	station     *client.Client
	switchgear  *switchgear
	interlocks  *client.Interlocks
	file        *stateFile
	releasePath string
	logger      *slog.Logger
	// An error of a task stops the controller.
	tasks *errgroup.Group
	// unansweredCount is the number of proposals that have no vote yet.
	unansweredCount atomic.Int64
}

// Run controls the equipment until ctx ends or an error makes it unsafe to continue. While another process uses the
// same directory, it waits as a standby.
func Run(ctx context.Context, station *client.Client, settings *config.Config, logger *slog.Logger) error {
	lock, err := lockDirectory(ctx, settings.Directory, logger)
	if err != nil {
		return err
	}
	defer lock.Close()
	c := &controller{station: station, switchgear: newSwitchgear(settings), releasePath: filepath.Join(settings.Directory, "release"), logger: logger}
	c.file, err = loadState(settings.Directory, c.switchgear.listNames())
	if err != nil {
		return err
	}
	saved := c.file.state
	c.interlocks = station.NewInterlocks(saved.Interlocks, func(holders map[string]string) error {
		return c.file.update(func(s *state) { s.Interlocks = holders })
	})
	c.tasks, ctx = errgroup.WithContext(ctx)
	for _, interrupted := range maps.Clone(saved.Operations) {
		c.tasks.Go(func() error { return c.finishOperation(ctx, interrupted, noWindow) })
	}
	c.tasks.Go(func() error { return c.superviseHolders(ctx) })
	c.tasks.Go(func() error { return c.handleEvents(ctx, saved.Stream) })
	logger.Info("started", "equipment", c.switchgear.listNames(), "interlocks", saved.Interlocks)
	return c.tasks.Wait()
}

func (c *controller) handleEvents(ctx context.Context, saved client.StreamState) error {
	stream := c.station.NewStream(ctx, client.StreamOptions{
		Role: client.RoleController, State: saved,
		OnDisconnect: func(err error) { c.logger.Warn("reconnecting", "error", err) },
	})
	defer stream.Close()
	for {
		event, err := stream.Next()
		if err != nil {
			return err
		}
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
		return c.startOperation(ctx, decision, event.ExpiresAt, recordEvent)
	case client.EventProposed:
		c.unansweredCount.Add(1)
		c.tasks.Go(func() error {
			defer c.unansweredCount.Add(-1)
			c.castVote(ctx, decision, logger)
			return nil
		})
	case client.EventFailed, client.EventUnconfirmed, client.EventMissed, client.EventSplit, client.EventUnsaved:
		logger.Error("ALARM", "type", event.Type, "missed_by", decision.MissedBy, "failed_by", decision.FailedBy, "unreported", decision.Unreported)
	default:
		logger.Info(string(event.Type), "outcome", decision.Outcome, "reason", decision.Reason, "note", decision.Note, "group", decision.Group)
	}
	if err := c.interlocks.Update(decision); err != nil {
		return err
	}
	return c.file.update(recordEvent)
}

func (c *controller) castVote(ctx context.Context, proposal client.Decision, logger *slog.Logger) {
	if proposal.Vote == client.VoteNo {
		return
	}
	action, actionErr := c.switchgear.findAction(proposal.ID, proposal.Action)
	refusal, err := c.interlocks.Vote(ctx, proposal, listEquipment(action), func(ctx context.Context) error {
		// A test with any other text tests the links alone.
		if actionErr != nil && !proposal.Test {
			return actionErr
		}
		_, err := c.switchgear.checkAction(ctx, action)
		return err
	})
	if err != nil {
		logger.Warn("vote failed", "refusal", refusal, "error", err)
	} else {
		logger.Info("voted", "yes", refusal == "", "refusal", refusal)
	}
}

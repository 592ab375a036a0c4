// Package api serves the HTTP API of a station or a centre.
//
// The daemon creates a Hub before it starts the engine, passes every engine.Output.Events to
// Hub.Publish, and serves NewServer(Config{...}) on its listener. To stop, it calls Hub.Close, which
// ends event streams and waits, and then Server.Shutdown.
package api

import (
	"context"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// Backend is the station behind the API. Its methods are called concurrently and return when ctx ends.
// A *decision.Error means that the request had no effect, unless its code is decision.CodeTimeout or it is from Cancel.
// Any other error, including ctx.Err(), tells the client that a write may still take effect.
type Backend interface {
	// Open, Vote, Cancel and ReportResult return the decision once the change is on disk. isRepeat means
	// that an earlier request with the same idempotency key opened it.
	Open(ctx context.Context, request decision.Request) (view decision.View, isRepeat bool, err error)
	Vote(ctx context.Context, id decision.ID, ballot decision.Ballot) (decision.View, error)
	Cancel(ctx context.Context, id decision.ID, note, caller string) (decision.View, decision.CancelResult, error)
	ReportResult(ctx context.Context, id decision.ID, result decision.Result) (decision.View, error)
	Get(ctx context.Context, id decision.ID) (decision.View, error)
	// ReadAction says whether any attempt of the decision's action, possibly id itself, has switched equipment or still may.
	ReadAction(ctx context.Context, id decision.ID) (decision.ActionStatus, error)
	// List returns Engine.Describe of the first limit stored records with IDs at or above from, in
	// order. If isDescending, it takes the IDs below from, or all if from is zero, highest first. It
	// returns fewer only at the end of the store. limit is at most 256. With an error it may return the views that precede it.
	List(ctx context.Context, from decision.ID, limit int, isDescending bool) ([]decision.View, error)
	// Inspect calls Engine.Inspect once; the API polls.
	Inspect(ctx context.Context, id decision.ID) (decision.Inspection, error)
	Plan(ctx context.Context, request decision.Request) (decision.PlanTable, error)
	GetStatus(ctx context.Context) (engine.Status, error)
	// Drain starts draining and returns at once.
	Drain(ctx context.Context) error
	// GetFleet returns the current fleet without blocking.
	GetFleet() *fleet.Fleet
}

// Executor is the part of a Backend that a station has and a control centre lacks.
type Executor interface {
	// ApproveVote calls Engine.ApproveVote.
	ApproveVote(ctx context.Context, id decision.ID, maxSkew time.Duration) error
	// DeliverExecute calls write if the execution window is open, with the end of the window on the
	// monotonic clock, and returns its error. The decision counts as executed only if write succeeds.
	DeliverExecute(ctx context.Context, id decision.ID, write func(expiresAt time.Time) error) error
}

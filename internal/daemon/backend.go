package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/api"
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/store"
)

var _ api.Backend = (*driver)(nil)

// queryEngine is callEngine for a request, which is dropped if ctx ended while it waited for the mutex.
func queryEngine[T any](ctx context.Context, d *driver, query func(now clock.Now) (T, error)) (result T, err error) {
	err = d.callEngine(func(now clock.Now) (err error) {
		if err = ctx.Err(); err == nil {
			result, err = query(now)
		}
		return err
	})
	return result, err
}

// writeAndWait runs write, and returns its decision once that is on disk.
func (d *driver) writeAndWait(ctx context.Context, write func(now clock.Now) (decision.ID, error)) (decision.View, error) {
	var saved chan struct{}
	id, err := queryEngine(ctx, d, func(now clock.Now) (decision.ID, error) {
		id, err := write(now)
		if err == nil && !d.engine.IsSaved(id) {
			if saved = d.saveWaiters[id]; saved == nil {
				saved = make(chan struct{})
				d.saveWaiters[id] = saved
			}
		}
		return id, err
	})
	if err != nil {
		return decision.View{}, err
	}
	if saved != nil {
		select {
		case <-saved:
		case <-ctx.Done():
		}
	}
	view, err := d.Get(ctx, id)
	if err != nil {
		// A *decision.Error would tell the client that the write had no effect.
		return decision.View{}, errors.Join(ctx.Err(), fmt.Errorf(
			"decision %s is not confirmed as saved (%s); repeat the request, with the same idempotency key if it opens a decision", id, err.Error()))
	}
	return view, nil
}

func (d *driver) Open(ctx context.Context, request decision.Request) (decision.View, error) {
	return d.writeAndWait(ctx, func(now clock.Now) (decision.ID, error) { return d.engine.Open(now, request) })
}

func (d *driver) Vote(ctx context.Context, id decision.ID, vote protocol.Vote) (decision.View, error) {
	return d.writeAndWait(ctx, func(now clock.Now) (decision.ID, error) { return id, d.engine.Vote(now, id, vote) })
}

func (d *driver) Get(ctx context.Context, id decision.ID) (decision.View, error) {
	return queryEngine(ctx, d, func(now clock.Now) (decision.View, error) { return d.engine.Get(now, id) })
}

// List reads the disk without holding the engine's mutex.
func (d *driver) List(ctx context.Context, from decision.ID, limit int, isDescending bool) ([]decision.View, error) {
	records := make([]decision.Record, 0, limit)
	span := store.Span{From: from}
	if isDescending {
		span = store.Span{Before: from, Descending: true}
	}
	err := d.store.ScanSpan(span, func(record decision.Record) bool {
		records = append(records, record)
		return len(records) < limit
	})
	if err != nil {
		return nil, &decision.Error{Code: decision.CodeUnavailable, Message: "the disk is faulty: " + err.Error(), RetryAfter: time.Second}
	}
	return queryEngine(ctx, d, func(now clock.Now) (views []decision.View, err error) {
		views = make([]decision.View, len(records))
		for index := range records {
			if record := &records[index]; record.Finished {
				views[index], err = d.engine.Describe(now, record)
			} else {
				// The decision may have finished since the scan, which leaves this copy without its outcome.
				views[index], err = d.engine.Get(now, record.Spec.ID)
			}
			if err != nil {
				return nil, err
			}
		}
		return views, nil
	})
}

func (d *driver) Inspect(ctx context.Context, id decision.ID) (decision.Inspection, error) {
	return queryEngine(ctx, d, func(now clock.Now) (decision.Inspection, error) { return d.engine.Inspect(now, id) })
}

func (d *driver) Plan(ctx context.Context, request decision.Request) (decision.PlanTable, error) {
	return queryEngine(ctx, d, func(now clock.Now) (decision.PlanTable, error) { return d.engine.Plan(now, request) })
}

func (d *driver) ConfirmExecute(ctx context.Context, id decision.ID) (bool, error) {
	return queryEngine(ctx, d, func(now clock.Now) (bool, error) { return d.engine.ConfirmExecute(now, id), nil })
}

// GetStatus adds the state of the disk to the engine's readiness.
func (d *driver) GetStatus(ctx context.Context) (engine.Status, error) {
	status, err := queryEngine(ctx, d, func(now clock.Now) (engine.Status, error) { return d.engine.GetStatus(now), nil })
	if failure := d.store.GetFailure(); failure != nil {
		status.Ready, status.NotReadyReason = false, "the disk is faulty: "+failure.Error()
	}
	return status, err
}

func (d *driver) Drain(context.Context) error {
	return d.callEngine(func(now clock.Now) error {
		if !d.isDraining {
			d.logger.Info("draining: refusing new decisions, and exiting after the live ones")
			d.isDraining = true
			d.engine.Drain(now)
		}
		return nil
	})
}

func (d *driver) GetFleet() *fleet.Fleet { return d.fleet.Load() }

func (d *driver) setMembership(next membership) error {
	return d.callEngine(func(now clock.Now) error {
		err := d.engine.SetFleet(now, next.fleet, next.key)
		if err == nil {
			d.fleet.Store(next.fleet)
		}
		return err
	})
}

package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

// maxScans is the number of listings that read the disk at once.
const maxScans = 8

var (
	_ api.Backend  = (*driver)(nil)
	_ api.Executor = (*driver)(nil)
)

// queryEngine is callEngine for a request, which is dropped if ctx ends while it waits for the mutex or for a read.
func queryEngine[T any](ctx context.Context, d *driver, query func(now clock.Now) (T, error)) (T, error) {
	return runQuery(ctx, d, query, d.callEngine)
}

func runQuery[T any](ctx context.Context, d *driver, query func(now clock.Now) (T, error), callEngine func(func(clock.Now) error) error) (result T, err error) {
	_, err = d.runCallVia(ctx, callEngine, func(now clock.Now, e *engine.Engine) *engine.Call {
		return e.RunQuery(now, func(now clock.Now) (err error) {
			result, err = query(now)
			return err
		})
	})
	if errors.Is(err, errStoppedDuringCall) {
		err = api.ErrStopping
	}
	return result, err
}

func (d *driver) Get(ctx context.Context, id decision.ID) (decision.View, error) {
	return queryEngine(ctx, d, func(now clock.Now) (decision.View, error) { return d.engine.Get(now, id) })
}

// scanRecords returns when ctx ends, even if the disk does not. maxScans bounds the reads left behind.
func (d *driver) scanRecords(ctx context.Context, span store.Span, limit int) ([]decision.Record, error) {
	errStalled := errors.New("a read is stalled")
	if d.scans.Acquire(ctx, 1) != nil {
		return nil, errStalled
	}
	records, result := make([]decision.Record, 0, limit), make(chan error, 1)
	go func() {
		defer d.scans.Release(1)
		result <- d.store.ScanSpan(span, func(record decision.Record) bool {
			records = append(records, record)
			return len(records) < limit
		})
	}()
	select {
	case err := <-result:
		return records, err
	case <-ctx.Done():
		return nil, errStalled
	}
}

// List reads the disk without holding the engine's mutex.
func (d *driver) List(ctx context.Context, from decision.ID, limit int, isDescending bool) ([]decision.View, error) {
	span := store.Span{From: from}
	if isDescending {
		span = store.Span{Before: from, Descending: true}
	}
	records, scanErr := d.scanRecords(ctx, span, limit)
	if scanErr != nil {
		scanErr = &decision.Error{Code: decision.CodeUnavailable, Message: describeDiskError(scanErr).Error(), RetryAfter: time.Second}
		if len(records) == 0 {
			return nil, scanErr
		}
	}
	described, index := make([]decision.View, len(records)), 0
	views, err := queryEngineInTurn(ctx, d, &d.listGate, func(now clock.Now) (_ []decision.View, err error) {
		for ; index < len(records); index++ {
			if record := &records[index]; record.Finished {
				described[index], err = d.engine.Describe(now, record)
			} else {
				// The decision may have finished since the scan, which leaves this copy without its outcome.
				described[index], err = d.engine.Get(now, record.Spec.ID)
			}
			if err != nil {
				return nil, err
			}
		}
		return described, nil
	})
	return views, cmp.Or(scanErr, err)
}

func (d *driver) Inspect(ctx context.Context, id decision.ID) (decision.Inspection, error) {
	return queryEngine(ctx, d, func(now clock.Now) (decision.Inspection, error) { return d.engine.Inspect(now, id) })
}

func (d *driver) Plan(ctx context.Context, request decision.Request) (decision.PlanTable, error) {
	return d.runPlanQuery(ctx, func(now clock.Now) (decision.PlanTable, error) { return d.engine.Plan(now, request) })
}

func (d *driver) DeliverExecute(ctx context.Context, id decision.ID, write func(expiresAt time.Time) error) error {
	var windowEnd time.Duration
	isOpen, err := runQuery(ctx, d, func(now clock.Now) (bool, error) {
		windowEnd = now.Mono + d.engine.BeginExecuteDelivery(now, id)
		return windowEnd > now.Mono, nil
	}, d.callEngineAheadOfQueue)
	if !isOpen {
		return err
	}
	// In this order, a pause between the two readings shortens the window.
	readAt := time.Now()
	err = write(readAt.Add(windowEnd - d.readClock().Mono))
	return errors.Join(err, d.callEngineAheadOfQueue(func(now clock.Now) error {
		d.engine.FinishExecuteDelivery(now, id, err == nil)
		return nil
	}))
}

func (d *driver) ApproveVote(_ context.Context, id decision.ID, maxSkew time.Duration) error {
	return d.callEngine(func(now clock.Now) error {
		d.engine.ApproveVote(now, id, maxSkew)
		return nil
	})
}

// getDiskFault returns why the store cannot write, or nil.
func (d *driver) getDiskFault() error {
	if failure := d.store.GetFailure(); failure != nil {
		return describeDiskError(failure)
	}
	if d.centre != nil {
		return d.centre.GetDiskFault()
	}
	return nil
}

func describeDiskError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("the disk is full: %w", err)
	}
	return fmt.Errorf("the disk is faulty: %w", err)
}

// GetStatus adds the state of the disk to the engine's readiness.
func (d *driver) GetStatus(ctx context.Context) (engine.Status, error) {
	status, err := queryEngine(ctx, d, func(now clock.Now) (engine.Status, error) { return d.engine.GetStatus(now), nil })
	if fault := d.getDiskFault(); fault != nil {
		status.Ready, status.NotReadyReason = false, fault.Error()
	}
	return status, err
}

// getNodeStatus adds the state of the API certificate to the readiness of the station or centre.
func (d *driver) getNodeStatus(ctx context.Context) (engine.Status, error) {
	status, err := d.getBackend().GetStatus(ctx)
	if fault := d.certificate.getFault(); fault != nil {
		status.Ready, status.NotReadyReason = false, fault.Error()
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
	err := d.callEngine(func(now clock.Now) error {
		err := d.engine.SetFleet(now, next.fleet, next.key)
		if err == nil {
			d.fleet.Store(next.fleet)
		}
		return err
	})
	if err == nil {
		d.store.SetFleet(next.fleet)
	}
	return err
}

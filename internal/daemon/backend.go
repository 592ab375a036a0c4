package daemon

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/pelham-grid/gonogo/client"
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

// pendingAnswer is shared by the requests that wait for one decision's engine.Answer.
type pendingAnswer struct {
	// done closes once the answer has come, or the driver stops.
	done chan struct{}
	// refusal is set if the engine has refused the opening request after all.
	refusal error
}

// expectAnswer returns what to wait on after a write to a decision, or nil if that is already on
// disk. The caller holds the mutex.
func (d *driver) expectAnswer(id decision.ID) *pendingAnswer {
	if d.engine.IsSaved(id) {
		return nil
	}
	if d.answers[id] == nil {
		d.answers[id] = &pendingAnswer{done: make(chan struct{})}
	}
	return d.answers[id]
}

// waitForAnswer returns the decision once its write is on disk.
func (d *driver) waitForAnswer(ctx context.Context, id decision.ID, answer *pendingAnswer) (decision.View, error) {
	if answer != nil {
		select {
		case <-answer.done:
			if answer.refusal != nil {
				return decision.View{}, answer.refusal
			}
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

func (d *driver) Open(ctx context.Context, request decision.Request) (view decision.View, isRepeat bool, err error) {
	var answer *pendingAnswer
	id, err := queryEngine(ctx, d, func(now clock.Now) (decision.ID, error) {
		id, err := d.engine.Open(now, request)
		if err == nil {
			// A new decision is neither on disk nor awaited.
			isRepeat = d.engine.IsSaved(id) || d.answers[id] != nil
			answer = d.expectAnswer(id)
		}
		return id, err
	})
	if err == nil {
		view, err = d.waitForAnswer(ctx, id, answer)
	}
	return view, isRepeat, err
}

// updateDecision runs write, and returns the decision once that is on disk.
func (d *driver) updateDecision(ctx context.Context, id decision.ID, write func(now clock.Now) error) (decision.View, error) {
	answer, err := queryEngine(ctx, d, func(now clock.Now) (*pendingAnswer, error) {
		if err := write(now); err != nil {
			return nil, err
		}
		return d.expectAnswer(id), nil
	})
	if err != nil {
		return decision.View{}, err
	}
	view, err := d.waitForAnswer(ctx, id, answer)
	if _, isRefusal := errors.AsType[*decision.Error](err); isRefusal {
		// Its own code, such as busy, would invite a repetition of this request.
		err = decision.NewError(decision.CodeTooLate, "", "the decision was refused while it was being opened: %v", err)
	}
	return view, err
}

func (d *driver) Vote(ctx context.Context, id decision.ID, vote protocol.Vote, note string) (decision.View, error) {
	return d.updateDecision(ctx, id, func(now clock.Now) error { return d.engine.CastVote(now, id, vote, note) })
}

func (d *driver) Cancel(ctx context.Context, id decision.ID, note, caller string) (decision.View, error) {
	return d.updateDecision(ctx, id, func(now clock.Now) error { return d.engine.Cancel(now, id, note, caller) })
}

func (d *driver) ReportResult(ctx context.Context, id decision.ID, result decision.Result) (decision.View, error) {
	return d.updateDecision(ctx, id, func(now clock.Now) error { return d.engine.ReportResult(now, id, result) })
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
		return nil, &decision.Error{Code: decision.CodeUnavailable, Message: describeDiskError(err).Error(), RetryAfter: time.Second}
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

func (d *driver) ConfirmExecute(ctx context.Context, id decision.ID) (validFor time.Duration, err error) {
	return queryEngine(ctx, d, func(now clock.Now) (time.Duration, error) {
		if !d.engine.ConfirmExecute(now, id) {
			return 0, nil
		}
		return max(d.engine.GetExecuteWindowLeft(now, id), 1), nil
	})
}

// updateControllerState counts under the engine's mutex, so that overlapping calls end in the current state.
func (d *driver) updateControllerState() {
	_ = d.callEngine(func(now clock.Now) error { // It fails only after stop.
		d.engine.SetControllerConnected(now, d.hub.CountListeners(client.RoleController) > 0)
		return nil
	})
}

// getDiskFault returns why the store cannot write, or nil.
func (d *driver) getDiskFault() error {
	if failure := d.store.GetFailure(); failure != nil {
		return describeDiskError(failure)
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
		d.store.SetFleet(next.fleet) // It may sync, so it runs outside the mutex.
	}
	return err
}

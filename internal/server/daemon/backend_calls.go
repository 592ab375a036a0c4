package daemon

import (
	"context"
	"errors"
	"fmt"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// RunCall starts a call of the engine, and returns it once it has ended, with its error. If ctx ends or the daemon stops first, the
// call is abandoned, and the result is an empty one with an error that is no *decision.Error.
func (d *driver) RunCall(ctx context.Context, start func(now clock.Now, e *engine.Engine) *engine.Call) (*engine.Call, error) {
	return d.runCallVia(ctx, d.callEngine, start)
}

func (d *driver) runCallVia(ctx context.Context, callEngine func(func(clock.Now) error) error, start func(now clock.Now, e *engine.Engine) *engine.Call) (*engine.Call, error) {
	var call *engine.Call
	done := make(chan struct{})
	if err := callEngine(func(now clock.Now) error {
		if ctx.Err() == nil {
			call = start(now, d.engine)
			d.calls[call] = done
		}
		return ctx.Err()
	}); err != nil {
		return &engine.Call{}, err
	}
	select {
	case <-done:
	case <-ctx.Done():
		// A call that has ended meanwhile keeps its result.
		if err := d.callEngine(func(now clock.Now) error {
			if call.IsDone {
				return nil
			}
			d.engine.AbandonCall(now, call)
			delete(d.calls, call)
			return ctx.Err()
		}); err != nil {
			return &engine.Call{}, ctx.Err()
		}
	}
	if !call.IsDone {
		return &engine.Call{}, errStoppedDuringCall
	}
	return call, call.Err
}

var errStoppedDuringCall = errors.New("the node has stopped, and the request may have taken effect; repeat it, with the same idempotency key if it opens a decision")

// deliverCalls wakes the waiting requests. The caller holds the mutex.
func (d *driver) deliverCalls(calls []*engine.Call) {
	for _, call := range calls {
		if done := d.calls[call]; done != nil {
			close(done)
			delete(d.calls, call)
		}
	}
}

func (d *driver) Open(ctx context.Context, request decision.Request) (view decision.View, isRepeat bool, err error) {
	call, err := d.RunCall(ctx, func(now clock.Now, e *engine.Engine) *engine.Call { return e.Open(now, request) })
	return call.View, call.IsRepeat, err
}

func (d *driver) Cancel(ctx context.Context, id decision.ID, note, caller string) (decision.View, decision.CancelResult, error) {
	call, err := d.RunCall(ctx, func(now clock.Now, e *engine.Engine) *engine.Call {
		return e.Cancel(now, engine.Subject{ID: id}, note, caller)
	})
	return call.View, call.Cancellation, err
}

func (d *driver) ReadAction(ctx context.Context, id decision.ID) (decision.ActionStatus, error) {
	call, err := d.RunCall(ctx, func(now clock.Now, e *engine.Engine) *engine.Call { return e.ReadAction(now, engine.Subject{ID: id}) })
	return call.Action, err
}

func (d *driver) Vote(ctx context.Context, id decision.ID, ballot decision.Ballot) (decision.View, error) {
	return d.updateDecision(ctx, id, func(now clock.Now, e *engine.Engine) *engine.Call { return e.CastVote(now, id, ballot) })
}

func (d *driver) ReportResult(ctx context.Context, id decision.ID, result decision.Result) (decision.View, error) {
	return d.updateDecision(ctx, id, func(now clock.Now, e *engine.Engine) *engine.Call { return e.ReportResult(now, id, result) })
}

func (d *driver) updateDecision(ctx context.Context, id decision.ID, start func(now clock.Now, e *engine.Engine) *engine.Call) (decision.View, error) {
	call, err := d.RunCall(ctx, start)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("decision %s is not confirmed as saved (%w); repeat the request", id, err)
	}
	return call.View, err
}

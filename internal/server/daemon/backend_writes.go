package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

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

// deliverAnswers wakes the waiting requests. The caller holds the mutex.
func (d *driver) deliverAnswers(answers []engine.Answer) {
	for _, answer := range answers {
		if pending := d.answers[answer.ID]; pending != nil {
			pending.refusal = answer.Err
			close(pending.done)
			delete(d.answers, answer.ID)
		}
	}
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
			"decision %s is not confirmed as saved (%s); repeat the request", id, err.Error()))
	}
	return view, nil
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

func (d *driver) Vote(ctx context.Context, id decision.ID, ballot decision.Ballot) (decision.View, error) {
	return d.updateDecision(ctx, id, func(now clock.Now) error { return d.engine.CastVote(now, id, ballot) })
}

// ReportResult waits for the disk before it refuses a conflicting result, because no controller repeats a refused one.
func (d *driver) ReportResult(ctx context.Context, id decision.ID, result decision.Result) (decision.View, error) {
	var conflict error
	view, err := d.updateDecision(ctx, id, func(now clock.Now) error {
		err := d.engine.ReportResult(now, id, result)
		if decision.GetErrorCode(err) == decision.CodeConflict {
			conflict = err
			return nil
		}
		return err
	})
	return view, cmp.Or(err, conflict)
}

package operations

import (
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// resolveTimeout bounds the calls that wait for a faulty disk, since a centre repeats a resolution until it is saved.
const resolveTimeout = 6 * time.Second

// Resolve records an operator's resolution. The call ends once that is on disk, or after resolveTimeout with the write still queued.
func (s *Service) Resolve(now clock.Now, id decision.ID, resolution *decision.Resolution) *Call {
	if resolution.HasSwitched() {
		s.observeSwitch(id)
	}
	call := &Call{ID: id}
	return s.startCall(now, call, addTimeout(now.Mono+resolveTimeout, func(now clock.Now) (step, error) {
		s.live.Refresh(now, id)
		err := s.Reconciler.Resolve(s.CorrectClock(now), id, resolution)
		return s.awaitSave(call), err
	}))
}

// addTimeout makes current and the steps that follow it fail instead of waiting from timeoutAt on.
func addTimeout(timeoutAt time.Duration, current step) step {
	return func(now clock.Now) (step, error) {
		switch next, err := current(now); {
		case errors.Is(err, decision.ErrPending) && now.Mono >= timeoutAt:
			return nil, errors.New("the call has timed out while it waited for the disk; repeat the request")
		case next == nil:
			return nil, err
		default:
			return addTimeout(timeoutAt, next), err
		}
	}
}

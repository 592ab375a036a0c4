package api

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

const (
	maxUnansweredRetries = 4096
	// minStallTime is the wait of a request that shows a stall of the process, and the time that its other requests then get to be read.
	minStallTime = 200 * time.Millisecond
)

// unansweredRetries has the first arrival of each caller's retry that its caller may still repeat. The repeat then counts
// from that time, so a cancellation in between covers it. The zero value is ready for use.
type unansweredRetries struct {
	mutex     sync.Mutex
	arrivedAt map[retryKey]time.Time
}

type retryKey struct {
	idempotencyKey string
	retryOf        decision.ID
}

// addArrival returns the first arrival of key.
func (u *unansweredRetries) addArrival(key retryKey, arrivedAt time.Time) time.Time {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	first, isKnown := u.arrivedAt[key]
	switch {
	case isKnown && first.Before(arrivedAt):
		return first
	case u.arrivedAt == nil:
		u.arrivedAt = map[retryKey]time.Time{}
	case !isKnown && len(u.arrivedAt) == maxUnansweredRetries:
		delete(u.arrivedAt, slices.MinFunc(slices.Collect(maps.Keys(u.arrivedAt)), func(a, b retryKey) int { return u.arrivedAt[a].Compare(u.arrivedAt[b]) }))
	}
	u.arrivedAt[key] = arrivedAt
	return arrivedAt
}

func (u *unansweredRetries) removeArrival(key retryKey) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.arrivedAt, key)
}

// openRetry is Backend.Open for a caller's retry.
func (s *server) openRetry(ctx context.Context, request decision.Request) (view decision.View, isRepeat bool, err error) {
	if request.IdempotencyKey == "" || len(request.IdempotencyKey) > decision.MaxIdempotencyKeyBytes {
		return s.Backend.Open(ctx, request)
	}
	key := retryKey{request.IdempotencyKey, request.RetryOf}
	request.ArrivedAt = s.unanswered.addArrival(key, request.ArrivedAt)
	hasWaited := request.GetAge() > minStallTime
	if hasWaited {
		time.Sleep(minStallTime) // An earlier send may be in another socket.
		request.ArrivedAt = s.unanswered.addArrival(key, request.ArrivedAt)
	}
	view, isRepeat, err = s.Backend.Open(ctx, request)

	socket := findRawSocket(ctx)
	hasCaller := ctx.Err() == nil && (socket == nil || !isClosedByPeer(socket))
	// A program repeats a request by itself after a timeout, and may after busy or unavailable.
	code := decision.GetErrorCode(err)
	mayBeRepeated := code == "" || code == decision.CodeTimeout || hasWaited && (code == decision.CodeBusy || code == decision.CodeUnavailable)
	if err == nil || hasCaller && !mayBeRepeated {
		s.unanswered.removeArrival(key)
	}
	return view, isRepeat, err
}

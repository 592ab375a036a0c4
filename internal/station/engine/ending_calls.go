package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

const (
	// maxEndingCallTime outlasts the reads and the inquiry of one Cancel.
	maxEndingCallTime = 8 * time.Second
	// sharedAnswerTime lets the calls that wait together get one answer. A later call is a new cancellation.
	sharedAnswerTime = 50 * time.Millisecond
)

// endingCall is what the repetitions of a pending Cancel must know of the state before its NO.
type endingCall struct {
	spec     decision.Spec
	identity decision.Cancellation
	// wasOpen means that this member had joined the decision, and not closed it.
	wasOpen, hadYes bool
	// isLone is the result of canCancelAlone.
	isLone    bool
	expiresAt time.Duration
	// answeredAt is zero until the call has its answer.
	answeredAt time.Duration
}

// addEndingCall keeps at most maxLiveDecisions calls. One that gives way is then held to the rules of an ended decision.
func (e *Engine) addEndingCall(now clock.Now, call endingCall) {
	call.expiresAt = now.Mono + maxEndingCallTime
	calls := slices.DeleteFunc(e.endingCalls, func(other *endingCall) bool { return now.Mono >= other.expiresAt })
	e.endingCalls = calls[max(len(calls)+1-maxLiveDecisions, 0):]
	e.endingCalls = append(e.endingCalls, &call)
}

// findEndingCall returns the unanswered Cancel that has ended the decision id, or nil.
func (e *Engine) findEndingCall(now clock.Now, id decision.ID) *endingCall {
	if index := slices.IndexFunc(e.endingCalls, func(call *endingCall) bool {
		return call.spec.ID == id && now.Mono < call.expiresAt && (call.answeredAt == 0 || now.Mono < call.answeredAt+sharedAnswerTime)
	}); index >= 0 {
		return e.endingCalls[index]
	}
	return nil
}

func (h centreHost) HasCancelledAlone(id decision.ID) bool {
	return slices.ContainsFunc(h.endingCalls, func(call *endingCall) bool { return call.spec.ID == id && call.isLone })
}

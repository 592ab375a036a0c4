package clockoffset

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// A station that was paused together with its relay sees no gain of the relay's monotonic clock. It sees one of the relay's
// corrected clock: the monotonic one plus the pauses that the relay has proven. The lost time counts both kinds of gain. It is
// never reported, so it cannot feed back into itself.

// lostTimeBounds bound the leads of a peer's clocks over the own monotonic clock plus Estimator.lostTime.
type lostTimeBounds struct {
	monotonic, corrected time.Duration
	// behindSince, unless zero, is since when the corrected clock has been behind its bound. A peer that was paused alone
	// proves that within witnessLifetime, and its correction must then be no gain.
	behindSince time.Duration
}

// updateLostTime takes the lead of a peer's monotonic clock, and the sum of its proven pauses. last may be nil.
func (e *Estimator) updateLostTime(last, next *peerClock, lead epochRange, provenTime time.Duration) {
	if last == nil || !last.hasMaxMonoLead {
		next.bounds = lostTimeBounds{monotonic: lead.high - e.lostTime, corrected: lead.high + provenTime - e.lostTime}
		return
	}
	drift := (next.sampledAt - last.sampledAt) / driftDivisor
	b := lostTimeBounds{monotonic: last.bounds.monotonic + drift, corrected: last.bounds.corrected + drift}
	e.lostTime = max(e.lostTime, lead.low-b.monotonic, lead.low+provenTime-b.corrected)
	b.monotonic = min(b.monotonic, lead.high-e.lostTime)
	corrected, behindSince := lead.high+provenTime-e.lostTime, cmp.Or(last.bounds.behindSince, next.sampledAt)
	if corrected < b.corrected-minDatingGain && next.sampledAt < behindSince+witnessLifetime {
		b.behindSince = behindSince
	} else {
		b.corrected = min(b.corrected, corrected)
	}
	next.bounds = b
}

// GetLostTime returns the sum of the times that any peer's monotonic or corrected clock has gained on the own one.
// One fast clock can raise it, so act only on GetLag.
func (e *Estimator) GetLostTime() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.lostTime
}

// GetLag returns how far now.Wall has provably fallen behind through pauses since GetLostTime returned
// lostBefore. A step of any wall clock does not raise it.
func (e *Estimator) GetLag(now clock.Now, lostBefore time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return max(min(e.lostTime-lostBefore, e.getWallLag(now)), 0)
}

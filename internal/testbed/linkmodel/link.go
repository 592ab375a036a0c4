package linkmodel

import (
	"math/rand/v2"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// link is a station's link to its tower.
type link struct {
	station, shard int
	uplink         fleet.UplinkID
	delay, jitter  time.Duration
	nanosPerByte   float64
	fadeSeed       uint64
	up, down       direction
	natTimeout     time.Duration
	// natExpiries holds, by the link of a peer, the time until which it may send to the station. It is nil without a NAT.
	natExpiries map[int]time.Duration
}

// direction is the state of one direction of a link. Each has its own random stream, so draws do
// not depend on how a caller interleaves the stages.
type direction struct {
	limiter rateLimiter
	random  rand.PCG
	fade    fadeInterval
	// byteCount includes HeaderBytes. Up, it counts what the station sent, and down, what it received.
	byteCount uint64
}

func (d *direction) drawFraction() float64 { return scenario.ToFraction(d.random.Uint64()) }

func (l *link) drawDelay(d *direction) time.Duration {
	return l.delay + time.Duration(d.drawFraction()*float64(l.jitter))
}

// drawLoss decides whether the link drops a datagram that finishes transmission at the given time.
func (l *link) drawLoss(d *direction, at time.Duration, loss float64, burst time.Duration) Drop {
	switch {
	case loss == 0:
	case burst == 0 || loss == 1:
		if d.drawFraction() < loss {
			return DropLoss
		}
	default:
		if !d.fade.contains(at, loss) {
			d.fade = findFadeInterval(l.fadeSeed, at, loss, burst)
		}
		if d.fade.isFaded {
			return DropFade
		}
	}
	return NotDropped
}

// rateLimiter is a drop-tail FIFO queue in front of a transmitter.
type rateLimiter struct {
	busyUntil time.Duration
	// latestArrival is the latest now of any call. A stalled proxy delivers datagrams out of order, and their age is no backlog.
	latestArrival time.Duration
}

// enqueue returns when a datagram finishes transmission. ok is false if it would wait longer than
// queueLimit. Its own transmitTime does not count, or a slow link could never carry a large datagram.
func (r *rateLimiter) enqueue(now, transmitTime, queueLimit time.Duration) (doneAt time.Duration, ok bool) {
	if r.latestArrival = max(r.latestArrival, now); r.busyUntil-r.latestArrival > queueLimit {
		return 0, false
	}
	r.busyUntil = max(r.busyUntil, now) + transmitTime
	return r.busyUntil, true
}

func toNanosPerByte(rate fleet.BitRate) float64 { return 1e9 / rate.BytesPerSecond() }

func getTransmitTime(payloadBytes int, nanosPerByte float64) time.Duration {
	return max(1, time.Duration(float64(payloadBytes+HeaderBytes)*nanosPerByte))
}

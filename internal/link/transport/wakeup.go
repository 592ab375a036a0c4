package transport

import (
	"math/bits"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// A cellular modem leaves its connected state after some seconds without a datagram, and then holds the next ones until
// it has woken up. A decision would meet that delay at each station on its way, so a link that shows it sends its keepalives
// often enough to keep the modem awake.

// wakeup is what a link knows of that delay.
type wakeup struct {
	trial wakeupTrial
	// safeIdleTime is the longest time without frames after which the peer has answered promptly.
	safeIdleTime time.Duration
	// Until limitUntil, keepaliveLimit replaces a longer Role.Keepalive. That lasts limitLifetime in all.
	keepaliveLimit, limitUntil, limitLifetime time.Duration
}

// wakeupTrial follows the first frame after an idle time, which is zero if there is no trial.
type wakeupTrial struct {
	idleTime, sentAt, timeout time.Duration
	// peerCounter is the peer's highest counter at sentAt.
	counter, peerCounter uint64
	// answerTime passed until the first acknowledgement of that frame or a later one.
	answerTime time.Duration
	hasArrived bool
	// isLate means that no loss explains a long answerTime. The next round trip then shows whether the whole path is slow.
	isLate bool
}

// getKeepalive returns the longest time for which the link stays idle, or zero.
func (l *Link) getKeepalive(now time.Duration) time.Duration {
	keepalive := l.role.Keepalive
	if l.role.IdleKeepalive > 0 && l.openCount == 0 {
		keepalive = l.role.IdleKeepalive
	}
	if now < l.wakeup.limitUntil {
		return min(keepalive, max(l.wakeup.keepaliveLimit, l.role.MinKeepalive))
	}
	return keepalive
}

func (l *Link) getTimeWithoutFrames(now time.Duration) time.Duration {
	return now - max(l.lastSentAt, l.heardAt)
}

// MayNeedWakeup reports whether a modem on the link may be idle: the link has never been without frames for so long,
// or has had a wake-up and yet to show that its keepalive prevents the next.
func (l *Link) MayNeedWakeup(now time.Duration) bool {
	if l == nil || l.role.MinKeepalive == 0 || !l.HasSession() {
		return false
	}
	w := &l.wakeup
	idleTime := l.getTimeWithoutFrames(now)
	if l.isSuspected && now-w.trial.sentAt > maxWakeupTime {
		return false // The peer is down.
	}
	if w.trial.answerTime == 0 || w.trial.isLate {
		idleTime = max(idleTime, w.trial.idleTime)
	}
	return idleTime > max(w.safeIdleTime+w.safeIdleTime/4, minModemIdleTime) || now < w.limitUntil && w.safeIdleTime == 0
}

// startWakeupTrial precedes a frame that asks for a prompt acknowledgement.
func (l *Link) startWakeupTrial(now time.Duration, counter uint64) {
	if idleTime := l.getTimeWithoutFrames(now); l.role.MinKeepalive > 0 && l.HasSession() && idleTime >= minModemIdleTime/2 && l.overdueAt > now {
		l.wakeup.trial = wakeupTrial{idleTime: idleTime, sentAt: now, timeout: l.path.getTimeout(), counter: counter, peerCounter: l.largest}
	}
}

// recordIdleEnd precedes a received frame. If that ends an idle time, the peer has made the trial.
func (l *Link) recordIdleEnd(now time.Duration) {
	if idleTime := l.getTimeWithoutFrames(now); l.HasSession() && idleTime >= minModemIdleTime/2 && l.overdueAt == clock.Never {
		l.wakeup.safeIdleTime = max(l.wakeup.safeIdleTime, idleTime)
	}
}

// mayHaveHeld reports whether a waking modem explains the round trip of a frame. The trial's next round trip shows a slow path.
func (t *wakeupTrial) mayHaveHeld(sentAt, roundTrip time.Duration) bool {
	return t.idleTime > 0 && sentAt >= t.sentAt && (t.answerTime == 0 || sentAt < t.sentAt+t.answerTime) && sentAt+roundTrip >= t.sentAt+t.timeout+minWakeupTime
}

// recordWakeupAck takes an acknowledgement. Bit i of arrived is set if frame largest-i arrived.
func (l *Link) recordWakeupAck(now, hostDelay time.Duration, largest, arrived uint64) {
	trial := &l.wakeup.trial
	if trial.idleTime == 0 || largest < trial.counter {
		return
	}
	if trial.answerTime == 0 {
		trial.answerTime = max(now-trial.sentAt-hostDelay, 1)
	}
	trial.hasArrived = trial.hasArrived || arrived>>(largest-trial.counter)&1 != 0
	if sentAt := l.getSentFrame(largest).sentAt; trial.isLate && sentAt >= trial.sentAt+trial.answerTime {
		if trial.answerTime-(now-sentAt) > minWakeupTime {
			l.limitKeepalive(now)
		}
		*trial = wakeupTrial{}
	}
}

// reviewWakeupTrial follows each received frame, since those that a modem has held arrive in any order.
func (l *Link) reviewWakeupTrial(now clock.Now) {
	w, trial := &l.wakeup, &l.wakeup.trial
	switch {
	case trial.answerTime == 0 || trial.isLate:
	case trial.answerTime < trial.timeout+minWakeupTime:
		w.safeIdleTime, *trial = max(w.safeIdleTime, trial.idleTime), wakeupTrial{}
	case trial.hasArrived && uint64(bits.TrailingZeros64(^l.arrived)) >= l.largest-trial.peerCounter:
		trial.isLate = true
		l.Announce(now)
	}
}

// limitKeepalive ends after a while, since one late answer may be chance. It lasts longer each time that the wake-up then returns.
func (l *Link) limitKeepalive(now time.Duration) {
	w := &l.wakeup
	switch {
	case now < w.limitUntil:
	case w.limitUntil > 0 && w.safeIdleTime <= w.keepaliveLimit+w.keepaliveLimit/4:
		w.limitLifetime = min(limitLifetimeFactor*w.limitLifetime, maxLimitLifetime)
	default:
		w.limitLifetime = minLimitLifetime
	}
	w.keepaliveLimit, w.limitUntil, w.safeIdleTime = w.trial.idleTime/2, now+w.limitLifetime, 0
	l.wakeBy(now, l.spacing)
}

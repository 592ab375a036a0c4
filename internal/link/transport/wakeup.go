package transport

import (
	"cmp"
	"math/bits"
	"time"
)

// A cellular modem leaves its connected state after some seconds without a datagram, and then holds the next ones until
// it has woken up. A decision would meet that delay at each station on its way, so a link that shows it sends its keepalives
// often enough to keep the modem awake.

// wakeup is what a path knows of that delay.
type wakeup struct {
	trial wakeupTrial
	// safeIdleTime is the longest time without frames after which the peer has answered promptly.
	safeIdleTime time.Duration
	// Unless it is zero, doubtedIdleTime has had a late answer, and neededLateCount further ones in a row show a modem.
	doubtedIdleTime time.Duration
	neededLateCount int
	// keepaliveLimit, unless zero, replaces a longer Role.Keepalive for good. Only an idle modem could show that it is
	// no longer needed, and a decision that met that modem would be late.
	keepaliveLimit time.Duration
	// awakeTimeout is the timeout of the last late trial if that met a wake-up, and else zero. Wake-ups lengthen
	// the path's timeout, which would hide the next ones.
	awakeTimeout time.Duration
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

// getKeepalive returns the longest time for which a link with role stays idle. isBusy means that it has an open channel.
func (w *wakeup) getKeepalive(role *Role, isBusy bool) time.Duration {
	keepalive := role.Keepalive
	if role.IdleKeepalive > 0 && !isBusy {
		keepalive = role.IdleKeepalive
	}
	if w.keepaliveLimit > 0 {
		return min(keepalive, max(w.keepaliveLimit, role.MinKeepalive))
	}
	return keepalive
}

func (l *Link) getTimeWithoutFrames(now time.Duration) time.Duration {
	return now - max(l.pacer.lastSentAt, l.liveness.heardAt)
}

// MayNeedWakeup reports whether a modem on the link may be idle: the link has never been without frames for so long,
// or has had a wake-up and yet to show that its keepalive prevents the next.
func (l *Link) MayNeedWakeup(now time.Duration) bool {
	if l == nil || l.role.MinKeepalive == 0 || !l.HasSession() {
		return false
	}
	w := &l.paths.active.wakeup
	idleTime := l.getTimeWithoutFrames(now)
	if l.liveness.isSuspected && now-w.trial.sentAt > maxWakeupTime {
		return false // The peer is down.
	}
	if w.trial.answerTime == 0 || w.trial.isLate {
		idleTime = max(idleTime, w.trial.idleTime)
	}
	return idleTime > max(w.safeIdleTime+w.safeIdleTime/4, minModemIdleTime) || w.doubtedIdleTime > 0 || w.keepaliveLimit > 0 && w.safeIdleTime == 0
}

// startTrial precedes a frame that asks for a prompt acknowledgement.
func (w *wakeup) startTrial(trial wakeupTrial) {
	if trial.idleTime >= minModemIdleTime/2 {
		trial.timeout = min(trial.timeout, cmp.Or(w.awakeTimeout, trial.timeout))
		w.trial = trial
	}
}

// recordIdleEnd precedes a received frame that ends idleTime. The peer has then made the trial.
func (w *wakeup) recordIdleEnd(idleTime time.Duration) {
	if idleTime >= minModemIdleTime/2 {
		w.safeIdleTime = max(w.safeIdleTime, idleTime)
	}
}

// mayHaveHeld reports whether a waking modem explains the round trip of a frame. The trial's next round trip shows a slow path.
func (t *wakeupTrial) mayHaveHeld(sentAt, roundTrip time.Duration) bool {
	return t.idleTime > 0 && sentAt >= t.sentAt && (t.answerTime == 0 || sentAt < t.sentAt+t.answerTime) && sentAt+roundTrip >= t.sentAt+t.timeout+minWakeupTime
}

// recordAck takes an acknowledgement, and reports whether it has shortened the keepalive. Frame largest was sent at sentAt.
// Bit i of arrived is set if frame largest-i arrived.
func (w *wakeup) recordAck(now, sentAt, hostDelay time.Duration, largest, arrived uint64) (isShortened bool) {
	trial := &w.trial
	if trial.idleTime == 0 || largest < trial.counter {
		return false
	}
	if trial.answerTime == 0 {
		trial.answerTime = max(now-trial.sentAt-hostDelay, 1)
	}
	trial.hasArrived = trial.hasArrived || arrived>>(largest-trial.counter)&1 != 0
	if trial.isLate && sentAt >= trial.sentAt+trial.answerTime {
		if w.awakeTimeout = 0; trial.answerTime-(now-sentAt) > minWakeupTime {
			w.awakeTimeout, isShortened = trial.timeout, w.recordLateAnswer()
		}
		*trial = wakeupTrial{}
	}
	return isShortened
}

// reviewTrial follows each received frame, since those that a modem has held arrive in any order. Bit i of arrived is set if the
// peer's frame largest-i has arrived. It reports whether the trial needs another round trip.
func (w *wakeup) reviewTrial(largest, arrived uint64) (needsProbe bool) {
	switch trial := &w.trial; {
	case trial.answerTime == 0 || trial.isLate:
	case trial.answerTime < trial.timeout+minWakeupTime:
		if trial.idleTime+trial.idleTime/4 >= w.doubtedIdleTime {
			w.doubtedIdleTime = 0
		}
		w.safeIdleTime, *trial = max(w.safeIdleTime, trial.idleTime), wakeupTrial{}
	case trial.hasArrived && uint64(bits.TrailingZeros64(^arrived)) >= largest-trial.peerCounter:
		trial.isLate, needsProbe = true, true
	}
	return needsProbe
}

// recordLateAnswer halves the keepalive, unless the answer may have been late by chance.
func (w *wakeup) recordLateAnswer() (isShortened bool) {
	switch idleTime := w.trial.idleTime; {
	case w.doubtedIdleTime > 0:
		w.neededLateCount--
	case w.safeIdleTime+w.safeIdleTime/4 >= idleTime:
		w.doubtedIdleTime, w.neededLateCount = idleTime, 2 // Such a link has thousands of trials a day.
	case w.keepaliveLimit == 0:
		w.doubtedIdleTime, w.neededLateCount = idleTime, 1
	default:
		w.neededLateCount = 0
	}
	if w.neededLateCount == 0 {
		w.keepaliveLimit, w.safeIdleTime, w.doubtedIdleTime = w.trial.idleTime/2, 0, 0
	}
	return w.neededLateCount == 0
}

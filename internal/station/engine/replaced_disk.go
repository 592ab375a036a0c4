package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A station that has had an earlier disk holds its invitations, which takes a round trip from each vote. It can stop once
// another tower, whose clock has not stepped, agrees with its own clock.

// maxRemoteClockInterval limits the backoff, and so the time for which the station holds invitations after an outage.
const maxRemoteClockInterval = 2 * time.Second

// remoteClockTimeout is the time from the start for which the station is not ready without that agreement.
const remoteClockTimeout = 4 * time.Second

// remoteClockCheck asks stations of other towers for the age of an ID that no decision has, which they answer by their wall clocks.
type remoteClockCheck struct {
	// id is zero until the check starts.
	id        decision.ID
	hasAgreed bool
	// isInDoubt means that some invitation was dated in the future, or that its relay's clock did not confirm its date.
	// It lasts, since a repeat may come after that date, or from another relay.
	isInDoubt  bool
	roundCount int
	timer      clock.Timer
}

func (e *Engine) needsRemoteClock(now clock.Now) bool {
	return e.reconciler.HasEarlierDisk() && e.reconciler.MayLackOpenDecisions() && !e.remoteClock.hasAgreed && now.Mono < e.startedAt+decision.MaxDeadline
}

// isAwaitingRemoteClock delays readiness for the first answers only, since all other towers may be out of reach.
func (e *Engine) isAwaitingRemoteClock(now clock.Now) bool {
	return now.Mono < e.startedAt+remoteClockTimeout && !e.self.IsCentre && e.needsRemoteClock(now)
}

// isRemoteClockID reports whether id is that of some station's remoteClockCheck.
func isRemoteClockID(id decision.ID) bool { return id.CreatedAt().UnixMilli() == 0 }

// hasRecentClockStep reports whether the wall clock has stepped since the creation of a decision that may still be open.
func (e *Engine) hasRecentClockStep(now clock.Now) bool {
	e.wallSteps.observeClock(now)
	return e.wallSteps.steadySince > max(e.startedAt, now.Mono-decision.MaxDeadline)
}

func (e *Engine) startRemoteClockCheck(now clock.Now) {
	if check := &e.remoteClock; check.id.IsZero() && !e.self.IsCentre && e.needsRemoteClock(now) {
		// An age is never negative, so the ID is older than any clock's time.
		check.id, check.timer.Fire = decision.NewID(time.UnixMilli(0), e.self.ID, [decision.IDRandomBytes]byte{}), e.requestRemoteClocks
		e.timers.Set(&check.timer, now.Mono)
	}
}

func (e *Engine) requestRemoteClocks(now clock.Now) {
	if !e.needsRemoteClock(now) {
		return
	}
	check, remote := &e.remoteClock, e.listClockReferences()[1]
	if len(remote) == 0 {
		remote = e.listClockReferences()[0]
	}
	for index := range min(agePeerCount, len(remote)) {
		e.sendAgeMessage(now, remote[(check.roundCount*agePeerCount+index)%len(remote)], ageMessage{id: check.id, sentAt: now.Mono, clockTag: uint16(e.clockID), isUrgent: true})
	}
	check.roundCount++
	e.timers.Set(&check.timer, now.Mono+min(time.Duration(check.roundCount)*minAgeRequestInterval, maxRemoteClockInterval))
}

// takeRemoteClock accepts an answer that is quick, and does not prove the own clock slow.
func (e *Engine) takeRemoteClock(now clock.Now, sender fleet.StationID, answer *ageMessage) {
	provenLag := answer.age - e.correctClock(now).Wall.Sub(answer.id.CreatedAt())
	isRemote := e.isInOtherTower(sender) || len(e.listClockReferences()[1]) == 0
	if isRemote && answer.isSteady && provenLag <= 2*e.settings.MaxClockError && now.Mono-answer.sentAt <= externalTimeEstimateTimeout {
		e.remoteClock.hasAgreed = true
	}
}

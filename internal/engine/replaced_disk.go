package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// After a disk loss only the wall clock shows that a decision is newer than the start, and so has no lost vote. A slow clock
// that the whole tower shares would allow a second vote, so another tower must agree with it first.

// maxRemoteClockInterval limits the backoff, and so the time for which the station stays out of decisions after an outage.
const maxRemoteClockInterval = 2 * time.Second

// remoteClockCheck asks stations of other towers for the age of an ID that no decision has, which they answer by their wall clocks.
type remoteClockCheck struct {
	// id is zero until the check starts.
	id         decision.ID
	hasAgreed  bool
	roundCount int
	timer      clock.Timer
}

func (e *Engine) needsRemoteClock(now clock.Now) bool {
	return e.reconciler.MayLackOpenDecisions() && !e.remoteClock.hasAgreed && now.Mono < e.startedAt+decision.MaxDeadline
}

// mayHaveLostVote reports whether a decision that another tower holds may be older than the station's clock shows.
func (e *Engine) mayHaveLostVote(now clock.Now, spec *decision.Spec) bool {
	return e.needsRemoteClock(now) && slices.ContainsFunc(spec.Members, e.isInOtherTower)
}

func (e *Engine) startRemoteClockCheck(now clock.Now) {
	if check := &e.remoteClock; check.id.IsZero() && !e.self.IsCentre && e.needsRemoteClock(now) {
		// An age is never negative, so the ID is older than any clock's time.
		check.id, check.timer.Fire = decision.NewID(time.UnixMilli(0), e.self.ID, [decision.IDRandomBytes]byte{}), e.requestRemoteClocks
		e.timers.Set(&check.timer, now.Mono)
	}
}

func (e *Engine) requestRemoteClocks(now clock.Now) {
	check, remote := &e.remoteClock, e.listWitnesses()[1]
	if len(remote) == 0 || !e.needsRemoteClock(now) {
		return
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
	if e.isInOtherTower(sender) && provenLag <= 2*e.settings.MaxClockError && now.Mono-answer.sentAt <= outsideTimeTimeout {
		e.remoteClock.hasAgreed = true
	}
}

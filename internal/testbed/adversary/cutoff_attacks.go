package adversary

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

const (
	// holdStep is how long a datagram is held before the attack looks at it again.
	holdStep = 10 * time.Millisecond
	// claimTime lets a released level be saved and claimed, and the next one be created.
	claimTime = 200 * time.Millisecond
)

// levelHolder is an attack that keeps each level from the victim for a while, and for good once any member
// shows a result or a time of execution. It reads levels and cutoffs, as a relay can.
type levelHolder struct {
	*attack
	// getReleaseTime returns when the victim gets level, from the decision's creation.
	getReleaseTime func(schedule protocol.Schedule, level protocol.Level) time.Duration
	firstCutoff    time.Duration
	victimLevel    protocol.Level
	isHolding      bool
}

// holdAtCutoff releases each level as late as the group can still go on.
func holdAtCutoff(a *attack) sim.Hooks {
	return newLevelHolder(a, func(schedule protocol.Schedule, level protocol.Level) time.Duration {
		return min(schedule.GetCutoff(level), schedule.GetCutoff(level+1)-claimTime)
	})
}

// watchExecutions releases each level once the other members would have executed if it were the threshold.
func watchExecutions(a *attack) sim.Hooks {
	return newLevelHolder(a, func(schedule protocol.Schedule, level protocol.Level) time.Duration {
		return schedule.GetCutoff(level+1) + a.spec.Deadline - a.spec.SettleAt + 2*holdStep
	})
}

func newLevelHolder(a *attack, getReleaseTime func(protocol.Schedule, protocol.Level) time.Duration) sim.Hooks {
	h := &levelHolder{attack: a, getReleaseTime: getReleaseTime}
	return sim.Hooks{OnBatch: h.readLevels, OnDeliver: h.holdDatagram, OnEntry: a.selectLastVoter(func() {
		h.isHolding = true
		h.pollViews()
	})}
}

func findHighestLevel(batch *decision.Batch) (level protocol.Level) {
	for index := range batch.Records {
		level = max(level, batch.Records[index].Level)
	}
	for _, update := range batch.Levels {
		level = max(level, update.Level)
	}
	return level
}

func (h *levelHolder) readLevels(_ time.Duration, station int, batch *decision.Batch) {
	for index := range batch.Records {
		h.firstCutoff = max(h.firstCutoff, batch.Records[index].FirstCutoff)
	}
	if station == h.victim {
		h.victimLevel = max(h.victimLevel, findHighestLevel(batch))
	}
}

// pollViews asks every member for the decision, until one shows anything of the threshold.
func (h *levelHolder) pollViews() {
	now := h.simulation.Now()
	if h.isCut || now >= h.getDeadlineTime() {
		return
	}
	for station := range groupSize {
		h.simulation.Call(now, station, func(now clock.Now, e sim.Engine) {
			view, err := e.Get(now, h.spec.ID)
			h.isCut = h.isCut || err == nil && (view.Status != decision.StatusPending || view.Lead != 0)
		})
	}
	h.simulation.Schedule(now+holdStep, h.pollViews)
}

func (h *levelHolder) holdDatagram(now time.Duration, datagram sim.Datagram) sim.Verdict {
	nextLevel := h.victimLevel + 1
	switch {
	case !h.isHolding || datagram.To != h.victim:
		return sim.Verdict{}
	case h.isCut || int(nextLevel) == h.spec.Rounds:
		return sim.Verdict{Drop: true}
	case now < h.toTime(h.getReleaseTime(h.spec.GetSchedule(h.firstCutoff), nextLevel)):
		return sim.Verdict{Delay: holdStep}
	default:
		return sim.Verdict{}
	}
}

package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// timing ties a decision's timers to the monotonic clock, so that no step of a wall clock moves them: members
// would move them at different times.
type timing struct {
	createdAt time.Duration
	// pausedTime is the part of the station's paused time that createdAt allows for.
	pausedTime time.Duration
	// lagFoundAt is when a pause last moved createdAt, if hasLag.
	lagFoundAt time.Duration
	hasLag     bool

	// The other fields are set only for a decision from before the boot.

	// margin is the part of createdAt that allows for imprecise samples. It shortens the execution window.
	margin time.Duration
	// isUndated means that createdAt is merely the latest possible time, and isProvisional that a new sample replaces it.
	isUndated, isProvisional bool
	// isUnconfirmed means that createdAt rests on wall clocks that may all have rebooted with one error. It forbids execute.
	isRebooted, isUnconfirmed bool
}

func (e *Engine) dateDecision(now clock.Now, spec *decision.Spec) timing {
	return timing{createdAt: e.toMono(now, spec.ID.CreatedAt()), pausedTime: e.clocks.GetPausedTime()}
}

// estimateCreationTime is dateDecision for a decision whose timers are lost. It trusts the wall clock only as far
// as peers confirm it: timers that are early by more than the settle period reveal a live threshold.
func (e *Engine) estimateCreationTime(now clock.Now, spec *decision.Spec) timing {
	state, offset := e.classifyClock(e.correctClock(now))
	// A single peer may share the error, so a quorum gets a moment to answer first.
	if state != clockConfirmed || !e.isStartDated && now.Mono < e.joinAfterMono {
		return timing{createdAt: e.startedAt, isUndated: true, isProvisional: true, isRebooted: true, isUnconfirmed: true}
	}
	dated := e.dateDecision(now, spec)
	dated.margin = max(offset.MaxLead-(spec.Deadline-spec.SettleAt), 0)
	dated.createdAt, dated.isRebooted, dated.isUnconfirmed = dated.createdAt+dated.margin, true, true
	dated.isProvisional = dated.margin > 0 || !e.isStartDated
	return dated
}

// retimeDecisions applies new clock samples to the timers of the decisions.
func (e *Engine) retimeDecisions(now clock.Now) {
	e.usedSampleCount = e.clocks.CountSamples()
	if e.areEarlierDecisionsDated && e.clocks.GetPausedTime() <= e.settings.MaxClockError {
		return
	}
	e.checkStartTime(now)
	if !e.areEarlierDecisionsDated {
		e.reconciler.RetimeOpenRecords(e.correctClock(now))
	}
	e.areEarlierDecisionsDated = e.isStartDated
	for _, m := range e.listLive() {
		m.updateTiming(now)
		e.areEarlierDecisionsDated = e.areEarlierDecisionsDated && !m.isProvisional
	}
}

func (m *liveDecision) updateTiming(now clock.Now) {
	before, execution := m.timing, m.record.Execution
	if m.isProvisional && (execution == decision.ExecutionNone || execution == decision.ExecutionScheduled) {
		m.timing = m.engine.estimateCreationTime(now, &m.record.Spec)
		if !m.isUndated && before.isUndated {
			m.startAgeCheck(now, 0) // The station has a peer again, which ends the backoff.
		}
	} else {
		m.removeLag(now)
	}
	if m.timing != before {
		m.advance(now)
	}
}

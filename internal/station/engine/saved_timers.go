package engine

import (
	"cmp"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// All processes of one boot share the monotonic clock. A decision's first write holds its creation time by that clock,
// so a restarted process has the timers of the one before. It lacks only the clock samples that would show a pause.

const (
	// restartWindowReserve is the end of the execution window, in which a restarted member no longer waits for an age.
	restartWindowReserve = 500 * time.Millisecond
	// pastCreationLifetime limits the drift of a pastCreation to 0.36 s, and maxPastCreationCount their memory.
	pastCreationLifetime = time.Hour
	maxPastCreationCount = maxLiveDecisions
)

// pastCreation is the creation time of a decision whose live decision is gone, with the time and the paused time at that moment.
type pastCreation struct {
	createdAt, storedAt, pausedTime time.Duration
	// savedTimers is Record.Timers, which a finished record lacks.
	savedTimers decision.SavedTimers
	// timely is ageCheck.timely.
	timely protocol.MemberSet
}

type pastCreations struct {
	byID map[decision.ID]pastCreation
	// order has the keys of byID, oldest first.
	order []decision.ID
}

func (p *pastCreations) addCreation(id decision.ID, creation pastCreation) {
	for len(p.order) >= maxPastCreationCount || len(p.order) > 0 && creation.storedAt-p.byID[p.order[0]].storedAt > pastCreationLifetime {
		delete(p.byID, p.order[0])
		p.order = p.order[1:]
	}
	if p.byID == nil {
		p.byID = map[decision.ID]pastCreation{}
	}
	if _, isKnown := p.byID[id]; !isKnown {
		p.order = append(p.order, id)
	}
	p.byID[id] = creation
}

// rememberCreationTime keeps the timers for members that ask for the age, and for the reconciler.
func (m *liveDecision) rememberCreationTime(now clock.Now) {
	if e, record := m.engine, &m.record; !m.isRebooted && (record.Outcome == protocol.OutcomeNone || record.Outcome == protocol.OutcomeGo && !record.Spec.Test) {
		e.pastCreations.addCreation(record.Spec.ID, pastCreation{m.createdAt, now.Mono, e.sumPossiblePauses(), record.Timers, m.ageCheck.timely})
	}
}

func (e *Engine) sumPossiblePauses() time.Duration {
	return e.clocks.GetPossiblePausedTime() + e.clocks.GetReportedPausedTime()
}

// findPastCreation returns timers that may lack a later pause.
func (e *Engine) findPastCreation(now clock.Now, id decision.ID) (past pastCreation, found bool) {
	past, found = e.pastCreations.byID[id]
	return past, found && now.Mono-past.storedAt <= pastCreationLifetime
}

func (e *Engine) findPastCreationTime(now clock.Now, id decision.ID) (createdAt time.Duration, found bool) {
	past, found := e.findPastCreation(now, id)
	return past.createdAt, found && e.sumPossiblePauses()-past.pausedTime <= e.settings.MaxClockError
}

// readSavedTimers returns the timers of a record of this boot, with the drift since then removed.
func (e *Engine) readSavedTimers(now clock.Now, record *decision.Record) (timers decision.SavedTimers, found bool) {
	if timers = record.Timers; timers.ClockID != e.clockID {
		return timers, false
	}
	drift := measureDrift(clock.Now{Mono: timers.CreatedAt, Wall: record.Spec.ID.CreatedAt()}, now, claimedDriftDivisor)
	if timers.CreatedAt += drift; timers.ExecutedAt != 0 {
		timers.ExecutedAt += drift
	}
	return timers, true
}

// startTimers sets the timers of a new live decision.
func (m *liveDecision) startTimers(now clock.Now) {
	e, spec := m.engine, &m.record.Spec
	m.startDriftCorrection(now)
	m.ageCheck.suspectedCreatedAt = clock.Never
	defer func() { m.ageCheck.initialEpoch = m.getTimerEpoch() }()
	if !m.isRestored {
		m.timing = e.dateDecision(now, spec)
		m.record.Timers, m.ageCheck.checkedAt = m.buildSavedTimers(), m.createdAt
		return
	}
	// An open execution implies the mark.
	m.record.IsTimeUnverified, m.ageCheck.checkedAt = false, math.MinInt64
	timers, isSameBoot := e.readSavedTimers(now, &m.record)
	if !isSameBoot {
		m.timing = e.estimateCreationTime(now, spec)
		m.startAgeCheck(now, 0)
		return
	}
	m.ageCheck.timely = getSavedTimelyMembers(&m.record)
	// An earlier process may have executed by these timers, whatever later corrects them.
	if m.createdAt, m.executedAt = timers.CreatedAt, timers.ExecutedAt; now.Mono >= m.getExecuteAt() {
		m.executedAt = max(m.executedAt, min(now.Mono, m.getExecuteNotAfter()))
	}
	holdTime := decision.ExecuteWindow
	// A wall clock that is ahead of the timers suggests a pause.
	if m.createdAt-now.ToMono(spec.ID.CreatedAt()) <= e.settings.MaxClockError {
		holdTime = min(holdTime, m.getExecuteNotAfter()-restartWindowReserve-now.Mono)
	}
	m.queueAgeCheck(now, holdTime)
}

// restorePastTimers takes the timers of a record that the reconciler restores, and resumes the check of its execution.
func (e *Engine) restorePastTimers(now clock.Now, record *decision.Record) {
	timers, isSameBoot := e.readSavedTimers(now, record)
	if !isSameBoot {
		return
	}
	timely := getSavedTimelyMembers(record)
	e.pastCreations.addCreation(record.Spec.ID, pastCreation{createdAt: timers.CreatedAt, storedAt: now.Mono, savedTimers: record.Timers, timely: timely})
	if !record.IsTimeUnverified {
		return
	}
	m := &liveDecision{
		engine: e, record: *record, isRestored: true, timing: timing{createdAt: timers.CreatedAt}, ageCheck: ageCheck{checkedAt: math.MinInt64, timely: timely},
		member: protocol.RestoreMember(record.Threshold, record.GetSchedule(), record.Durable), hasHandedOver: true,
	}
	m.selfIndex, _ = record.Spec.FindMember(e.self.ID)
	m.executedAt = cmp.Or(timers.ExecutedAt, m.getExecuteNotAfter())
	m.startDriftCorrection(now)
	m.armExecutionCheck(now.Mono)
}

func (m *liveDecision) buildSavedTimers() decision.SavedTimers {
	return decision.SavedTimers{ClockID: m.engine.clockID, CreatedAt: m.createdAt - m.margin, ExecutedAt: m.executedAt}
}

// saveMovedTimers saves the correction of a pause. Whether there is one does not depend on the threshold.
func (m *liveDecision) saveMovedTimers(now clock.Now) {
	if timers := m.buildSavedTimers(); m.hasHandedOver {
		m.resumeTimeVerification(now)
	} else if !m.isRebooted && timers != m.record.Timers {
		m.record.Timers = timers
		m.markRecordDirty()
	}
}

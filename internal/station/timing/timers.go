package timing

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// state is what is known of one decision's timers.
//
//	provisional → unconfirmed → trusted ⇄ doubted ⇄ moved        before the execution; each can become closed
//	                               ↓         ↓
//	                           executed ⇄ questioned → overdue   after it; each can become late or unverifiable
//	                               ↓
//	                           verified → unverifiable
type state uint8

const (
	// stateProvisional follows a reboot. Each clock sample replaces the creation time, and execute is forbidden.
	stateProvisional state = iota
	// stateUnconfirmed rests on wall clocks that may all have rebooted with one error. execute is forbidden.
	stateUnconfirmed
	// stateTrusted means that the clock samples would show a pause since checkedAt.
	stateTrusted
	// stateDoubted needs a remote station's agreement, for which execute waits until holdUntil.
	stateDoubted
	// stateMoved means that a message has moved the timers, and may have shown only part of the pause. execute waits.
	stateMoved
	// stateExecuted waits for clock samples and a remote result from after the execution.
	stateExecuted
	// stateQuestioned needs a remote station's agreement in their place.
	stateQuestioned
	// stateOverdue has raised VerdictUnverifiable, and still asks, since a member may prove the execution late.
	stateOverdue
	// stateVerified means that other stations have agreed since the execution. getPending has those that still must.
	stateVerified
	stateLate
	stateUnverifiable
	// stateClosed means that this boot has not executed the decision, and will not.
	stateClosed
)

func (s state) isOpen() bool   { return s < stateExecuted }
func (s state) isAsking() bool { return s < stateVerified && s != stateTrusted && s != stateExecuted }

// Stage is how far a member has come in a decision.
type Stage uint8

const (
	// StageVoting means that the member has made no claim, so that a claim will still check its timers.
	StageVoting Stage = iota
	// StageClaimed means that it may have claimed level 0.
	StageClaimed
	// StageLevels means that it holds level 1, so every member's timers have passed that check.
	StageLevels
	// StageAllGo means that the group's GO is certain, so the time of execution is no secret any more.
	StageAllGo
)

// Progress is the part of a member's state that its timers depend on.
type Progress struct {
	Stage Stage
	// DueAge is the decision's age at which this member executes if it has GO. Other members may execute up to Skew later.
	DueAge, Skew time.Duration
}

// Timers ties one decision to the monotonic clock.
type Timers struct {
	monitor *Monitor
	timer   clock.Timer

	id        decision.ID
	group     group
	commitAge time.Duration
	isTest    bool
	// isRebooted means that the timers are an estimate, which no other member may follow.
	isRebooted bool
	// isLive lasts until Release, and isActive while t is in Monitor.active.
	isLive, isActive bool

	state state
	// since is when the current question arose, or when t became inactive.
	since    time.Duration
	progress Progress
	// probedUntil is the time up to which probeSchedule has run, or clock.Never if it does not apply.
	probedUntil time.Duration
	// dueChangedAt is when progress.DueAge last changed, as it does with each level. lateSkewAt, unless zero, is when a
	// skew moved it with no time left for probeSchedule, and over maxUnprobedLevelTime after the change before.
	dueChangedAt, lateSkewAt time.Duration

	// createdAt is the latest possible creation, and margin shortens the window by what that may be too late.
	createdAt, margin time.Duration
	driftMeasuredAt   clock.Now
	// checkedAt is the time up to which the timers are known to lack no pause.
	checkedAt time.Duration
	// lostTime is the part of clockoffset.Estimator.GetLostTime that createdAt allows for, and lagFoundAt when samples last
	// moved it, or zero. possiblePauses is sumPossiblePauses when t became inactive.
	lostTime, lagFoundAt, possiblePauses time.Duration
	// source is the member that last moved the timers.
	source fleet.StationID
	// holdUntil, and suspectedLag from another decision, make execute wait in stateDoubted.
	holdUntil, suspectedLag time.Duration
	// isResultKnown means that a member holds this one's result, so that execute would be a repeat.
	isResultKnown bool

	estimate externalEstimate
	audit    audit
	execution
	published snapshot
}

// snapshot is what the caller has been told of the timers.
type snapshot struct {
	state             state
	createdAt, margin time.Duration
	check             Check
}

func (m *Monitor) newTimers(now clock.Now, spec *decision.Spec) *Timers {
	t := &Timers{
		monitor: m, id: spec.ID, group: newGroup(&m.towers, spec.Members), commitAge: spec.CommitAt, isTest: spec.Test, state: stateTrusted, since: now.Mono,
		progress: Progress{DueAge: spec.Deadline}, probedUntil: clock.Never, driftMeasuredAt: now, checkedAt: math.MinInt64, lostTime: m.clocks.GetLostTime(),
	}
	t.timer.Fire = t.advance
	m.addTimers(now, t)
	return t
}

// Start sets the timers of a decision that the station opens or joins.
func (m *Monitor) Start(now clock.Now, spec *decision.Spec) *Timers {
	t := m.newTimers(now, spec)
	t.isLive, t.createdAt = true, m.CorrectClock(now).ToMono(spec.ID.CreatedAt())
	t.checkedAt = t.createdAt
	m.join.noteDecision(spec.ID, m.towers.self.ID)
	t.activate(now)
	return t
}

// Resume sets the timers of a decision that an earlier process left open. One of the same boot has saved its timers,
// and only the samples that would show a pause are lost.
func (m *Monitor) Resume(now clock.Now, record *decision.Record, progress Progress) *Timers {
	t := m.newTimers(now, &record.Spec)
	t.isLive, t.progress = true, progress
	m.join.noteDecision(t.id, m.towers.self.ID)
	if !t.loadRecord(now, record) {
		t.isRebooted, t.estimate.settleTime = true, record.Spec.Deadline-record.Spec.SettleAt
		t.estimateByWallClock(now)
		t.activate(now)
		return t
	}
	// The earlier process may have executed by these timers, whatever later corrects them.
	if now.Mono >= t.getDueAt() {
		t.executedAt = max(t.executedAt, min(now.Mono, t.GetWindowEnd()))
	}
	holdTime := decision.ExecuteWindow
	// A wall clock that is ahead of the timers suggests a pause.
	if t.createdAt-now.ToMono(t.id.CreatedAt()) <= m.maxError {
		holdTime = min(holdTime, t.GetWindowEnd()-restartWindowReserve-now.Mono)
	}
	t.suspectPause(now, holdTime)
	t.activate(now)
	return t
}

// activate is the first advance, whose result the caller reads itself.
func (t *Timers) activate(now clock.Now) {
	t.published = t.takeSnapshot()
	t.advance(now)
}

// loadRecord takes the saved timers, without the drift since then. It returns false if they are of another boot.
func (t *Timers) loadRecord(now clock.Now, record *decision.Record) bool {
	t.audit.loadRecord(record, &t.group)
	saved := record.Timers
	if saved.ClockID != t.monitor.clockID {
		return false
	}
	t.createdAt, t.executedAt = saved.CreatedAt, saved.ExecutedAt
	t.shiftAll(measureDrift(clock.Now{Mono: saved.CreatedAt, Wall: t.id.CreatedAt()}, now, claimedDriftDivisor))
	return true
}

// SetProgress takes the member's state.
func (t *Timers) SetProgress(now clock.Now, progress Progress) {
	before := t.progress
	if t.progress = progress; progress.DueAge != before.DueAge {
		if progress.Skew > 0 && now.Mono-t.dueChangedAt > maxUnprobedLevelTime && now.Mono >= t.getDueAt()-exchangeTime {
			t.lateSkewAt = now.Mono
			t.monitor.probePeers(now.Mono)
		}
		t.dueChangedAt = now.Mono
	}
	if progress.Stage == StageAllGo && t.probedUntil == clock.Never && now.Mono < t.getDueAt()-exchangeTime && !t.isTest {
		t.probedUntil = now.Mono
	} else if progress.DueAge == before.DueAge || t.state == stateTrusted && t.probedUntil == clock.Never {
		return
	}
	t.monitor.queue.Set(&t.timer, now.Mono)
}

// Release says that the decision is no longer live. isShared means that another member may still have GO.
func (t *Timers) Release(now clock.Now, isShared bool) {
	if t.isLive = false; t.state.isOpen() {
		t.state = stateClosed
	}
	if !isShared {
		t.monitor.removeTimers(t)
	} else if t.state == stateClosed {
		t.activate(now)
	} else {
		t.monitor.queue.Expedite(&t.timer, max(t.quietAt, now.Mono+exchangeTime))
	}
}

// GetID returns the decision's ID.
func (t *Timers) GetID() decision.ID { return t.id }

// GetCreatedAt returns the decision's creation on the monotonic clock.
func (t *Timers) GetCreatedAt() time.Duration { return t.createdAt }

// GetMargin returns how much earlier than GetCreatedAt, beyond MaxClockError, the creation may have been.
func (t *Timers) GetMargin() time.Duration { return t.margin }

// GetWindowEnd returns the last time at which execute may be handed over.
func (t *Timers) GetWindowEnd() time.Duration {
	return t.getDueAt() + decision.ExecuteWindow - t.margin
}

// getLastWindowEnd returns when the window of any member has closed, if its timers agree with these.
func (t *Timers) getLastWindowEnd() time.Duration {
	return t.getDueAt() + t.progress.Skew + decision.ExecuteWindow + t.monitor.getTolerance()
}

// IsRebooted reports whether the decision is from before the boot.
func (t *Timers) IsRebooted() bool { return t.isRebooted }

// IsUnconfirmed reports whether only wall clocks date such a decision, which forbids execute.
func (t *Timers) IsUnconfirmed() bool { return t.state <= stateUnconfirmed }

// IsResultKnown reports whether another member holds a result of this one.
func (t *Timers) IsResultKnown() bool { return t.isResultKnown }

// ClassifyClocks returns the worse state of the station's clock and of the clock that the timers imply.
func (t *Timers) ClassifyClocks(now clock.Now) ClockState {
	byWallClock, _ := t.monitor.ClassifyClock(now)
	byTimers, _ := t.monitor.ClassifyClock(t.readClock(now))
	return max(byWallClock, byTimers)
}

// CheckWait reports whether a member whose time of execution has come must wait for other stations.
func (t *Timers) CheckWait(now clock.Now) bool {
	m, fullWindowEnd := t.monitor, t.getDueAt()+decision.ExecuteWindow
	switch {
	case t.IsUnconfirmed():
		return now.Mono <= max(fullWindowEnd, t.since+estimateTimeout)
	case now.Mono > t.GetWindowEnd():
		return now.Mono <= fullWindowEnd && (t.state.isAsking() || t.isImprecise()) // A quicker reply would lower the margin.
	case t.state == stateMoved:
		return true
	case t.lagFoundAt != 0 && (!m.probePeers(t.lagFoundAt) || t.checkedAt < t.lagFoundAt && m.clocks.GetWallLag(t.readClock(now)) > m.maxError):
		// A sample that waited in the socket shows only part of a pause, and a peer that is new since then shows it only by its wall clock.
		return true
	case t.lateSkewAt != 0 && now.Mono < t.lateSkewAt+exchangeTime && !m.probePeers(t.lateSkewAt):
		// A message or a sync that ended during a pause is the first event after it.
		return true
	case t.state != stateDoubted:
		return false
	case t.suspectedLag > m.getTolerance() && now.Mono+t.suspectedLag > t.GetWindowEnd():
		return true
	default:
		// Only the station's own restart or pause extends the wait. Reports of a relay's pauses could otherwise use up the window.
		return now.Mono < min(t.holdUntil, max(t.getDueAt(), m.startedAt, t.lagFoundAt)+exchangeTime)
	}
}

func (t *Timers) getDueAt() time.Duration { return t.createdAt + t.progress.DueAge }

// getEpoch returns the monotonic time of the Unix epoch by the timers.
func (t *Timers) getEpoch() time.Duration {
	return t.createdAt - getCreationTime(t.id)
}

// readClock returns now with the wall time that the timers imply.
func (t *Timers) readClock(now clock.Now) clock.Now {
	return clock.Now{Mono: now.Mono, Wall: t.id.CreatedAt().Add(now.Mono - t.createdAt)}
}

func (t *Timers) isImprecise() bool { return t.margin+t.monitor.maxError > exchangeTime }

// applySamples moves the timers by the pauses that the samples prove, and returns by how much.
func (t *Timers) applySamples(now clock.Now) (lag time.Duration) {
	m := t.monitor
	if t.state == stateProvisional {
		t.estimateByWallClock(now)
		t.advance(now)
		return 0
	}
	if m.clocks.GetLostTime() == t.lostTime || t.isSettled(now) {
		return 0
	}
	if lag = m.clocks.GetLag(t.readClock(now), t.lostTime); lag > m.maxError {
		t.lagFoundAt = now.Mono
		m.probePeers(now.Mono)
	}
	// Queued samples prove a pause in increments, and the last ones can sum to less than MaxClockError.
	if t.lagFoundAt == 0 {
		return 0
	}
	t.lostTime += lag
	t.removeLag(now, lag)
	return lag
}

func (t *Timers) removeLag(now clock.Now, lag time.Duration) {
	t.createdAt, t.suspectedLag = t.createdAt-lag, max(t.suspectedLag-lag, 0)
	t.estimate.shift(-lag)
	if !t.state.isOpen() {
		t.lag += lag
	}
	if lag > t.monitor.maxError {
		t.withdrawRecentVerification(now)
	}
}

// suspectPause asks every member, since any that agrees may have shared the pause.
func (t *Timers) suspectPause(now clock.Now, holdTime time.Duration) {
	if !t.isSettled(now) {
		t.audit.scope = scopeAll
		t.doubt(now, holdTime)
	}
}

// doubt voids the agreements so far. execute waits for a new one for up to holdTime.
func (t *Timers) doubt(now clock.Now, holdTime time.Duration) {
	t.since, t.holdUntil, t.audit.agreed = now.Mono, max(t.holdUntil, now.Mono+holdTime), 0
	switch t.withdrawRecentVerification(now); t.state {
	case stateTrusted:
		t.state = stateDoubted
	case stateExecuted:
		t.state = stateQuestioned
	}
}

func (t *Timers) correctDrift(now clock.Now) {
	divisor := time.Duration(claimedDriftDivisor)
	if t.progress.Stage == StageVoting {
		divisor = maxDriftDivisor
	}
	t.shiftAll(measureDrift(t.driftMeasuredAt, now, divisor))
	if t.driftMeasuredAt = now; t.isLive {
		t.advance(now)
	}
}

func (t *Timers) shiftAll(delay time.Duration) {
	t.estimate.shift(delay)
	if t.createdAt += delay; t.executedAt != 0 {
		t.executedAt += delay
	}
}

func (t *Timers) takeSnapshot() snapshot {
	return snapshot{t.state, t.createdAt, t.margin, t.GetCheck()}
}

// advance derives every consequence of the state and the time. It must follow each change.
func (t *Timers) advance(now clock.Now) {
	m, wakeAt := t.monitor, clock.Never
	if t.state.isOpen() {
		wakeAt = t.probeBeforeExecution(now)
	} else if t.state < stateLate {
		wakeAt = t.checkExecution(now)
	}
	if t.hasNeeds() {
		wakeAt = min(wakeAt, now.Mono+getPollInterval(now.Mono-t.since))
		if t.lacksUsableTime() {
			wakeAt = min(wakeAt, now.FindNextTime(t.getDueAt()-urgentTime))
		}
	}
	m.calls.isDirty = m.calls.isDirty || t.hasNeeds() || m.calls.isBusy
	m.queue.SetWithSlack(&t.timer, wakeAt, t.getTimerSlack())
	if isActive := t.isLive || !t.isSettled(now); isActive && !t.isActive {
		t.isActive = true
		m.active.add(t)
	} else if !isActive && t.isActive {
		t.isActive, t.since, t.possiblePauses = false, now.Mono, m.sumPossiblePauses()
		m.active.remove(t)
	}
	if current := t.takeSnapshot(); current != t.published {
		t.published, m.output.Changed = current, append(m.output.Changed, t)
	}
}

// getTimerSlack is zero while anything is in doubt.
func (t *Timers) getTimerSlack() time.Duration {
	switch {
	case t.hasNeeds():
		return 0
	case t.state == stateTrusted:
		return probeTimerSlack
	case t.state == stateExecuted || t.state == stateVerified:
		return verificationTimerSlack
	default:
		return 0
	}
}

// probeBeforeExecution runs probeSchedule, and returns its next time.
func (t *Timers) probeBeforeExecution(now clock.Now) (wakeAt time.Duration) {
	if t.probedUntil == clock.Never {
		return clock.Never
	}
	m, dueAt, previous := t.monitor, t.getDueAt(), t.probedUntil
	hasReached := func(lead time.Duration) bool { return previous < dueAt-lead && dueAt-lead <= now.Mono }
	t.probedUntil, wakeAt = now.Mono, now.FindNextTime(dueAt-lastCheckLead)
	probes, freshLead := probeSchedule[:], 2*exchangeTime
	if m.linkDelay > 0 {
		// The reply to the second probe would miss the last check, so a slow link gets one more, as late as its round trip allows.
		lead := lastCheckLead + exchangeTime + m.linkDelay
		freshLead = lead + exchangeTime/2
		probes = append(probes, probeTime{lead, lead})
	}
	for _, probe := range probes {
		if wakeAt = min(wakeAt, now.FindNextTime(dueAt-probe.lead)); hasReached(probe.lead) {
			m.probePeers(dueAt - probe.freshLead)
		}
	}
	if hasReached(lastCheckLead) && !m.clocks.CanProvePause(t.checkedAt, dueAt-freshLead) {
		t.doubt(now, 0)
	}
	return wakeAt
}

func getPollInterval(elapsed time.Duration) time.Duration {
	return min(max(elapsed/2, minPollInterval), maxPollInterval)
}

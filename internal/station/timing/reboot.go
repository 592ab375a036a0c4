package timing

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Machines that reboot together can come back with one wrong wall clock, and confirm it to each other. So a rebooted
// member executes only by the age that a station gives which has kept its time since before the decision.

// externalEstimate is what stations that did not reboot have shown of a decision's creation.
type externalEstimate struct {
	creationRange
	// isByTimers is false if the range comes from wall clocks, which can confirm the own one but not correct it.
	isByTimers bool
	// settleTime is how early the timers may be without revealing the threshold.
	settleTime time.Duration
}

// EstimateCreationTime returns the monotonic creation time of a decision from before the start that is not live.
func (m *Monitor) EstimateCreationTime(now clock.Now, spec *decision.Spec) time.Duration {
	if t := m.all.find(spec.ID); t != nil && !t.isRebooted && !t.mayLackPause() {
		return t.createdAt
	}
	createdAt, _, _ := m.dateByWallClock(now, spec.ID, spec.Deadline-spec.SettleAt)
	return createdAt
}

// HasProvisionalTimers reports whether further clock samples may replace the timers of a decision from before the boot.
func (m *Monitor) HasProvisionalTimers() bool {
	return slices.ContainsFunc(m.active, func(t *Timers) bool { return t.state == stateProvisional })
}

// dateByWallClock trusts the wall clock only as far as peers confirm it. Until they do, the start is the latest possible creation.
func (m *Monitor) dateByWallClock(now clock.Now, id decision.ID, settleTime time.Duration) (createdAt, margin time.Duration, isDated bool) {
	corrected := m.CorrectClock(now)
	clockState, offset := m.ClassifyClock(corrected)
	// A single peer may share the error, so a quorum gets a moment to answer first.
	if clockState != ClockConfirmed || !m.origin.IsDated && now.Mono < m.startedAt+m.getTolerance() {
		return m.startedAt, 0, false
	}
	margin = max(offset.MaxLead-settleTime, 0)
	return corrected.ToMono(id.CreatedAt()) + margin, margin, true
}

func (t *Timers) estimateByWallClock(now clock.Now) {
	m, wasUndated := t.monitor, t.createdAt == t.monitor.startedAt
	var isDated bool
	t.createdAt, t.margin, isDated = m.dateByWallClock(now, t.id, t.estimate.settleTime)
	if t.state, t.lostTime = stateProvisional, m.clocks.GetLostTime(); isDated && t.margin == 0 && m.origin.IsDated {
		t.state = stateUnconfirmed
	}
	if isDated && wasUndated {
		t.since = now.Mono // The station has a peer again, which ends the backoff.
	}
}

// lacksUsableTime reports whether a rebooted member could not execute, or only in a short window.
func (t *Timers) lacksUsableTime() bool {
	return t.isRebooted && t.state.isOpen() && (t.IsUnconfirmed() || t.margin > exchangeTime)
}

// adoptEstimate sets the timers of a rebooted member from a reply.
func (t *Timers) adoptEstimate(now clock.Now, o *observation) {
	m, known := t.monitor, &t.estimate
	observed, isByTimers := o.getBestRange()
	byWallClock := m.CorrectClock(now).ToMono(t.id.CreatedAt())
	fitsWallClock := byWallClock >= observed.earliest-m.maxError && byWallClock <= observed.latest+m.maxError && byWallClock < m.startedAt-m.maxError
	switch {
	case !isByTimers && (known.isByTimers || !o.hasKeptTime || !fitsWallClock):
		return
	case t.IsUnconfirmed() || isByTimers && !known.isByTimers || observed.latest < known.earliest:
		known.creationRange, known.isByTimers, t.lostTime = observed, isByTimers, m.clocks.GetLostTime()
	case observed.earliest <= known.latest:
		known.earliest, known.latest = max(known.earliest, observed.earliest), min(known.latest, observed.latest)
	case observed.earliest > known.latest+m.getTolerance():
		return // The sender has been paused.
	}
	// A right wall clock stays in use. Neither end of the window can be more than MaxClockError outside the sender's.
	t.createdAt = min(max(byWallClock, known.earliest, known.latest-m.maxError), known.latest)
	if t.margin = max(t.createdAt-known.earliest-m.maxError, 0); t.IsUnconfirmed() {
		t.state = stateDoubted
	}
	// A sender that is behind the wall clock may have been paused and not know it yet, so the requests go on.
	if o.sentAt >= t.since && observed.getWidth() <= 2*exchangeTime && byWallClock >= known.earliest-m.getTolerance() {
		t.recordAgreement(o)
	}
}

package timing

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// Config is what a Monitor needs of its process. Clocks and RPC are passive, and the transport feeds both.
type Config struct {
	Self          *fleet.Station
	Fleet         *fleet.Fleet
	Clocks        *clockoffset.Estimator
	RPC           *rpc.Endpoint
	ClockID       decision.ClockID
	MaxClockError time.Duration
}

// Origin is what the station knows so far of its own start.
type Origin struct {
	Disk DiskHistory
	// IsDated means that peers have checked the time of the start.
	IsDated bool
}

// Output is the work that the Monitor leaves to its caller.
type Output struct {
	// Changed has the timers whose creation time, window or Check may differ.
	Changed []*Timers
	// Probes are the peers to get an acknowledgement from.
	Probes []fleet.StationID
	// Invitations were held, and have proven newer than the process.
	Invitations []*wire.Invitation
	// HasNewPause means that the station may have been paused, so a relay should exchange clock samples with its members.
	HasNewPause bool
}

func (o *Output) isEmpty() bool {
	return len(o.Changed)+len(o.Probes)+len(o.Invitations) == 0 && !o.HasNewPause
}

// Monitor holds the timers of one process. It is not safe for concurrent use.
type Monitor struct {
	clocks   *clockoffset.Estimator
	clockID  decision.ClockID
	maxError time.Duration
	towers   towerMap
	calls    callTable
	join     joinCheck

	startedAt time.Duration
	origin    Origin
	steps     stepDetector
	// linkDelay is how much longer than exchangeTime a probe of the relay may take. It is zero except on a slow link.
	linkDelay time.Duration

	// all has every Timers, and active those that are live or whose execution may still be questioned.
	all, active timersList
	queue       clock.Timers
	driftTimer  clock.Timer

	// handledOwn and handledReported are the paused times that have been taken as a sign.
	handledOwn, handledReported time.Duration
	// pauseSignAt and reportedAt are the last sign of a pause and the last report of one, or zero.
	pauseSignAt, reportedAt time.Duration

	output Output
}

// New returns the Monitor of a process that starts at now.
func New(now clock.Now, config Config) *Monitor {
	m := &Monitor{
		clocks: config.Clocks, clockID: config.ClockID, maxError: config.MaxClockError,
		towers:    towerMap{self: config.Self, fleet: config.Fleet},
		calls:     callTable{endpoint: config.RPC, byPeer: map[fleet.StationID]*peerCall{}},
		startedAt: now.Mono, steps: stepDetector{steadySince: now.Mono, reference: now},
	}
	m.driftTimer.Fire = m.correctDrift
	m.calls.timer.Fire = func(clock.Now) { m.calls.isDirty = true }
	return m
}

// SetFleet replaces the fleet.
func (m *Monitor) SetFleet(self *fleet.Station, f *fleet.Fleet) {
	m.towers = towerMap{self: self, fleet: f}
}

// SetOrigin takes what the station has learned of its start.
func (m *Monitor) SetOrigin(origin Origin) {
	m.calls.isDirty = m.calls.isDirty || origin != m.origin
	m.origin = origin
}

// SetRoundTrip takes the mean round trip to the relay, so that a slow link does not count as a silent one.
func (m *Monitor) SetRoundTrip(roundTrip time.Duration) {
	m.linkDelay = min(max(2*roundTrip-exchangeTime, 0), maxLinkDelay)
}

// Advance runs what is due, and starts and cancels calls. It must follow any other call that takes a time.
func (m *Monitor) Advance(now clock.Now) {
	m.observeWallClock(now)
	if m.queue.FireDue(now); m.calls.isDirty {
		m.scheduleCalls(now)
	}
}

// observeWallClock takes a step for a possible pause or jump of the monotonic clock, which only new samples can show.
func (m *Monitor) observeWallClock(now clock.Now) {
	m.output.HasNewPause = m.steps.observeClock(now) || m.output.HasNewPause
}

// GetWakeTime returns the monotonic time at which to call Advance.
func (m *Monitor) GetWakeTime() time.Duration {
	if m.calls.isDirty || !m.output.isEmpty() {
		return 0
	}
	return m.queue.GetNext()
}

// TakeOutput returns the pending work, if there is any.
func (m *Monitor) TakeOutput() (output Output, found bool) {
	output, m.output = m.output, Output{}
	return output, !output.isEmpty()
}

// getTolerance returns how far two members' timers can differ without a fault.
func (m *Monitor) getTolerance() time.Duration { return 2 * m.maxError }

// ApplySamples takes the clock samples that have arrived since its last call.
func (m *Monitor) ApplySamples(now clock.Now) {
	own, reported := m.clocks.GetPossiblePausedTime(), m.clocks.GetReportedPausedTime()
	ownGain, isReported := own-m.handledOwn, reported-m.handledReported > m.maxError
	if ownGain > m.maxError {
		m.handledOwn, m.pauseSignAt, m.output.HasNewPause = own, now.Mono, true
	}
	if isReported {
		m.handledReported, m.pauseSignAt, m.reportedAt, m.calls.isDirty = reported, now.Mono, now.Mono, true
	}
	for _, t := range slices.Clone(m.active) {
		switch lag := t.applySamples(now); {
		case isReported || ownGain-lag > m.maxError:
			t.suspectPause(now, decision.ExecuteWindow)
		case ownGain > m.maxError || lag > m.maxError:
			t.suspectPause(now, 0) // The samples have explained it, and CheckWait has them confirmed.
		case lag == 0 && (t.state != stateExecuted || now.Mono < t.executedAt+exchangeTime):
			continue
		}
		t.advance(now)
	}
	// The sample may end an isolation.
	m.calls.isDirty = m.calls.isDirty || m.calls.isIsolated
}

// isPauseKnown reports whether a recent sign of a pause preceded the time at.
func (m *Monitor) isPauseKnown(at time.Duration) bool {
	return m.pauseSignAt != 0 && m.pauseSignAt <= at && at < m.pauseSignAt+pauseSignLifetime
}

// spreadLag applies to all timers that a member has moved those of source by lag. Their own members may have shared the
// pause, so they do not move. But they do not execute without a reply if that would be outside the window.
func (m *Monitor) spreadLag(now clock.Now, source *Timers, lag time.Duration) {
	isNewPause := !m.isPauseKnown(now.Mono)
	if isNewPause {
		m.pauseSignAt = now.Mono
	}
	for _, t := range slices.Clone(m.active) {
		if isNewPause {
			t.suspectPause(now, decision.ExecuteWindow)
			t.advance(now)
		}
		// Level 1 needs the member's claim, and so a clock check of its timers.
		if t.state == stateDoubted && t.group.spansTowers && !t.isRebooted && source.progress.Stage >= StageLevels {
			t.suspectedLag = max(t.suspectedLag, min(lag, t.getEpoch()-source.getEpoch()))
		}
	}
}

// probePeers reports whether the samples would show any pause before since. If not, it asks for new ones.
func (m *Monitor) probePeers(since time.Duration) (areFresh bool) {
	stale := m.clocks.ListStalePeers(since)
	m.output.Probes = append(m.output.Probes, stale...)
	return len(stale) == 0
}

func (m *Monitor) hasContactSince(since time.Duration) bool {
	return m.clocks.CanProvePause(clock.Never, since)
}

// sumPossiblePauses only grows, by every pause that the station may have had.
func (m *Monitor) sumPossiblePauses() time.Duration {
	return m.clocks.GetPossiblePausedTime() + m.clocks.GetReportedPausedTime()
}

func (m *Monitor) addTimers(now clock.Now, t *Timers) {
	if previous := m.all.find(t.id); previous != nil {
		m.removeTimers(previous)
	}
	if len(m.all) >= maxTimersCount {
		if index := slices.IndexFunc(m.all, func(other *Timers) bool { return !other.isActive }); index >= 0 {
			m.removeTimers(m.all[index])
		}
	}
	m.all.add(t)
	m.queue.Expedite(&m.driftTimer, now.Mono+driftInterval)
}

func (m *Monitor) removeTimers(t *Timers) {
	t.state, t.isActive = stateClosed, false
	m.queue.Set(&t.timer, clock.Never)
	m.all.remove(t)
	m.active.remove(t)
}

// correctDrift also removes the timers whose retention has passed.
func (m *Monitor) correctDrift(now clock.Now) {
	m.all = slices.DeleteFunc(m.all, func(t *Timers) bool { return !t.isActive && now.Mono-t.since > retentionTime })
	for _, t := range m.all {
		t.correctDrift(now)
	}
	if len(m.all) > 0 {
		m.queue.Set(&m.driftTimer, now.Mono+driftInterval)
	}
}

// timersList is sorted by key.
type timersList []*Timers

func (l timersList) search(id decision.ID) (index int, found bool) {
	return slices.BinarySearchFunc(l, id, func(t *Timers, id decision.ID) int {
		return cmp.Or(cmp.Compare(getKey(t.id), getKey(id)), decision.CompareIDs(t.id, id))
	})
}

func (l timersList) find(id decision.ID) *Timers {
	if index, found := l.search(id); found {
		return l[index]
	}
	return nil
}

// getRange returns the timers whose keys are from first to last.
func (l timersList) getRange(first, last key) timersList {
	start, _ := slices.BinarySearchFunc(l, first, func(t *Timers, k key) int { return cmp.Compare(getKey(t.id), k) })
	count, _ := slices.BinarySearchFunc(l[start:], last, func(t *Timers, k key) int { return cmp.Or(cmp.Compare(getKey(t.id), k), -1) })
	return l[start : start+count]
}

func (l *timersList) add(t *Timers) {
	if index, found := l.search(t.id); !found {
		*l = slices.Insert(*l, index, t)
	}
}

func (l *timersList) remove(t *Timers) {
	if index, found := l.search(t.id); found {
		*l = slices.Delete(*l, index, index+1)
	}
}

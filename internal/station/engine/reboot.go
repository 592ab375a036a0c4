package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Machines that reboot together can come back with one wrong wall clock, and confirm it to each other. So a rebooted
// member executes only by the age that a station gives which has kept its time since before the decision.

const (
	// externalTimeEstimateTimeout is how long a member waits for that age if the window is already over by wall clocks.
	externalTimeEstimateTimeout = 3 * time.Second
	// urgentAgeTime is how long before the execution a member that lacks that age ends its backoff.
	urgentAgeTime = 2 * time.Second
	// maxBootSpread is how much earlier one station of a tower may start than another, after they lost power together.
	maxBootSpread = 5 * time.Minute
)

// externalTimeEstimate is what stations that did not reboot have shown of a decision's creation.
type externalTimeEstimate struct {
	creationRange
	// isByTimers is false if the range comes from wall clocks, which can confirm the own one but not correct it.
	isByTimers bool
}

// hasKeptTimeSince reports whether the station's wall clock can vouch to requester for a decision that it dates createdAt.
func (e *Engine) hasKeptTimeSince(now clock.Now, createdAt time.Duration, requester fleet.StationID) bool {
	if !e.isInOtherTower(requester) {
		createdAt -= maxBootSpread // A clock that is slow since a reboot can date the decision after it.
	}
	state, _ := e.classifyClock(now)
	e.wallSteps.observeClock(now)
	return state == clockConfirmed && e.wallSteps.steadySince < createdAt
}

// adoptExternalTimeEstimate sets the timers of a rebooted member from an answer.
func (m *liveDecision) adoptExternalTimeEstimate(now clock.Now, sender fleet.StationID, answer *ageMessage, observed creationRange) {
	e, check, maxError := m.engine, &m.ageCheck, m.engine.settings.MaxClockError
	_, isMember := m.record.Spec.FindMember(sender)
	isByTimers := isMember && answer.isByTimers
	known, byWallClock := &check.outside, e.toMono(now, answer.id.CreatedAt())
	fitsWallClock := byWallClock >= observed.earliest-maxError && byWallClock <= observed.latest+maxError && byWallClock < e.startedAt-maxError
	switch {
	case !isByTimers && (known.isByTimers || !answer.isSteady || !fitsWallClock):
		return
	case m.isUnconfirmed || isByTimers && !known.isByTimers || observed.latest < known.earliest:
		*known, m.pausedTime = externalTimeEstimate{observed, isByTimers}, e.clocks.GetPausedTime()
	case observed.earliest <= known.latest:
		known.earliest, known.latest = max(known.earliest, observed.earliest), min(known.latest, observed.latest)
	case observed.earliest > known.latest+2*maxError:
		return // The sender has been paused.
	}
	// A right wall clock stays in use. Neither end of the window can be more than maxError outside the sender's.
	m.createdAt = min(max(byWallClock, known.earliest, known.latest-maxError), known.latest)
	m.margin = max(m.createdAt-known.earliest-maxError, 0)
	m.isUnconfirmed, m.isUndated, m.isProvisional = false, false, false
	// A sender that is behind the wall clock may have been paused and not know it yet, so the requests go on.
	if answer.sentAt >= check.startedAt && observed.latest-observed.earliest <= 2*pauseCheckTime && byWallClock >= known.earliest-2*maxError {
		m.recordAgreement(sender, answer.sentAt)
	}
}

// isAwaitingExternalTimeEstimate reports whether an answer may still open the execution window of a rebooted member.
func (m *liveDecision) isAwaitingExternalTimeEstimate(now clock.Now) bool {
	latestEnd := m.getExecuteAt() + decision.ExecuteWindow
	if m.isUnconfirmed {
		return now.Mono <= max(latestEnd, m.ageCheck.startedAt+externalTimeEstimateTimeout)
	}
	return m.ageCheck.isActive && now.Mono > m.getExecuteNotAfter() && now.Mono <= latestEnd
}

func (m *liveDecision) lacksUsableTime() bool {
	return !m.hasHandedOver && (m.isUnconfirmed || m.margin > pauseCheckTime)
}

func (m *liveDecision) isAgeUrgent(now clock.Now) bool {
	if !m.hasHandedOver && now.Mono < m.ageCheck.urgentUntil {
		return true // If the budget dropped these requests, the member would execute late by the length of the pause.
	}
	return m.lacksUsableTime() && now.Mono >= m.getExecuteAt()-urgentAgeTime && now.Mono <= m.getExecuteAt()+decision.ExecuteWindow
}

// getNextUrgentRequest returns the time of the next round that ignores the backoff, or clock.Never.
func (m *liveDecision) getNextUrgentRequest(now clock.Now) time.Duration {
	if !m.lacksUsableTime() || now.Mono > m.getExecuteAt()+decision.ExecuteWindow {
		return clock.Never
	}
	return max(m.getExecuteAt()-urgentAgeTime, now.Mono+2*minAgeRequestInterval)
}

// clockReferenceCache holds the result of listClockReferences for one fleet.
type clockReferenceCache struct {
	fleet *fleet.Fleet
	lists [2][]fleet.StationID
}

// listClockReferences returns the stations to ask besides the members: the neighbours, and those of other towers. In the second
// list the towers alternate, since a whole tower may have rebooted.
func (e *Engine) listClockReferences() [2][]fleet.StationID {
	if cache := &e.clockReferences; cache.fleet != e.fleet {
		var remote []fleet.StationID
		countByTower, indexInTower := map[fleet.Tower]int{}, map[fleet.StationID]int{}
		for _, id := range e.network.ListNeighbors(len(e.fleet.Stations())) {
			if tower := e.fleet.FindByID(id).Tower; tower != e.self.Tower && countByTower[tower] < neighborCount {
				remote, indexInTower[id] = append(remote, id), countByTower[tower]
				countByTower[tower]++
			}
		}
		slices.SortStableFunc(remote, func(a, b fleet.StationID) int { return indexInTower[a] - indexInTower[b] })
		*cache = clockReferenceCache{e.fleet, [2][]fleet.StationID{e.network.ListNeighbors(neighborCount), remote}}
	}
	return e.clockReferences.lists
}

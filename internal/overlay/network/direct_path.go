package network

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// A relay may acknowledge a control message and still be unable to deliver it: while a new fleet file is being
// distributed, the destination may not know the relay, or the relay either end. So a station whose messages go unanswered
// also sends them directly, and its peer answers on the path that a message came by.

// controlPath is what a station knows of its control messages to one peer.
type controlPath struct {
	// The peer's last message came from lastHop at heardAt.
	heardAt time.Duration
	lastHop fleet.StationID
	// unansweredSince is when the first message since heardAt was sent that was no answer itself, or clock.Never.
	unansweredSince time.Duration
	// Messages also go directly until directUntil. attemptAt is the earliest time of the next attempt on a silent direct link.
	directUntil, attemptAt time.Duration
	// Until mismatchUntil the peer is known to be alive, and to use a relay that the local fleet file does not name.
	mismatchUntil time.Duration
	// contactRequestAt is the earliest time of the next requestContact.
	contactRequestAt time.Duration
	// These limit what a centre asks of the peer.
	criticalRequests, urgentRequests, otherRequests scheduler.ControlBudget
	// relayedMessages is the budget of chargeRelayLink.
	relayedMessages scheduler.ControlBudget
}

// ensureControlPath requires that peer is in the fleet.
func (r *controlRouter) ensureControlPath(peer fleet.StationID) *controlPath {
	path := r.paths[peer]
	if path == nil {
		path = &controlPath{heardAt: -controlLifetime, unansweredSince: clock.Never}
		r.paths[peer] = path
	}
	return path
}

// recordControlArrival takes in that sender has delivered a message of source to this station.
func (r *controlRouter) recordControlArrival(now clock.Now, source, sender fleet.StationID) {
	if r.config.Fleet.FindByID(source) == nil {
		return
	}
	path := r.ensureControlPath(source)
	path.heardAt, path.lastHop, path.unansweredSince = now.Mono, sender, clock.Never
	// A copy through the relays follows the direct one if they work, which ends the copies.
	if path.directUntil = 0; source == sender {
		path.directUntil = now.Mono + directPathLifetime
	}
}

// recordRelayMismatch takes in that a station that is no relay here has delivered a message of source.
func (r *controlRouter) recordRelayMismatch(now clock.Now, source fleet.StationID) {
	if r.config.Fleet.FindByID(source) != nil {
		r.ensureControlPath(source).mismatchUntil = now.Mono + directPathLifetime
	}
}

func (r *controlRouter) getDirectAttemptDelay(destination fleet.StationID) time.Duration {
	conditions, isReplaced := r.linkState.GetConditions(), false
	for _, cell := range [...]*placement.Cell{r.home, r.placement.FindAreaCell(destination)} {
		if cell == nil {
			continue
		}
		anomaly := conditions.GetAnomaly(cell.Relay.ID)
		if anomaly.IsUnreachable && !anomaly.IsReplaced {
			return outageAttemptDelay
		}
		isReplaced = isReplaced || anomaly.IsReplaced
	}
	if isReplaced || conditions.GetAnomaly(destination).IsUnreachable || r.linkState.HasRelayStoppedAdvertising() {
		return mismatchAttemptDelay
	}
	return directAttemptDelay
}

// needsDirectCopy takes in that a message to destination goes through a relay, and reports whether it also goes directly.
func (r *controlRouter) needsDirectCopy(now clock.Now, destination fleet.StationID) bool {
	path := r.ensureControlPath(destination)
	if now.Mono-path.heardAt > maxAnswerDelay {
		path.unansweredSince = min(path.unansweredSince, now.Mono)
	}
	silence, attemptDelay := max(now.Mono-path.unansweredSince, 0), r.getDirectAttemptDelay(destination)
	if now.Mono < path.mismatchUntil {
		attemptDelay = 0
	}
	switch {
	case now.Mono < path.directUntil && r.transport.EnsureLink(destination).IsReachable():
		return true
	case silence < attemptDelay || now.Mono < path.attemptAt || now.Mono < r.directAttemptAt || !r.node.AllowAlternatePeer(now):
		return false
	}
	path.attemptAt = now.Mono + min(silence/2, directPathLifetime)
	r.directAttemptAt = max(r.directAttemptAt, now.Mono-directAttemptBurst*directAttemptInterval) + directAttemptInterval
	return true
}

package timing

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// A station without its earlier records must not vote again in a decision from before its start. Slow wall clocks date such
// a decision after the start, and those of one tower confirm each other. Any of three things rules that out:
//
//   - Another tower, whose clock has not stepped, agrees with the own clock. That counts for all decisions.
//   - The initiator has said which of its decisions was the newest at some time since the start. That counts for its later ones.
//   - The initiator's timers show the decision to be newer than the process. The invitation waits for that round trip.

// DiskHistory is whether the disk has every decision that may have been open at the start.
type DiskHistory uint8

const (
	// DiskComplete has them.
	DiskComplete DiskHistory = iota
	// DiskNew looks like a first boot.
	DiskNew
	// DiskReplaced is known to have had a predecessor.
	DiskReplaced
)

type heldInvitation struct {
	*wire.Invitation
	heldAt time.Duration
}

type joinCheck struct {
	// newestOwn is the latest creation time, since the Unix epoch, of the decisions that this station has opened.
	newestOwn time.Duration
	// newestByInitiator has the peers' newestOwn.
	newestByInitiator  map[fleet.StationID]time.Duration
	hasRemoteAgreement bool
	// isInDoubt means that some invitation was dated in the future, or that its relay's clock did not confirm its date.
	// It lasts, since a repeat may come after that date, or from another relay.
	isInDoubt bool
	held      []heldInvitation
}

func getCreationTime(id decision.ID) time.Duration { return time.Duration(id.CreatedAt().UnixNano()) }

func (j *joinCheck) noteDecision(id decision.ID, self fleet.StationID) {
	if id.Initiator() == self {
		j.newestOwn = max(j.newestOwn, getCreationTime(id))
	}
}

// NoteInvitation takes every invitation. mayBeMisdated means that its relay's clock does not confirm its date.
func (m *Monitor) NoteInvitation(now clock.Now, id decision.ID, mayBeMisdated bool) {
	m.join.isInDoubt = m.join.isInDoubt || mayBeMisdated || m.CorrectClock(now).ToMono(id.CreatedAt()) > now.Mono+m.getTolerance()
}

// AdmitInvitation reports whether the station may join at once. Otherwise a later Output may return a copy of invitation.
func (m *Monitor) AdmitInvitation(now clock.Now, invitation *wire.Invitation) bool {
	j, id := &m.join, invitation.Spec.ID
	newest, isKnown := j.newestByInitiator[id.Initiator()]
	isSuspect := j.isInDoubt || m.clocks.GetMaxPeerStep() > m.maxError || m.needsRemoteClock(now) && (!isKnown || getCreationTime(id) <= newest)
	if !isSuspect || m.origin.Disk == DiskComplete || now.Mono >= m.startedAt+m.getTolerance()+invitation.Spec.Deadline {
		return true
	}
	isHeld := slices.ContainsFunc(j.held, func(held heldInvitation) bool { return held.Spec.ID == id })
	if !isHeld && len(j.held) < maxHeldInvitations && id.Initiator() != m.towers.self.ID {
		j.held, m.calls.isDirty = append(j.held, heldInvitation{new(*invitation), now.Mono}), true
	}
	return false
}

// IsAwaitingRemoteClock reports whether readiness waits for the first replies. All other towers may be out of reach.
func (m *Monitor) IsAwaitingRemoteClock(now clock.Now) bool {
	return now.Mono < m.startedAt+remoteClockTimeout && m.needsRemoteClock(now)
}

func (m *Monitor) needsRemoteClock(now clock.Now) bool {
	return m.origin.Disk == DiskReplaced && !m.join.hasRemoteAgreement && !m.towers.self.IsCentre && now.Mono < m.startedAt+decision.MaxDeadline
}

// addJoinNeeds returns when to call it again.
func (m *Monitor) addJoinNeeds(now clock.Now, needs needTable) (wakeAt time.Duration) {
	j := &m.join
	j.held, wakeAt = slices.DeleteFunc(j.held, func(held heldInvitation) bool { return now.Mono >= held.heldAt+held.Spec.VoteBy }), clock.Never
	for _, held := range j.held {
		needs.add([]fleet.StationID{held.Spec.ID.Initiator()}, nil, held.heldAt, urgencyHigh)
		wakeAt = min(wakeAt, held.heldAt+held.Spec.VoteBy)
	}
	if !m.needsRemoteClock(now) {
		return wakeAt
	}
	local, remote := m.towers.listReferences()
	if len(remote) == 0 {
		remote = local
	}
	// A further station is asked in each exchangeTime, and has until remoteClockTimeout to reply.
	turn := int((now.Mono - m.startedAt) / exchangeTime)
	for index := max(turn+1-int(remoteClockTimeout/exchangeTime), -1); index <= turn && len(remote) > 0; index++ {
		u := urgencyNormal
		if m.IsAwaitingRemoteClock(now) {
			u = urgencyHigh
		}
		needs.add([]fleet.StationID{remote[(index+1)%len(remote)]}, nil, m.startedAt+time.Duration(max(index, 0))*exchangeTime, u)
	}
	// While other towers are out of reach, only the own one can invite the station.
	if now.Mono >= m.startedAt+remoteClockTimeout/2 {
		needs.add(slices.DeleteFunc(slices.Clone(local), func(peer fleet.StationID) bool {
			_, isKnown := j.newestByInitiator[peer]
			return isKnown
		}), nil, m.startedAt, urgencyNormal)
	}
	return min(wakeAt, m.startedAt+time.Duration(turn+1)*exchangeTime)
}

func (j *joinCheck) listHeldRuns(initiator fleet.StationID) (runs runList) {
	for _, held := range j.held {
		if id := held.Spec.ID; id.Initiator() == initiator {
			runs = append(runs, run{first: getKey(id), last: getKey(id)})
		}
	}
	return runs
}

func (m *Monitor) applyJoinReply(now clock.Now, event *rpc.Event, reply *message) {
	j, peer := &m.join, event.Peer
	if m.needsRemoteClock(now) {
		_, remote := m.towers.listReferences()
		provenLag := reply.wall - time.Duration(m.CorrectClock(now).Wall.UnixNano())
		j.hasRemoteAgreement = (m.towers.isRemote(peer) || len(remote) == 0) && !reply.hasRecentStep && provenLag <= m.getTolerance() && now.Mono-event.SentAt <= estimateTimeout
		if _, isKnown := j.newestByInitiator[peer]; !isKnown && reply.knowsOwnDecisions {
			if j.newestByInitiator == nil {
				j.newestByInitiator = map[fleet.StationID]time.Duration{}
			}
			j.newestByInitiator[peer] = reply.newestOwn
		}
	}
	j.held = slices.DeleteFunc(j.held, func(held heldInvitation) bool {
		id := held.Spec.ID
		// Only the ends of a run are certain to be decisions that the initiator holds.
		index := slices.IndexFunc(reply.runs, func(r run) bool { return r.first == getKey(id) || r.last == getKey(id) })
		if id.Initiator() != peer || index < 0 || !reply.runs[index].hasClock || reply.runs[index].mayLackPause {
			return false
		}
		age := reply.getAge(id, reply.runs[index].lead)
		isNewer := event.SentAt-age-runTolerance > m.startedAt
		if isNewer {
			m.output.Invitations = append(m.output.Invitations, held.Invitation)
		}
		return isNewer || now.Mono-age <= m.startedAt
	})
}

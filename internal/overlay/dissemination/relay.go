package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
)

// relay is one decision at one relay. It carries the offer, the votes, the levels and the
// results, and serves the members of relays that fail.
type relay struct {
	node *Node
	id   decision.ID
	// isSpecWithheld keeps out members that may share a slow clock with the relay, and have lost a vote with their disks.
	isSpecWithheld bool
	phase          phase
	offer          *wire.Offer
	// route is the offer's route, and then the secondary relays and the initiator.
	route     wire.Route
	selfIndex int
	all       protocol.MemberSet
	pacer     pacer

	knowledge
	// released is the level that the members were told at releasedAt, and releaseAt when the next one is due.
	released              protocol.Level
	releasedAt, releaseAt time.Duration
	// reportAt is until when the report of a released level waits for those of other decisions.
	reportAt time.Duration
	// progressAt is when the phase or the level last changed.
	progressAt time.Duration
	isSettling bool
	// hasClockConflict means that clocks differed at some claim of level 0. A later agreement does not validate that claim.
	hasClockConflict bool
	// isEnded means that nothing is left to gather, and the relay only answers late channels.
	isEnded, isFreed bool
	// precedesDrain means that the node knew of the decision before its drain was known.
	precedesDrain bool
	// neededUntil is the earliest time at which a draining node may exit for this decision's sake.
	neededUntil time.Duration
	// needsReview means that something waits for an attempt timeout or for a link, neither of which causes an event.
	needsReview bool

	members memberTable
	// peers is indexed like route. root is nil unless the route has one; see root.go.
	root  *peerEdge
	peers []*peerEdge
	// early holds the channels that peers opened before the offer came.
	early []incoming

	endAt time.Duration
	timer clock.Timer

	failover    failover
	reservation *admission.Reservation
	// isQueued means that the invitations wait for the reservation's dispatch.
	isQueued bool
	// isDistributor means that the offer came from the initiator, and isConfirmed that its opening call has succeeded.
	isDistributor, isConfirmed bool
	// isEngaged means that a secondary relay is no longer idle, and hasReleasedSecondary that this relay no longer needs one.
	isEngaged, hasReleasedSecondary bool
	// isResumed is wire.Opening.IsResumed of any of its offers.
	isResumed bool
	// clockPeer has brought the offer, and its clock is checked again at clockCheckAt, unless that is zero.
	clockPeer    fleet.StationID
	clockCheckAt time.Duration
	// initiator is the channel that awaits the route's answer, at the distributor.
	initiator *transport.Channel
	// isVotingOver means that every YES has had time to arrive.
	isVotingOver bool
	partial      partialReport
	// publishedUnreachable is the failover.unreachable of the members' last value.
	publishedUnreachable protocol.MemberSet
	// meanLevelTime is a moving average over timedCount levels.
	meanLevelTime time.Duration
	timedCount    int
}

func (n *Node) ensureRelay(now clock.Now, id decision.ID) *relay {
	if n.relays[id] == nil && len(n.relays) < maxRelayedDecisions {
		r := &relay{node: n, id: id}
		r.timer.Fire, n.relays[id] = r.runTimer, r
		r.awaitOffer(now)
	}
	return n.relays[id]
}

// awaitOffer resets everything but the early channels.
func (r *relay) awaitOffer(now clock.Now) {
	*r = relay{node: r.node, id: r.id, early: r.early, timer: r.timer, endAt: now.Mono + placeholderLifetime}
	r.node.timers.Set(&r.timer, r.endAt)
}

func (r *relay) setPhase(now clock.Now, next phase) {
	if !r.advancePhase(now, next) {
		return
	}
	switch next {
	case phaseVotes, phaseResults:
		r.partial.renewAt, r.partial.interval = 0, 0
		r.partial.dueAt = now.Mono + max(partialReportDelay, r.pacer.LevelTime+min(r.pacer.OfferTime, maxPartialInterval))
	case phaseAllGo:
		// By then nearly every member has seen level K+1 for itself.
		r.partial.dueAt = now.Mono + r.pacer.getPeriod()
	}
	// The members of a vetoed decision are still told of it at its dispatch, unless it was never admitted.
	if next >= phaseAllGo && (!r.isQueued || next != phaseVetoed || r.veto.Veto.GetReason() == decision.ReasonRefused) {
		r.releaseReservation()
	}
	if (next == phaseAllGo || next == phaseResults) && !r.offer.Spec.Test {
		r.endAt = r.pacer.executeAt + confirmationTime
	}
}

func (r *relay) releaseReservation() {
	if r.reservation != nil {
		r.node.host.Release(r.offer, r.reservation)
		r.reservation = nil
	}
}

// takeValue merges what a member or a peer says of scope, the members that it speaks for.
func (r *relay) takeValue(now clock.Now, value wire.Value, scope protocol.MemberSet) (isNew bool) {
	before, beforePhase := r.knowledge, r.phase
	r.pacer.learnFirstCutoff(value.FirstCutoff)
	r.isExecutingEarly = r.isExecutingEarly || value.ShowsAllGo() && r.pacer.schedule.MaxSkew > 0
	switch value.Kind {
	case wire.KindLevel, wire.KindState:
		if r.isClosed() {
			r.voted |= getLevelScope(value, scope) & r.all
		} else if r.mergeLevel(now, value, scope) && r.state.Level != before.state.Level {
			r.recordLevelTime(now)
			// A level that another relay has already collected from its members is late.
			if r.state.Seen != 0 {
				r.releaseAt, r.reportAt = now.Mono, 0
			}
		}
	case wire.KindVoted:
		r.voted |= scope
	case wire.KindVotes:
		r.voted |= value.Members & r.all
	case wire.KindAllGo:
		r.setPhase(now, phaseAllGo)
	case wire.KindSwitched:
		r.switched |= scope
		r.setPhase(now, phaseResults)
	case wire.KindResults:
		r.switched, r.failed = r.switched|value.Members&r.all, r.failed|value.Failed&r.all
		r.setPhase(now, phaseResults)
	case wire.KindVeto:
		if r.phase < phaseLevels {
			r.veto = value
			r.setPhase(now, phaseVetoed)
		}
	}
	return r.knowledge != before || r.phase != beforePhase
}

// update derives every consequence of the state and the time.
func (r *relay) update(now clock.Now) {
	if r.isHub() {
		r.updateHub(now)
		return
	}
	if r.clockCheckAt != 0 {
		if r.checkCreationTime(now); !r.isSpecWithheld {
			r.members.reinviteMembers(now)
		}
	}
	if isFirst := r.releaseLevel(now); isFirst {
		if factor := r.pacer.relaxInterval(now.Mono, r.released); factor > 1 && r.reservation != nil {
			r.node.host.Relax(r.reservation, factor)
		}
	}
	if r.partial.takeRenewal(now.Mono, &r.knowledge) && !r.mayAwaitInvitations(now) {
		r.partial.knowledge = r.knowledge
	}
	r.isVotingOver = now.Mono > r.pacer.voteBy+silenceAttempts*r.pacer.getAttemptTimeout()
	r.reviewRoot(now)
	r.failover.probeOverdue(now)
	r.failover.reviewCoverage(now)
	r.answerInitiator(now)
	if r.members.publishValue(now, r.getMemberValue(now)) {
		r.publishedUnreachable = r.failover.unreachable
	}
	r.releaseSecondary(now)
	r.publishToPeers(now)
	r.finishUpdate(now, r.isComplete(now), r.partial.dueAt, r.partial.renewAt, r.getStallAt(), r.failover.getProbeAt(), r.getCloseAt(), r.clockCheckAt)
}

// mayAwaitInvitations reports whether a queue of invitations explains the missing votes. Reports of them to
// every member would then take the capacity that the queue needs.
func (r *relay) mayAwaitInvitations(now clock.Now) bool {
	return r.phase == phaseVotes && now.Mono < r.pacer.createdAt+r.pacer.OfferTime+r.pacer.LevelTime && r.node.host.IsQueueing()
}

// getMemberValue returns what the members are told now.
func (r *relay) getMemberValue(now clock.Now) wire.Value {
	isOverdue, includesSeen := now.Mono >= r.partial.dueAt, r.isSettling && r.phase < phaseAllGo && !r.areLevelsAtHub()
	switch {
	case r.phase == phaseVetoed:
		return r.veto
	case r.phase == phaseResults && r.switched == r.all:
		return wire.Value{Kind: wire.KindSwitched}
	case r.phase == phaseResults && r.switched|r.failed == r.all:
		return wire.Value{Kind: wire.KindResults, Members: r.switched, Failed: r.failed}
	case r.phase == phaseResults && (isOverdue || r.failed != 0):
		return wire.Value{Kind: wire.KindResults, Members: r.partial.switched, Failed: r.failed}
	case r.phase == phaseAllGo && (isOverdue || r.isSettling):
		return wire.Value{Kind: wire.KindAllGo}
	case r.phase == phaseResults:
		return r.members.published
	case includesSeen || r.released > 0:
		return r.getLevelValue(includesSeen)
	case r.phase == phaseVotes && r.voted == r.all && r.failover.unreachable == 0:
		return wire.Value{Kind: wire.KindVoted}
	case r.phase == phaseVotes && r.voted == r.all:
		return wire.Value{Kind: wire.KindVotes, Members: r.all, Failed: r.failover.unreachable}
	case r.phase == phaseVotes && (r.failover.unreachable != r.publishedUnreachable || r.failover.unreachable != 0 && isOverdue):
		return wire.Value{Kind: wire.KindVotes, Members: r.partial.voted, Failed: r.failover.unreachable}
	case r.failover.unreachable != 0:
		return r.members.published
	case isOverdue && r.partial.voted != 0 && r.phase == phaseVotes:
		return wire.Value{Kind: wire.KindVotes, Members: r.partial.voted}
	default:
		return r.members.published
	}
}

// recordLevelTime follows the creation of a level. Only one that waited for no period and for no missing member shows what
// the links allow. Plans have slack for an outage, and must not expect it at every level.
func (r *relay) recordLevelTime(now clock.Now) {
	if r.pacer.Hub != 0 || r.pacer.Period > 0 || r.released == 0 || r.state.Level != r.released+1 || r.failover.missingAt > r.releasedAt {
		return
	}
	// A longer stall is a fault, and says little about the next decision.
	levelTime := min(now.Mono-r.releasedAt, maxTimedLevelRatio*r.pacer.LevelTime)
	r.timedCount = min(r.timedCount+1, timedLevelCount)
	r.meanLevelTime += (levelTime - r.meanLevelTime) / time.Duration(r.timedCount)
	r.node.host.RecordLevelTime(now, r.offer, levelTime, r.meanLevelTime, r.pacer.isBehind)
}

// getCloseAt returns when the relay's reservation ends if no further level comes.
func (r *relay) getCloseAt() time.Duration {
	return min(r.getSettleAt()+r.offer.Spec.CloseAt-r.offer.Spec.SettleAt, r.pacer.settleAt)
}

// isComplete reports whether nothing is left to gather.
func (r *relay) isComplete(now clock.Now) bool {
	switch {
	case r.phase == phaseVetoed:
		return r.reservation == nil
	case r.offer.Spec.Test:
		return r.phase == phaseAllGo && now.Mono >= r.partial.dueAt
	default:
		return r.switched|r.failed == r.all
	}
}

func (r *relay) runTimer(now clock.Now) {
	switch {
	case now.Mono >= r.endAt:
		r.releaseReservation()
		r.free(now)
		r.initiator.Finish(now.Mono + finishTimeout)
		delete(r.node.relays, r.id)
		return
	case now.Mono >= r.getCloseAt():
		r.releaseReservation()
	}
	r.update(now)
}

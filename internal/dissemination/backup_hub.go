package dissemination

import (
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// A decision that is late in its last levels gets a backup hub: a member that exchanges levels with all
// the others directly, in two hops, beside the area route. Its frames are shared with no other decision,
// but few decisions are late and most have ended by then. The route's first relay starts it, from the
// capacity that its tower has to spare. Only the level and the time decide, never the threshold.

const (
	// backupWindow is the share of the rounds, at their end, in which a backup hub may start.
	backupWindow = 0.3
	// An earlier one, within earlyBackupWindow, gains less for its bytes. It must leave all but
	// earlyBackupShare of the spare capacity to the others.
	earlyBackupWindow, earlyBackupShare = 0.4, 0.4
	// With the hub a level takes backupLevelRatio of its time, after backupLeadLevels for making contact.
	backupLevelRatio = 0.8
	backupLeadLevels = 2
	// A hub is for a plan that was known to be tight. If one with a GO probability of maxBackupGo is late, or
	// levels take over maxBackupSlowdown times their planned time, the cause is a fault or a full tower.
	// Further frames would only make that worse.
	maxBackupGo       = 0.995
	maxBackupSlowdown = 1.2
)

// backupState is an exchange's part in starting a backup hub.
type backupState struct {
	// firstLevel was released at firstAt.
	firstLevel int
	firstAt    time.Duration
	// lastAt is the latest release, and squareSum the sum of the squared seconds between releases.
	lastAt    time.Duration
	squareSum float64
	// link leads to the hub once it is started, and rate is the bytes per second of its frames.
	link *transport.Link
	rate float64
}

// reviewBackupHub follows the release of a level.
func (x *exchange) reviewBackupHub(now clock.Now) {
	p, route, backup, level := &x.pacer, x.offer.Route, &x.backup, int(x.released)
	// A route with one relay has two hops already, and a guarantee must not rest on spare capacity.
	if x.key.isDirect || x.selfIndex != 0 || len(route) == 1 || route[1].Members == 0 || p.IsGuaranteed || p.Topology != wire.TopologyArea ||
		x.offer.Spec.PredictedGo >= maxBackupGo {
		return
	}
	if backup.firstLevel == 0 {
		backup.firstLevel, backup.firstAt, backup.lastAt = level, now.Mono, now.Mono
		return
	}
	elapsed, levelCount := (now.Mono - backup.lastAt).Seconds(), float64(level-backup.firstLevel)
	backup.lastAt, backup.squareSum = now.Mono, backup.squareSum+elapsed*elapsed
	mean := (now.Mono - backup.firstAt).Seconds() / levelCount
	// A decision that waits for periods can go faster by itself.
	levelTime, neededCount := mean*float64(p.LevelTime)/float64(p.getPeriod()), float64(p.rounds-level)
	// In fades the remaining levels may well take a standard deviation longer than their mean.
	deviation := math.Sqrt(max(backup.squareSum/levelCount-mean*mean, 0) * max(neededCount, 0))
	possibleCount := ((p.settleAt - now.Mono).Seconds() - deviation) / levelTime
	if backup.link == nil && x.isCreatingLevels() && neededCount <= earlyBackupWindow*float64(p.rounds) &&
		levelTime <= maxBackupSlowdown*p.LevelTime.Seconds() &&
		possibleCount < min(neededCount, backupLevelRatio*neededCount+backupLeadLevels) {
		x.startBackupHub(now, levelTime)
	}
}

func (x *exchange) isCreatingLevels() bool { return x.phase == phaseLevels && !x.isSettling }

// startBackupHub does nothing unless the tower has the capacity, and one of the relay's members is free.
func (x *exchange) startBackupHub(now clock.Now, levelTime float64) {
	n, demand := x.node, x.pacer.getLevelDemand(1, 0, true)
	n.backedUp = slices.DeleteFunc(n.backedUp, func(other *exchange) bool { return !other.isCreatingLevels() })
	rate := float64(2*len(x.members)*scheduler.FrameBytes) * n.transport.CountCopies(&demand, x.pacer.RoundTrip) / levelTime
	spareRate := n.transport.GetSpareTowerRate()
	for _, other := range n.backedUp {
		spareRate -= other.backup.rate
	}
	if rounds := float64(x.pacer.rounds); rounds-float64(x.released) > backupWindow*rounds {
		spareRate *= earlyBackupShare
	}
	link := x.chooseBackupHub()
	if link == nil || rate > spareRate {
		return
	}
	x.backup.link, x.backup.rate, n.backedUp = link, rate, append(n.backedUp, x)
	offer := *x.offer
	offer.Hubs, offer.Sealed, offer.Pace.Period = wire.Route{{Relay: link.Peer().ID, Members: x.all}}, 0, 0
	opening := wire.Opening{Role: wire.RolePeer, IsDirect: true, ID: x.key.id, Offer: &offer}
	link.Send(now, opening.Encode(), x.pacer.getStartDemand(1, 0), x.pacer.settleAt)
}

// chooseBackupHub returns the link to the free member that reaches the group soonest, or nil. The lowest
// ID wins a tie, so that the same few stations keep their sessions with the area.
func (x *exchange) chooseBackupHub() (best *transport.Link) {
	bestTime := clock.Never
	for index := range x.reachable.Indexes() {
		link := x.members[index].link
		peer := link.Peer()
		turnTime := peer.Link.Delay + peer.Link.GetSendTime(len(x.members)*scheduler.FrameBytes)
		if turnTime < bestTime && peer.ID != x.node.self && !peer.Link.Metered &&
			!slices.ContainsFunc(x.node.backedUp, func(other *exchange) bool { return other.backup.link == link }) {
			best, bestTime = link, turnTime
		}
	}
	return best
}

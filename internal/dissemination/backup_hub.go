package dissemination

import (
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/knob"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// A decision that is late gets a backup hub: a member that exchanges levels with all the others directly,
// in two hops and on an idle link, beside the area route. Its frames are shared with no other decision, so
// it starts at the last level at which it can make up the delay. Most decisions have ended by then. The
// route's first relay starts it, from the capacity that its tower has to spare. Only the level and the
// time decide, never the threshold.

const (
	// With the hub a level takes backupLevelRatio of its time, after backupLeadLevels for making contact. A busy
	// relay or a forwarded report slows only the area route, so that time is at most the planned one.
	backupLevelRatio = 0.8
	backupLeadLevels = 2
)

// backupState is an exchange's part in starting a backup hub.
type backupState struct {
	// sum and squareSum are over the seconds of levelCount levels.
	levelCount, sum, squareSum float64
	// earliestAt is the time before which no hub starts.
	earliestAt time.Duration
	// link leads to the hub once it is started, and rate is the bytes per second of its frames.
	link *transport.Link
	rate float64
}

// reviewBackupHub follows the release of a level, which came elapsed after the one before.
func (x *exchange) reviewBackupHub(now clock.Now, elapsed time.Duration) {
	p, route, backup, level := &x.pacer, x.offer.Route, &x.backup, int(x.released)
	// A route with one relay has two hops already, and a guarantee must not rest on spare capacity.
	if x.key.isDirect || x.selfIndex != 0 || len(route) == 1 || route[1].Members == 0 || !p.IsLossy || !knob.B("backup") || p.Topology != wire.TopologyArea {
		return
	}
	// A stall is a fault, and says little about the remaining levels. It leaves a backlog, to which a hub's
	// handshakes would add. The first level may have followed one.
	stallTime := clock.Scale(p.getPeriod(), stallLevels)
	if backup.levelCount == 0 || elapsed > stallTime {
		backup.earliestAt = now.Mono + recoveryTime
	}
	seconds := min(elapsed, stallTime).Seconds()
	backup.levelCount, backup.sum, backup.squareSum = backup.levelCount+1, backup.sum+seconds, backup.squareSum+seconds*seconds
	mean := backup.sum / backup.levelCount
	// A decision that waits for periods can go faster by itself.
	levelTime, neededCount := mean*float64(p.LevelTime)/float64(p.getPeriod()), float64(p.rounds-level)
	// In fades the remaining levels may well take a standard deviation longer than their mean.
	deviation := math.Sqrt(max(backup.squareSum/backup.levelCount-mean*mean, 0) * max(neededCount, 0))
	timeLeft, hubLevelTime := (p.settleAt-now.Mono).Seconds()-deviation, backupLevelRatio*min(p.LevelTime.Seconds(), levelTime)
	if backup.link == nil && x.isCreatingLevels() && neededCount > 0 && now.Mono >= backup.earliestAt &&
		timeLeft < min(neededCount*levelTime, neededCount*hubLevelTime+backupLeadLevels*levelTime) {
		// Each level that the hub gains holds the threshold with a probability of 1/neededCount. A hub that
		// gains less for its bytes must leave more of the spare capacity to others.
		x.startBackupHub(now, hubLevelTime, min((1-hubLevelTime/levelTime)*float64(p.rounds)/neededCount, 1))
	}
}

func (x *exchange) isCreatingLevels() bool { return x.phase == phaseLevels && !x.isSettling }

// startBackupHub does nothing unless the hub fits spareShare of the tower's spare capacity, and one of the
// relay's members is free and has a link that can carry it.
func (x *exchange) startBackupHub(now clock.Now, levelTime, spareShare float64) {
	n, demand := x.node, x.pacer.getLevelDemand(1, 0, true)
	n.backedUp = slices.DeleteFunc(n.backedUp, func(other *exchange) bool { return !other.isCreatingLevels() })
	rate := float64(2*len(x.members)*scheduler.FrameBytes) * n.transport.CountCopies(&demand, x.pacer.RoundTrip) / levelTime
	spareRate := n.transport.GetSpareTowerRate()
	for _, other := range n.backedUp {
		spareRate -= other.backup.rate
	}
	link := x.chooseBackupHub()
	// A tower has room for only a few hubs. Rounding their number down would leave much of it unused.
	if link == nil || rate/2 > spareShare*spareRate {
		return
	}
	if directionRate := rate / 2; directionRate > scheduler.GetPacedRate(link.Peer().Link.Rate) {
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

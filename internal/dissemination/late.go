package dissemination

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// lateQueue holds the offers that a fault has delayed. A returning tower brings hundreds at once, more
// than its relays can start in time. They take only part of the link, so that new decisions are not
// refused. The one with the most time left goes first: every offer costs the same, and the others are
// less likely to reach their thresholds.
type lateQueue struct {
	// exchanges is in order of settleAt.
	exchanges []*exchange
	// busyUntil is when the messages of the offers that have left the queue have had their time.
	busyUntil time.Duration
	timer     clock.Timer
}

// deferStart keeps the invitations and offers of x back until it leaves the queue.
func (n *Node) deferStart(now clock.Now, x *exchange) {
	q := &n.lateQueue
	for len(q.exchanges) > 0 && !q.exchanges[0].isLive() {
		q.exchanges = slices.Delete(q.exchanges, 0, 1)
	}
	index, _ := slices.BinarySearchFunc(q.exchanges, x, func(a, b *exchange) int { return cmp.Compare(a.pacer.settleAt, b.pacer.settleAt) })
	q.exchanges, x.isDeferred, q.timer.Fire = slices.Insert(q.exchanges, index, x), true, n.startDeferred
	n.timers.Set(&q.timer, max(now.Mono, q.busyUntil))
}

func (n *Node) startDeferred(now clock.Now) {
	q := &n.lateQueue
	for len(q.exchanges) > 0 && q.busyUntil <= now.Mono {
		last := len(q.exchanges) - 1
		x := q.exchanges[last]
		q.exchanges = slices.Delete(q.exchanges, last, last+1)
		if !x.isDeferred || !x.isLive() || x.phase != phaseVotes || now.Mono > x.pacer.voteBy {
			continue
		}
		messageCount := (x.served & x.offer.Sealed).Count()
		if x.isDistributor {
			messageCount += len(x.offer.Route) - 1
		}
		sendTime := n.transport.FindLink(n.self).Peer().Link.GetSendTime(messageCount * lateMessageBytes)
		q.busyUntil = now.Mono + clock.Scale(sendTime, 1/lateShare)
		x.endDeferral(now)
		x.update(now)
	}
	if len(q.exchanges) > 0 {
		n.timers.Set(&q.timer, q.busyUntil)
	}
}

// endDeferral invites the relay's members.
func (x *exchange) endDeferral(now clock.Now) {
	x.isDeferred = false
	x.serveMembers(now, x.served)
}

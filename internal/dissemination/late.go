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
	// relays is in order of settleAt.
	relays []*relay
	// busyUntil is when the messages of the offers that have left the queue have had their time.
	busyUntil time.Duration
	timer     clock.Timer
}

// deferStart keeps the invitations and offers of r back until it leaves the queue.
func (n *Node) deferStart(now clock.Now, r *relay) {
	q := &n.lateQueue
	for len(q.relays) > 0 && q.relays[0].isFreed {
		q.relays = slices.Delete(q.relays, 0, 1)
	}
	index, _ := slices.BinarySearchFunc(q.relays, r, func(a, b *relay) int { return cmp.Compare(a.pacer.settleAt, b.pacer.settleAt) })
	q.relays, r.isDeferred, q.timer.Fire = slices.Insert(q.relays, index, r), true, n.startDeferred
	n.timers.Set(&q.timer, max(now.Mono, q.busyUntil))
}

func (n *Node) startDeferred(now clock.Now) {
	q := &n.lateQueue
	for len(q.relays) > 0 && q.busyUntil <= now.Mono {
		last := len(q.relays) - 1
		r := q.relays[last]
		q.relays = slices.Delete(q.relays, last, last+1)
		if !r.isDeferred || r.isFreed || r.phase != phaseVotes || now.Mono > r.pacer.voteBy {
			continue
		}
		messageCount := (r.served & r.offer.Sealed).Count()
		if r.isDistributor {
			messageCount += len(r.offer.Route) - 1
		}
		sendTime := n.transport.FindLink(n.self).Peer().Link.GetSendTime(messageCount * lateMessageBytes)
		q.busyUntil = now.Mono + clock.Scale(sendTime, 1/lateShare)
		r.endDeferral(now)
		r.update(now)
	}
	if len(q.relays) > 0 {
		n.timers.Set(&q.timer, q.busyUntil)
	}
}

// endDeferral invites the relay's members.
func (r *relay) endDeferral(now clock.Now) {
	r.isDeferred = false
	r.serveMembers(now, r.served)
}

package transport

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// item is something that the peer has yet to acknowledge: a channel's value, or a message's fragment.
type item struct {
	demand scheduler.Demand
	// isPending is false once the item needs no more frames. isListed means that Link.items holds it.
	isPending, isListed bool
	// copyCount counts the frames since the value was set, or was last found to be lost.
	copyCount  int
	carriers   carrierSet
	lastSentAt time.Duration
	// Exactly one of channel and fragment is set.
	channel  *Channel
	fragment *wire.Fragment
	// expiresAt, unless zero, is when a finished channel gives up.
	expiresAt time.Duration
}

func (it *item) restart(demand scheduler.Demand) {
	it.demand, it.isPending, it.copyCount, it.carriers = demand, true, 0, carrierSet{}
}

func (it *item) isFlip() bool { return it.channel != nil && it.channel.out.isFlip }

// isSendable is false for the value of a channel whose opening message is still queued.
func (it *item) isSendable() bool {
	return it.isPending && (it.channel == nil || it.channel.handle != 0)
}

func (it *item) needsCopy(redundancy *scheduler.Redundancy) bool {
	// Behind a long queue a link has hundreds of unacknowledged entries, and their copies would fill every frame.
	if it.copyCount > 0 && it.channel != nil && !it.isFlip() && it.channel.link.load.IntervalScale >= scheduler.CongestedIntervalScale {
		return false
	}
	return redundancy.NeedsCopy(&it.demand, it.copyCount, it.channel != nil)
}

// addItem lists an item that has just been restarted, and makes the link due for it.
func (l *Link) addItem(now time.Duration, it *item) {
	if !it.isListed {
		it.isListed, l.items = true, append(l.items, it)
	}
	l.expedite(now, &it.demand)
}

// expedite makes the link due for the first copy of a value.
func (l *Link) expedite(now time.Duration, demand *scheduler.Demand) {
	spacing := l.getRedundancy().GetSpacing(demand, 0, l.limitIntervalScale(l.getIntervalScale(now), demand))
	l.wakeBy(max(now, demand.DueAt, l.getSlot(spacing+demand.Linger)), spacing)
}

// sweepItems drops the items that are done, and returns when the link must next send for the others
// and at what spacing.
func (l *Link) sweepItems(now time.Duration) (dueAt, spacing time.Duration) {
	redundancy, intervalScale, timeout := l.getRedundancy(), l.getIntervalScale(now), l.path.getTimeout()
	dueAt, spacing = clock.Never, clock.Never
	kept := l.items[:0]
	for _, it := range l.items {
		if it.expiresAt != 0 && it.expiresAt <= now {
			it.channel.Close()
		}
		it.isListed = it.isPending
		if !it.isPending {
			continue
		}
		kept = append(kept, it)
		if !it.isSendable() {
			continue
		}
		if !it.needsCopy(redundancy) {
			if timeoutAt := it.lastSentAt + timeout + it.demand.AckDelay; timeoutAt > now+earlySend {
				dueAt = min(dueAt, timeoutAt)
				continue
			}
			// Where loss is rare, silence means a queue, and a repeated message would lengthen it. A probe finds out.
			if it.fragment != nil && redundancy.Probability < rareLoss && l.ackedEnd <= it.carriers.last {
				dueAt = min(dueAt, now+timeout)
				continue
			}
			it.copyCount, l.isAckOverdue = 0, true
		}
		itemScale := l.limitIntervalScale(intervalScale, &it.demand)
		itemSpacing := redundancy.GetSpacing(&it.demand, it.copyCount, itemScale)
		if now >= l.overdueAt {
			itemSpacing = redundancy.GetOverdueSpacing(&it.demand, it.copyCount, itemScale)
		}
		dueAt, spacing = min(dueAt, max(it.demand.DueAt, l.getSlot(itemSpacing+it.demand.Linger))), min(spacing, itemSpacing)
	}
	clear(l.items[len(kept):])
	l.items = kept
	return dueAt, spacing
}

// ackItems takes an acknowledgement. An item whose last frame was sent before lostBefore is lost if
// it is not acknowledged.
func (l *Link) ackItems(now time.Duration, largest, arrived uint64, ackWidth int, lostBefore time.Duration) {
	for _, it := range l.items {
		switch {
		case !it.isPending:
		case it.carriers.hasArrived(largest, arrived):
			it.isPending = false
			if it.fragment != nil {
				l.outbox.inFlightBytes -= len(it.fragment.Body)
			} else if it.channel.isFinal {
				it.channel.Close()
			}
		case it.copyCount > 0 && it.lastSentAt < lostBefore && largest-it.carriers.last <= uint64(ackWidth):
			it.copyCount = 0
			l.expedite(now, &it.demand)
		}
	}
}

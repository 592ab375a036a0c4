package transport

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// item is something that the peer has yet to acknowledge: a channel's value, or a message's fragment.
type item struct {
	demand scheduler.Demand
	// isPending is false once the item needs no more frames. isListed means that outbox.items holds it.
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
	// neededUntil, unless zero, is when the message of a fragment expires. The fragment stays, since it has a sequence number.
	neededUntil time.Duration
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
	if it.copyCount > 0 && it.channel != nil && !it.isFlip() && it.channel.link.pacer.load.IntervalScale >= scheduler.CongestedIntervalScale {
		return false
	}
	return redundancy.NeedsCopy(&it.demand, it.copyCount, it.channel != nil)
}

// addItem lists an item that has just been restarted, and makes the link due for it.
func (o *outbox) addItem(now time.Duration, it *item) {
	if !it.isListed {
		it.isListed, o.items = true, append(o.items, it)
	}
	o.pacer.expedite(now, &it.demand)
}

// sweepItems drops the items that are done, and returns when the link must next send for the others
// and at what spacing.
func (o *outbox) sweepItems(now time.Duration, ackedEnd uint64, isOverdue bool) (dueAt, spacing time.Duration) {
	redundancy, intervalScale, timeout := o.pacer.redundancy, o.pacer.getIntervalScale(now), o.pacer.paths.active.getTimeout()
	dueAt, spacing = clock.Never, clock.Never
	kept := o.items[:0]
	for _, it := range o.items {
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
			if it.fragment != nil && redundancy.Probability < rareLoss && ackedEnd <= it.carriers.last {
				dueAt = min(dueAt, now+timeout)
				continue
			}
			it.copyCount, o.isAckOverdue = 0, true
		}
		itemScale := o.pacer.limitIntervalScale(intervalScale, &it.demand)
		itemSpacing := redundancy.GetSpacing(&it.demand, it.copyCount, itemScale)
		if isOverdue {
			itemSpacing = redundancy.GetOverdueSpacing(&it.demand, it.copyCount, itemScale)
		}
		dueAt, spacing = min(dueAt, max(it.demand.DueAt, o.pacer.getSlot(itemSpacing+it.demand.Linger))), min(spacing, itemSpacing)
	}
	clear(o.items[len(kept):])
	o.items = kept
	return dueAt, spacing
}

// ackItems takes an acknowledgement. An item whose last frame was sent before lostBefore is lost if
// it is not acknowledged.
func (o *outbox) ackItems(now time.Duration, largest, arrived uint64, ackWidth int, lostBefore time.Duration) {
	for _, it := range o.items {
		switch {
		case !it.isPending:
		case it.carriers.hasArrived(largest, arrived):
			it.isPending = false
			if it.fragment != nil {
				o.inFlightBytes -= len(it.fragment.Body)
			} else if it.channel.isFinal {
				it.channel.Close()
			}
		case it.copyCount > 0 && it.lastSentAt < lostBefore && largest-it.carriers.last <= uint64(ackWidth):
			it.copyCount = 0
			o.pacer.expedite(now, &it.demand)
		}
	}
}

// hasNeededItem reports whether some item is a reason to probe a suspected peer.
func (o *outbox) hasNeededItem(now time.Duration) bool {
	return slices.ContainsFunc(o.items, func(it *item) bool { return it.neededUntil == 0 || now < it.neededUntil })
}

func (o *outbox) hasUnackedItem() bool {
	return slices.ContainsFunc(o.items, func(it *item) bool { return it.isPending && it.carriers.bits != 0 })
}

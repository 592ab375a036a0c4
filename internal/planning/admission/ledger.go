package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

// Ledger is the reservations of one relay. Each holds from the offer on, so the load that they allow
// only falls with time, and a decision that fits now fits until its end.
type Ledger struct {
	capacity Capacity
	accounts map[fleet.StationID]*account
	// total has no Member share.
	total Shares
	// starBytes is the bytes per second of stars on the tower, and relayedBytes those of the relay itself, as measured.
	starBytes, relayedBytes float64
	queue                   dispatchQueue
	// capacityShare is the part of capacity that the scheduler has found to exist.
	capacityShare, frameRatio float64
	// guaranteedCount counts the reservations without Cost.IsLossy.
	guaranteedCount  int
	reservationCount int
	// busyUntil is until when a decision that barely fitted, or did not, makes the relay report that it is queueing.
	busyUntil time.Duration
	// messages is the admitted work that has left the queue.
	messages workRate
	// forecast is the memory of newLinkForecast.
	forecast linkForecast
	// trial is the memory of getFramesWith.
	trial account
}

// Reservation is a Cost that the ledger has debited.
type Reservation struct {
	id              decision.ID
	cost            Cost
	offer, deferred work
	isWaiting       bool
	// latestAt is the last time for the dispatch that keeps a guarantee, or clock.Never without one.
	latestAt time.Duration
	// entries is indexed like cost.Links.
	entries []linkEntry
}

// IsWaiting reports whether the invitations wait for DispatchNext. r may be nil.
func (r *Reservation) IsWaiting() bool { return r != nil && r.isWaiting }

// GetInvitationAt returns the time before which the link to member has no room for its invitation. r may be nil.
func (r *Reservation) GetInvitationAt(member fleet.StationID) time.Duration {
	for index := 0; r != nil && index < len(r.entries); index++ {
		if r.cost.Links[index].Peer.ID == member {
			return r.entries[index].at
		}
	}
	return 0
}

// NewLedger returns an empty ledger.
func NewLedger(capacity Capacity) *Ledger {
	l := &Ledger{capacity: capacity, capacityShare: 1, frameRatio: 1, accounts: map[fleet.StationID]*account{}, messages: newWorkRate()}
	l.updateQueue(0)
	return l
}

// replacePeers takes the links of the peers that f has. SetCapacity must follow.
func (l *Ledger) replacePeers(f *fleet.Fleet) {
	for peer, a := range l.accounts {
		a.Peer = cmp.Or(f.FindByID(peer), a.Peer)
	}
}

// SetCapacity replaces the capacity. Reservations stay.
func (l *Ledger) SetCapacity(now time.Duration, capacity Capacity) {
	l.capacity = capacity
	// Sorting keeps the rounding of the sums deterministic.
	for _, peer := range slices.Sorted(maps.Keys(l.accounts)) {
		l.updateShares(l.accounts[peer])
	}
	l.updateQueue(now)
}

// SetMeasurements takes in that only capacityShare of the capacity exists, and the scheduler's interval scale. What
// messages leave carries the frames at that interval scale, which limits what they can need at the reserved intervals.
func (l *Ledger) SetMeasurements(now time.Duration, capacityShare, intervalScale float64) {
	usage := l.GetUsage(now)
	// Plans that allow for a queue hide it, so the relay reports one until its load has fallen too.
	if usage.IsQueueing && usage.messageLoad > queueingEnd {
		l.busyUntil = now + shareWindow
	}
	l.capacityShare, l.frameRatio = capacityShare, min((1-usage.MessageShare)*intervalScale/max(usage.FrameShare, minRate), 1)
	l.updateQueue(now)
}

// getMessageShares returns the shares at which the queue drains beside frames. Where capacity is missing
// the reserved frames no longer fit, and the prediction says how many more decisions are worth admitting.
func (l *Ledger) getMessageShares(frames Shares, isGuaranteed bool) work {
	link, tower := GetMessageShare(frames.Link), GetMessageShare(frames.Tower)
	if !isGuaranteed {
		// Only a guarantee rests on the reserved frames and needs a margin. Otherwise messages grow until the
		// interval scale is 1.
		link, tower = 1-min(frames.Link*l.frameRatio, maxLossyFrameShare), 1-min(frames.Tower*l.frameRatio, maxLossyFrameShare)
		link, tower = link*l.capacityShare, tower*l.capacityShare
	}
	limit := l.capacityShare * GetMessageShare(0)
	return work{min(link, limit), min(tower, limit)}
}

func (l *Ledger) updateQueue(now time.Duration) {
	l.queue.setShares(now, l.getMessageShares(l.total, l.guaranteedCount > 0))
}

func (l *Ledger) ensureAccount(peer *fleet.Station) *account {
	a := l.accounts[peer.ID]
	if a == nil {
		a = &account{LinkCost: LinkCost{Peer: peer}, index: len(l.accounts)}
		l.accounts[peer.ID] = a
	}
	return a
}

func (l *Ledger) updateShares(a *account) {
	shares := l.capacity.getFrameShares(&a.LinkCost, a.streamCount)
	l.total.Link += shares.Link - a.shares.Link
	l.total.Tower += shares.Tower - a.shares.Tower
	a.shares = shares
}

// applyFrames debits the frames of r for a sign of 1, and credits them for -1.
func (l *Ledger) applyFrames(r *Reservation, sign float64) {
	l.reservationCount += int(sign)
	if !r.cost.IsLossy {
		l.guaranteedCount += int(sign)
	}
	for index, entry := range r.entries {
		a := entry.account
		a.apply(&r.cost.Links[index], sign)
		l.updateShares(a)
		l.starBytes += sign * r.cost.Links[index].StarMeanRate * scheduler.FrameBytes
	}
}

// Relax multiplies the frame intervals of r by factor, which is at least 1.
func (l *Ledger) Relax(now time.Duration, r *Reservation, factor float64) {
	l.applyFrames(r, -1)
	for index := range r.cost.Links {
		link := &r.cost.Links[index]
		link.FrameRate = 1 / (factor*(1/link.FrameRate-link.Slack) + link.Slack)
	}
	l.applyFrames(r, 1)
	l.updateQueue(now)
}

// Reserve debits the cost of decision id and returns the reservation, or nil if cost does not fit and
// isForced is false.
func (l *Ledger) Reserve(now time.Duration, id decision.ID, cost Cost, isForced bool) *Reservation {
	if l.reservationCount < minHeadroomDecisions {
		cost.Headroom = 0
	}
	r := l.newReservation(id, cost)
	waitRatio := l.getWaitRatio(now, r)
	if waitRatio > queueingWaitRatio {
		l.busyUntil = now + shareWindow
	}
	if waitRatio > 1 && !isForced {
		return nil
	}
	if count := len(l.queue.waiting); waitRatio > 1 && count > 0 {
		// A forced decision must not make the admitted ones late.
		r.cost.DueAt = max(cost.DueAt, l.queue.waiting[count-1].cost.DueAt)
	}
	if waitRatio <= 1 && !cost.IsLossy {
		r.latestAt = cost.DueAt - clock.FromSeconds(r.deferred.getTime(l.queue.shares))
	}
	l.messages.add(now, r.offer)
	l.applyFrames(r, 1)
	for _, entry := range r.entries {
		l.enqueueOnLink(now, entry.account, entry.offer)
	}
	l.updateQueue(now)
	l.queue.add(r)
	if !r.isWaiting {
		l.dispatchToLinks(now, r)
	}
	return r
}

// newReservation works out the messages of cost, and debits nothing.
func (l *Ledger) newReservation(id decision.ID, cost Cost) *Reservation {
	entries := make([]linkEntry, len(cost.Links))
	for index := range entries {
		entries[index].account = l.ensureAccount(cost.Links[index].Peer)
	}
	AddExtraFrames(cost.Links, func(index int) int {
		a := entries[index].account
		return min(a.streamCount, int(a.FrameRate*cost.Links[index].RoundTrip))
	})
	for index := range entries {
		link, entry := cost.Links[index:index+1], &entries[index]
		entry.offer = l.capacity.GetOfferTimes(link).Member
		entry.deferred = l.capacity.GetMessageTimes(link).Member - entry.offer
	}
	offer, all := l.capacity.GetOfferTimes(cost.Links), l.capacity.GetMessageTimes(cost.Links)
	return &Reservation{id: id, cost: cost, latestAt: clock.Never, offer: toWork(offer), deferred: work{all.Link - offer.Link, all.Tower - offer.Tower}, entries: entries}
}

func (l *Ledger) dispatchToLinks(now time.Duration, r *Reservation) {
	l.messages.add(now, r.deferred)
	for index := range r.entries {
		entry := &r.entries[index]
		entry.at = l.enqueueOnLink(now, entry.account, entry.deferred)
		if r.latestAt != clock.Never {
			entry.at = min(entry.at, r.cost.DueAt)
		}
	}
}

// GetDispatchAt returns when DispatchNext next has a decision, or clock.Never.
func (l *Ledger) GetDispatchAt() time.Duration {
	_, dispatchAt := l.queue.findNext()
	return dispatchAt
}

// DispatchNext returns the next decision that may invite its members now.
func (l *Ledger) DispatchNext(now time.Duration) (id decision.ID, found bool) {
	if r := l.queue.dispatchNext(now); r != nil {
		l.dispatchToLinks(now, r)
		return r.id, true
	}
	return id, false
}

// Release credits a reservation, and removes it from the dispatch queue. It must be called once for each.
func (l *Ledger) Release(now time.Duration, r *Reservation) {
	l.applyFrames(r, -1)
	l.queue.remove(r)
	l.updateQueue(now)
}

package admission

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/scheduler"
)

// Ledger is the reservations of one relay. Each holds from the offer on, so the load that they allow
// only falls with time, and a decision that fits now fits until its end.
type Ledger struct {
	capacity Capacity
	accounts map[fleet.StationID]*account
	// total has no Member share.
	total Shares
	// bypassBytes is the bytes per second that cross the tower and not the relay.
	bypassBytes                        float64
	guaranteedCount, unguaranteedCount int
	isLossy                            bool
	queue                              turnQueue
	// yieldedShare is the share that levels keep when they give way to messages.
	yieldedShare float64
	// busyUntil is until when a decision that barely fitted, or did not, makes the relay report that it is queueing.
	busyUntil time.Duration
	// offers is the offers' work per second, refused ones included, and messages all admitted work.
	offers, messages workRate
	// forecast is the memory of newLinkForecast.
	forecast linkForecast
}

// Reservation is a Cost that the ledger has debited.
type Reservation struct {
	id              decision.ID
	cost            Cost
	offer, deferred work
	isWaiting       bool
	// turns is indexed like cost.Links.
	turns []linkTurn
}

// IsWaiting reports whether the invitations wait for TakeTurn. r may be nil.
func (r *Reservation) IsWaiting() bool { return r != nil && r.isWaiting }

// GetMemberTurn returns the time before which the link to member has no room for its invitation. r may be nil.
func (r *Reservation) GetMemberTurn(member fleet.StationID) time.Duration {
	for index := 0; r != nil && index < len(r.turns); index++ {
		if r.cost.Links[index].Peer.ID == member {
			return r.turns[index].at
		}
	}
	return 0
}

// NewLedger returns an empty ledger.
func NewLedger(capacity Capacity) *Ledger {
	l := &Ledger{capacity: capacity, yieldedShare: maxYieldedShare, accounts: map[fleet.StationID]*account{}, offers: newWorkRate(), messages: newWorkRate()}
	l.updateQueue(0)
	return l
}

// SetCapacity replaces the capacity. Reservations stay.
func (l *Ledger) SetCapacity(now time.Duration, capacity Capacity) {
	l.capacity = capacity
	// Sorting keeps the rounding of the sums deterministic.
	for _, peer := range slices.Sorted(maps.Keys(l.accounts)) {
		a := l.accounts[peer]
		l.setRates(a, a.LinkCost)
	}
	l.updateQueue(now)
}

// SetLossy takes in whether the relay's own links lose frames, which ends every guarantee.
func (l *Ledger) SetLossy(now time.Duration, isLossy bool) {
	l.isLossy = isLossy
	l.updateQueue(now)
}

// RecordStretch takes in the scheduler's stretch, at regular intervals. Below 1 the levels get more frames than
// their plans ask for, often because they have not started, so they can yield more to messages.
func (l *Ledger) RecordStretch(now time.Duration, stretch float64) {
	l.yieldedShare = min(max(l.yieldedShare*math.Pow(stretch, yieldGain), minYieldedShare), maxYieldedShare)
	l.updateQueue(now)
}

// isYielding reports whether the levels may give way to messages, because no guarantee is at stake.
func (l *Ledger) isYielding() bool {
	return l.isLossy || l.guaranteedCount == 0 && l.unguaranteedCount > 0
}

func (l *Ledger) getMessageShare(frameShare float64, isYielding bool) float64 {
	if isYielding {
		return maxShare - min(frameShare, l.yieldedShare)
	}
	return GetMessageShare(frameShare)
}

func (l *Ledger) getMessageShares(frames Shares, isYielding bool) work {
	return work{l.getMessageShare(frames.Link, isYielding), l.getMessageShare(frames.Tower, isYielding)}
}

func (l *Ledger) updateQueue(now time.Duration) {
	l.queue.setShares(now, l.getMessageShares(l.total, l.isYielding()))
}

func (l *Ledger) ensureAccount(peer *fleet.Station) *account {
	a := l.accounts[peer.ID]
	if a == nil {
		a = &account{LinkCost: LinkCost{Peer: peer}, index: len(l.accounts), frameRates: rateSet{}, wiredRates: rateSet{}}
		l.accounts[peer.ID] = a
	}
	return a
}

func (l *Ledger) setRates(a *account, rates LinkCost) {
	shares := l.capacity.getFrameShares(&rates, a.streamCount)
	l.total.Link += shares.Link - a.shares.Link
	l.total.Tower += shares.Tower - a.shares.Tower
	l.bypassBytes += (rates.WiredRate + rates.DirectMeanRate - a.WiredRate - a.DirectMeanRate) * scheduler.FrameBytes
	a.LinkCost, a.shares = rates, shares
}

// Reserve debits the cost of decision id and returns the reservation, or nil if cost does not fit and
// isForced is false.
func (l *Ledger) Reserve(now time.Duration, id decision.ID, cost Cost, isForced bool) *Reservation {
	r := l.newReservation(id, cost)
	l.offers.add(now, r.offer)
	mayYield := !cost.IsGuaranteed && (l.isLossy || l.guaranteedCount == 0)
	fullness := l.getFullness(now, r, mayYield)
	if fullness > queueingFullness {
		l.busyUntil = now + shareWindow
	}
	if fullness > 1 && !isForced {
		return nil
	}
	if count := len(l.queue.waiting); fullness > 1 && !mayYield && count > 0 {
		// A forced decision must not make the guaranteed ones late.
		r.cost.DueAt = max(cost.DueAt, l.queue.waiting[count-1].cost.DueAt)
	}
	l.messages.add(now, r.offer.add(r.deferred))
	l.countDecision(&cost, 1)
	for index, turn := range r.turns {
		l.setRates(turn.account, turn.account.debit(&cost.Links[index]))
		l.enqueueOnLink(now, turn.account, turn.offer, mayYield)
	}
	l.updateQueue(now)
	if l.queue.add(r); !r.isWaiting {
		l.startLinkTurns(now, r)
	}
	return r
}

// newReservation works out the messages of cost, and debits nothing.
func (l *Ledger) newReservation(id decision.ID, cost Cost) *Reservation {
	turns := make([]linkTurn, len(cost.Links))
	for index := range turns {
		turns[index].account = l.ensureAccount(cost.Links[index].Peer)
	}
	AddExtraFrames(cost.Links, func(index int) int { return turns[index].account.streamCount })
	for index := range turns {
		link, turn := cost.Links[index:index+1], &turns[index]
		turn.offer = l.capacity.GetOfferTimes(link).Member
		turn.deferred = l.capacity.GetMessageTimes(link).Member - turn.offer
	}
	offer, all := l.capacity.GetOfferTimes(cost.Links), l.capacity.GetMessageTimes(cost.Links)
	return &Reservation{id: id, cost: cost, offer: toWork(offer), deferred: work{all.Link - offer.Link, all.Tower - offer.Tower}, turns: turns}
}

func (l *Ledger) startLinkTurns(now time.Duration, r *Reservation) {
	for index := range r.turns {
		turn := &r.turns[index]
		turn.at = l.enqueueOnLink(now, turn.account, turn.deferred, l.isYielding())
	}
}

func (l *Ledger) countDecision(cost *Cost, change int) {
	if cost.IsGuaranteed {
		l.guaranteedCount += change
	} else {
		l.unguaranteedCount += change
	}
}

// GetTurnAt returns when TakeTurn next has a decision, or clock.Never.
func (l *Ledger) GetTurnAt() time.Duration { return l.queue.getTurnAt() }

// DelayTurns leaves the messages' share unused for delay, unless a decision could then be late or the
// levels yield to messages anyway.
func (l *Ledger) DelayTurns(now, delay time.Duration) {
	l.updateQueue(now)
	if l.isYielding() {
		return
	}
	q := l.queue
	q.started = q.started.add(work{q.shares.link * delay.Seconds(), q.shares.tower * delay.Seconds()})
	if fullness, _ := q.getFullness(now, q.shares, l.newLinkForecast(now, false), nil, q.shares); fullness < fullnessStart {
		l.queue = q
	}
}

// TakeTurn returns the next decision that may invite its members now.
func (l *Ledger) TakeTurn(now time.Duration) (id decision.ID, found bool) {
	if r := l.queue.takeTurn(now); r != nil {
		l.startLinkTurns(now, r)
		return r.id, true
	}
	return id, false
}

// Release credits a reservation, and its turn if that has not come. It must be called once for each.
func (l *Ledger) Release(now time.Duration, r *Reservation) {
	for index, turn := range r.turns {
		l.setRates(turn.account, turn.account.credit(&r.cost.Links[index]))
	}
	l.countDecision(&r.cost, -1)
	l.queue.remove(r)
	l.updateQueue(now)
}

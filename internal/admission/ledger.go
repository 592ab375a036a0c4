package admission

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// rateSet counts the decisions that need each rate of frames that they all share.
type rateSet map[float64]int

func (s rateSet) add(rate float64) {
	if rate > 0 {
		s[rate]++
	}
}

// remove returns the highest rate that is left, given the highest so far.
func (s rateSet) remove(rate, highest float64) float64 {
	if s[rate]--; s[rate] > 0 {
		return highest
	}
	if delete(s, rate); rate < highest {
		return highest
	}
	return slices.Max(slices.AppendSeq([]float64{0}, maps.Keys(s)))
}

// account is the reservations on one link. Its shared rates are maxima, and the others sums.
type account struct {
	LinkCost
	frameRates, wiredRates rateSet
	streamCount            int
	shares                 Shares
	// freeAt is when the link has carried the messages so far, at no more than messageShare of it.
	freeAt       time.Duration
	messageShare float64
}

// getDebited returns the link's rates with cost added.
func (a *account) getDebited(cost *LinkCost) LinkCost {
	return LinkCost{
		Peer: cost.Peer, IsMember: cost.IsMember, FrameRate: max(a.FrameRate, cost.FrameRate), WiredRate: max(a.WiredRate, cost.WiredRate),
		DirectRate: a.DirectRate + cost.DirectRate, DirectMeanRate: a.DirectMeanRate + cost.DirectMeanRate, EntryRate: a.EntryRate + cost.EntryRate,
	}
}

// Ledger is the reservations of one relay. Each holds from the offer on, so the load that they allow
// only falls with time, and a decision that fits now fits until its end.
type Ledger struct {
	capacity Capacity
	accounts map[fleet.StationID]*account
	// total has no Member share.
	total Shares
	// bypassBytes is the bytes per second that cross the tower and not the relay.
	bypassBytes                  float64
	guaranteedCount, unsureCount int
	isLossy                      bool
	queue                        turnQueue
	// busyUntil is until when a decision that barely fitted, or did not, makes the relay report that it is queueing.
	busyUntil time.Duration
	// offers is the offers' work per second, refused ones included, and messages all admitted work.
	offers, messages workRate
}

type workRate struct{ link, tower clock.Rate }

func newWorkRate() workRate {
	return workRate{clock.Rate{Window: shareWindow}, clock.Rate{Window: shareWindow}}
}

func (r *workRate) add(now time.Duration, w work) {
	r.link.Add(now, w.link)
	r.tower.Add(now, w.tower)
}

func (r *workRate) get(now time.Duration) work { return work{r.link.Get(now), r.tower.Get(now)} }

// Reservation is a Cost that the ledger has debited.
type Reservation struct {
	id              decision.ID
	cost            Cost
	offer, deferred work
	isWaiting       bool
	// turns is indexed like cost.Links.
	turns []time.Duration
}

// IsWaiting reports whether the invitations wait for TakeTurn. r may be nil.
func (r *Reservation) IsWaiting() bool { return r != nil && r.isWaiting }

// GetMemberTurn returns the time before which the link to member has no room for its invitation. r may be nil.
func (r *Reservation) GetMemberTurn(member fleet.StationID) time.Duration {
	for index := 0; r != nil && index < len(r.turns); index++ {
		if r.cost.Links[index].Peer.ID == member {
			return r.turns[index]
		}
	}
	return 0
}

// NewLedger returns an empty ledger.
func NewLedger(capacity Capacity) *Ledger {
	l := &Ledger{capacity: capacity, accounts: map[fleet.StationID]*account{}, offers: newWorkRate(), messages: newWorkRate()}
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

// isYielding reports whether the levels may give way to messages, because no guarantee is at stake.
func (l *Ledger) isYielding() bool { return l.isLossy || l.guaranteedCount == 0 && l.unsureCount > 0 }

func getMessageShare(frameShare float64, isYielding bool) float64 {
	if isYielding {
		return maxShare - min(frameShare, yieldingFrameShare)
	}
	return GetMessageShare(frameShare)
}

func getMessageShares(frames Shares, isYielding bool) work {
	return work{getMessageShare(frames.Link, isYielding), getMessageShare(frames.Tower, isYielding)}
}

func (l *Ledger) updateQueue(now time.Duration) {
	l.queue.setShares(now, getMessageShares(l.total, l.isYielding()))
}

func (l *Ledger) ensureAccount(peer *fleet.Station) *account {
	a := l.accounts[peer.ID]
	if a == nil {
		a = &account{LinkCost: LinkCost{Peer: peer}, frameRates: rateSet{}, wiredRates: rateSet{}}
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
	accounts := make([]*account, len(cost.Links))
	for index := range cost.Links {
		accounts[index] = l.ensureAccount(cost.Links[index].Peer)
	}
	AddExtraFrames(cost.Links, func(index int) int { return accounts[index].streamCount })
	offer, all := l.capacity.GetOfferTimes(cost.Links), l.capacity.GetMessageTimes(cost.Links)
	r := &Reservation{id: id, cost: cost, offer: toWork(offer), deferred: work{all.Link - offer.Link, all.Tower - offer.Tower}}
	l.offers.add(now, r.offer)
	mayYield := !cost.IsGuaranteed && (l.isLossy || l.guaranteedCount == 0)
	fullness := l.getFullness(now, r, accounts, mayYield)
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
	l.messages.add(now, toWork(all))
	l.countDecision(&cost, 1)
	r.turns = make([]time.Duration, len(cost.Links))
	for index, a := range accounts {
		link := &cost.Links[index]
		a.streamCount++
		a.frameRates.add(link.FrameRate)
		a.wiredRates.add(link.WiredRate)
		l.setRates(a, a.getDebited(link))
		r.turns[index], a.messageShare = max(a.freeAt, now), getMessageShare(a.shares.Member, mayYield)
		a.freeAt = l.getFreeAt(now, a, cost.Links[index:index+1], a.messageShare)
	}
	l.updateQueue(now)
	l.queue.add(r)
	return r
}

// getFreeAt returns when the link of a has also carried the messages of link, at share.
func (l *Ledger) getFreeAt(now time.Duration, a *account, link []LinkCost, share float64) time.Duration {
	return max(a.freeAt, now) + clock.FromSeconds(l.capacity.GetMessageTimes(link).Member/share)
}

// getFullness returns the largest part of its time that any decision would wait for its invitations if r
// were added, or infinity if the frames would not fit.
func (l *Ledger) getFullness(now time.Duration, r *Reservation, accounts []*account, mayYield bool) (fullness float64) {
	total, limit := l.total, MaxFrameShare
	if mayYield {
		limit = maxOverbooking
	}
	// Offers cannot wait for a turn. A backlog of them would hold up the levels, and outlast the opening calls.
	if !mayYield && l.queue.getOfferWait(now) > max(maxOfferWait, minOfferBacklogBytes/l.capacity.GetCellRate()) {
		return math.Inf(1)
	}
	// Stars and floods share no frames, so a second one on a link must leave room for the area route, on
	// which any number of decisions fit.
	headroom := 1.0
	for index, a := range accounts {
		if !mayYield && a.DirectRate > minRate && r.cost.Links[index].DirectRate > 0 {
			headroom = areaHeadroom
		}
	}
	for index, a := range accounts {
		link := r.cost.Links[index]
		link.FrameRate *= headroom
		rates := a.getDebited(&link)
		shares := l.capacity.getFrameShares(&rates, a.streamCount+1)
		total.add(Shares{shares.Link - a.shares.Link, shares.Tower - a.shares.Tower, shares.Member})
		if a.streamCount >= wire.MaxSlots || !mayYield && a.streamCount > 0 && l.capacity.getGrowthWait(&rates, a.streamCount) > maxGrowthWait {
			return math.Inf(1)
		}
		// The turns that the link has given out cannot move, so new frames must fit beside them.
		if !mayYield && a.freeAt > now && shares.Member+a.messageShare > 1 {
			return math.Inf(1)
		}
		// A decision's levels follow its invitations, so they leave them room.
		freeAt := l.getFreeAt(now, a, r.cost.Links[index:index+1], getMessageShare(a.shares.Member, mayYield))
		fullness = max(fullness, float64(freeAt-now)/float64(max(r.cost.DueAt-now, 1)))
	}
	if total.GetMax() > limit {
		return math.Inf(1)
	}
	queueFullness, _ := l.queue.getFullness(now, getMessageShares(total, mayYield), r, getMessageShares(l.total, mayYield))
	return max(fullness, queueFullness)
}

func (l *Ledger) countDecision(cost *Cost, change int) {
	if cost.IsGuaranteed {
		l.guaranteedCount += change
	} else {
		l.unsureCount += change
	}
}

// GetTurnAt returns when TakeTurn next has a decision, or clock.Never.
func (l *Ledger) GetTurnAt() time.Duration { return l.queue.getTurnAt() }

// DelayTurns leaves the messages' share unused for delay, unless a decision could then be late or the
// levels yield to messages anyway.
func (l *Ledger) DelayTurns(now, delay time.Duration) {
	l.updateQueue(now)
	q := l.queue
	q.started = q.started.plus(work{q.shares.link * delay.Seconds(), q.shares.tower * delay.Seconds()})
	if fullness, _ := q.getFullness(now, q.shares, nil, q.shares); fullness < fullnessStart && !l.isYielding() {
		l.queue = q
	}
}

// TakeTurn returns the next decision that may invite its members now.
func (l *Ledger) TakeTurn(now time.Duration) (id decision.ID, found bool) {
	if r := l.queue.takeTurn(now); r != nil {
		return r.id, true
	}
	return id, false
}

// Release credits a reservation, and its turn if that has not come. It must be called once for each.
func (l *Ledger) Release(now time.Duration, r *Reservation) {
	for index := range r.cost.Links {
		link := &r.cost.Links[index]
		a := l.accounts[link.Peer.ID]
		rates := a.LinkCost
		rates.FrameRate, rates.WiredRate = a.frameRates.remove(link.FrameRate, a.FrameRate), a.wiredRates.remove(link.WiredRate, a.WiredRate)
		rates.DirectRate, rates.DirectMeanRate = a.DirectRate-link.DirectRate, a.DirectMeanRate-link.DirectMeanRate
		rates.EntryRate -= link.EntryRate
		a.streamCount--
		l.setRates(a, rates)
	}
	l.countDecision(&r.cost, -1)
	l.queue.remove(r)
	l.updateQueue(now)
}

// Usage is a relay's load at one moment.
type Usage struct {
	// FrameShare is reserved for levels, and MessageShare goes to offers and invitations.
	FrameShare, MessageShare float64
	// IsQueueing means that messages come about as fast as they can leave, or faster.
	IsQueueing bool
	// Pressure is the share of new decisions that initiators should refuse.
	Pressure float64
	// SafeStretch is the factor by which the links may shorten their reserved intervals beside the offers.
	SafeStretch float64
	// BypassBytes is the bytes per second that cross the tower and not the relay.
	BypassBytes float64
}

func getRamp(value, start, end float64) float64 { return min(max((value-start)/(end-start), 0), 1) }

// GetUsage returns the current load.
func (l *Ledger) GetUsage(now time.Duration) Usage {
	shares, messages := l.queue.shares, l.messages.get(now)
	fullness, backlog := l.queue.getFullness(now, shares, nil, shares)
	// A backlog counts as demand that must be met within backlogWindow.
	use := messages.plus(work{backlog.link / backlogWindow.Seconds(), backlog.tower / backlogWindow.Seconds()}).getTime(shares)
	usage := Usage{
		FrameShare: max(l.total.GetMax(), 0), MessageShare: max(messages.link, messages.tower), BypassBytes: max(l.bypassBytes, 0),
		IsQueueing: use > queueingStart || now < l.busyUntil, Pressure: getRamp(use, pressureStart, pressureEnd),
	}
	if !l.isYielding() {
		// Guaranteed invitations may queue for as long as their plans allow.
		usage.Pressure = max(getRamp(l.offers.get(now).getTime(shares), pressureStart, pressureEnd), getRamp(fullness, fullnessStart, 1))
		usage.SafeStretch = min(usage.FrameShare/SafeFrameShare+use, 1)
	}
	return usage
}

// CountLinks returns the number of other relays with a reservation, and the mean number of decisions on
// a link to a member.
func (l *Ledger) CountLinks(memberCount int) (peerCount int, sharing float64) {
	streamCount := 0
	for _, a := range l.accounts {
		if a.IsMember {
			streamCount += a.streamCount
		} else if a.streamCount > 0 {
			peerCount++
		}
	}
	return peerCount, float64(streamCount) / float64(memberCount)
}

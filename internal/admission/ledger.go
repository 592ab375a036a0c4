package admission

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// linkAccount is the reservations on one link in one epoch. Its shared rates are maxima, and fall only
// when its last decision ends.
type linkAccount struct {
	LinkCost
	streamCount int
	shares      Shares
}

// epoch holds the reservations of one epochLength. accounts is indexed by Ledger.linkIndexes.
type epoch struct {
	accounts []linkAccount
	// total has no Member share.
	total Shares
	// bypassBytes is the bytes per second that cross the tower and not the relay.
	bypassBytes float64
}

// queue is the messages that wait for one bottleneck.
type queue struct {
	// backlog is the seconds for which they would fill it, as of updatedAt.
	backlog   float64
	updatedAt time.Duration
	// share is the part of the bottleneck that drains them.
	share float64
	// dueAt is when the backlog must be gone, for the tightest decision in it, and dueBacklog is the
	// part of the backlog that came after that decision.
	dueAt      time.Duration
	dueBacklog float64
}

func (q *queue) getBacklog(now time.Duration) float64 {
	return max(q.backlog-(now-q.updatedAt).Seconds()*q.share, 0)
}

// getNext returns the queue with seconds of messages added and a new share, and whether every
// decision in it still gets its messages out in time.
func (q queue) getNext(now time.Duration, seconds, share float64, offerTime time.Duration) (next queue, isOnTime bool) {
	backlog := q.getBacklog(now)
	next = queue{backlog: backlog + seconds, updatedAt: now, share: share, dueAt: now + offerTime}
	ownShare, earlierShare := next.backlog/offerTime.Seconds(), 0.0
	if earlier := backlog - q.dueBacklog; earlier > 0 && q.dueAt > now {
		if earlierShare = earlier / (q.dueAt - now).Seconds(); earlierShare > ownShare {
			next.dueAt, next.dueBacklog = q.dueAt, q.dueBacklog+seconds
		}
	}
	return next, max(ownShare, earlierShare) <= share
}

// Ledger is the reservations of one relay.
type Ledger struct {
	capacity    Capacity
	linkIndexes map[fleet.StationID]int
	epochs      map[int]*epoch
	// isYielding means that the last decision had no guarantee.
	isYielding bool
	// firstEpoch is the oldest epoch that may exist.
	firstEpoch            int
	linkQueue, towerQueue queue
	memberQueues          []queue
	// linkDemand and towerDemand are the seconds of messages per second.
	linkDemand, towerDemand clock.Rate
}

// Reservation is a Cost that the ledger has debited.
type Reservation struct {
	cost Cost
	// SendAt is when the offers' turn comes.
	SendAt time.Duration
}

// NewLedger returns an empty ledger.
func NewLedger(capacity Capacity) *Ledger {
	return &Ledger{
		capacity: capacity, linkIndexes: map[fleet.StationID]int{}, epochs: map[int]*epoch{},
		linkDemand: clock.Rate{Window: shareWindow}, towerDemand: clock.Rate{Window: shareWindow},
	}
}

// SetCapacity replaces the capacity. Reservations stay.
func (l *Ledger) SetCapacity(capacity Capacity) {
	l.capacity = capacity
	for _, e := range l.epochs {
		e.total = Shares{}
		for index := range e.accounts {
			if account := &e.accounts[index]; account.streamCount > 0 {
				account.shares = capacity.getFrameShares(&account.LinkCost, account.streamCount)
				e.total.Link, e.total.Tower = e.total.Link+account.shares.Link, e.total.Tower+account.shares.Tower
			}
		}
	}
}

func getEpochIndex(at time.Duration) int { return int(max(at, 0) / epochLength) }

func (l *Ledger) ensureLinkIndex(peer fleet.StationID) int {
	index, found := l.linkIndexes[peer]
	if !found {
		index = len(l.linkIndexes)
		l.linkIndexes[peer], l.memberQueues = index, append(l.memberQueues, queue{})
	}
	return index
}

var emptyEpoch epoch

func (l *Ledger) getEpoch(index int) *epoch {
	if e := l.epochs[index]; e != nil {
		return e
	}
	return &emptyEpoch
}

func (e *epoch) getAccount(linkIndex int) linkAccount {
	if linkIndex < len(e.accounts) {
		return e.accounts[linkIndex]
	}
	return linkAccount{}
}

// getDebited returns account with cost added.
func (l *Ledger) getDebited(account linkAccount, cost *LinkCost) linkAccount {
	account.Peer, account.IsMember = cost.Peer, cost.IsMember
	account.FrameRate, account.WiredRate = max(account.FrameRate, cost.FrameRate), max(account.WiredRate, cost.WiredRate)
	account.DirectRate, account.DirectMeanRate = account.DirectRate+cost.DirectRate, account.DirectMeanRate+cost.DirectMeanRate
	account.streamCount++
	account.shares = l.capacity.getFrameShares(&account.LinkCost, account.streamCount)
	return account
}

func (l *Ledger) getCredited(account linkAccount, cost *LinkCost) linkAccount {
	if account.streamCount--; account.streamCount <= 0 {
		return linkAccount{}
	}
	account.DirectRate, account.DirectMeanRate = account.DirectRate-cost.DirectRate, account.DirectMeanRate-cost.DirectMeanRate
	account.shares = l.capacity.getFrameShares(&account.LinkCost, account.streamCount)
	return account
}

func (e *epoch) setAccount(linkIndex int, account linkAccount) {
	if missing := linkIndex + 1 - len(e.accounts); missing > 0 {
		e.accounts = append(e.accounts, make([]linkAccount, missing)...)
	}
	previous := &e.accounts[linkIndex]
	e.total.Link += account.shares.Link - previous.shares.Link
	e.total.Tower += account.shares.Tower - previous.shares.Tower
	e.bypassBytes += (account.WiredRate + account.DirectMeanRate - previous.WiredRate - previous.DirectMeanRate) * scheduler.FrameBytes
	*previous = account
}

// getSharesWith returns the shares of an epoch if cost were debited in it.
func (l *Ledger) getSharesWith(e *epoch, cost *Cost, linkIndexes []int) Shares {
	total := e.total
	for index := range cost.Links {
		account := e.getAccount(linkIndexes[index])
		next := l.getDebited(account, &cost.Links[index])
		total.add(Shares{next.shares.Link - account.shares.Link, next.shares.Tower - account.shares.Tower, next.shares.Member})
		if next.streamCount > wire.MaxSlots {
			total.Member = math.Inf(1)
		}
	}
	return total
}

// Reserve debits cost and returns the reservation, or nil if cost does not fit and isForced is false.
func (l *Ledger) Reserve(now time.Duration, cost Cost, isForced bool) *Reservation {
	for ; l.firstEpoch < getEpochIndex(now) && len(l.epochs) > 0; l.firstEpoch++ {
		delete(l.epochs, l.firstEpoch)
	}
	l.firstEpoch = getEpochIndex(now)
	linkIndexes := make([]int, len(cost.Links))
	for index, link := range cost.Links {
		linkIndexes[index] = l.ensureLinkIndex(link.Peer.ID)
	}
	first, last := max(getEpochIndex(cost.Start), l.firstEpoch), getEpochIndex(cost.End)
	fits, limit := true, MaxFrameShare
	if l.isYielding = !cost.IsGuaranteed; l.isYielding {
		limit = maxOverbooking
	}
	// The offers wait beside the levels of this epoch and the next.
	var current Shares
	for index := l.firstEpoch; index <= last && (fits || isForced); index++ {
		shares := l.getEpoch(index).total
		if index >= first {
			shares = l.getSharesWith(l.getEpoch(index), &cost, linkIndexes)
			fits = fits && shares.GetMax() <= limit
		}
		if index <= getEpochIndex(now+cost.OfferTime) {
			current = Shares{max(current.Link, shares.Link), max(current.Tower, shares.Tower), max(current.Member, shares.Member)}
		}
	}
	AddExtraFrames(cost.Links, func(index int) int { return l.getEpoch(l.firstEpoch).getAccount(linkIndexes[index]).streamCount })
	times := l.capacity.GetMessageTimes(cost.Links)
	linkQueue, isLinkOnTime := l.linkQueue.getNext(now, times.Link, l.getMessageShare(current.Link), cost.OfferTime)
	towerQueue, isTowerOnTime := l.towerQueue.getNext(now, times.Tower, l.getMessageShare(current.Tower), cost.OfferTime)
	fits = fits && isLinkOnTime && isTowerOnTime
	memberQueues := make([]queue, len(cost.Links))
	for index := range cost.Links {
		share := max(current.Member, l.getEpoch(l.firstEpoch).getAccount(linkIndexes[index]).shares.Member)
		var isOnTime bool
		memberQueues[index], isOnTime = l.memberQueues[linkIndexes[index]].getNext(now,
			l.capacity.GetMessageTimes(cost.Links[index:index+1]).Member, l.getMessageShare(share), cost.OfferTime)
		fits = fits && isOnTime
	}
	if !fits && !isForced {
		return nil
	}
	wait := max(l.linkQueue.getBacklog(now)/linkQueue.share, l.towerQueue.getBacklog(now)/towerQueue.share)
	l.linkQueue, l.towerQueue = linkQueue, towerQueue
	l.linkDemand.Add(now, times.Link)
	l.towerDemand.Add(now, times.Tower)
	for index, linkIndex := range linkIndexes {
		l.memberQueues[linkIndex] = memberQueues[index]
	}
	for index := first; index <= last; index++ {
		if l.epochs[index] == nil {
			l.epochs[index] = &epoch{accounts: make([]linkAccount, 0, len(l.linkIndexes))}
		}
		for position, linkIndex := range linkIndexes {
			e := l.epochs[index]
			e.setAccount(linkIndex, l.getDebited(e.getAccount(linkIndex), &cost.Links[position]))
		}
	}
	return &Reservation{cost: cost, SendAt: now + time.Duration(wait*float64(time.Second))}
}

func (l *Ledger) getMessageShare(frameShare float64) float64 {
	if l.isYielding {
		return maxShare - min(frameShare, yieldingFrameShare)
	}
	return GetMessageShare(frameShare)
}

// Release credits a reservation, which may be nil. It must be called once for each.
func (l *Ledger) Release(r *Reservation) {
	if r == nil {
		return
	}
	for position := range r.cost.Links {
		link := &r.cost.Links[position]
		linkIndex := l.linkIndexes[link.Peer.ID]
		for index := max(getEpochIndex(r.cost.Start), l.firstEpoch); index <= getEpochIndex(r.cost.End); index++ {
			if e := l.epochs[index]; e != nil {
				e.setAccount(linkIndex, l.getCredited(e.getAccount(linkIndex), link))
			}
		}
	}
}

// Usage is a relay's load at one moment.
type Usage struct {
	// FrameShare is reserved for levels, and MessageShare goes to offers.
	FrameShare, MessageShare float64
	// Pressure is the share of new decisions that initiators should refuse.
	Pressure float64
	// SafeStretch is the factor by which the links may shorten their reserved intervals beside the offers.
	SafeStretch float64
	// BypassBytes is the bytes per second that cross the tower and not the relay.
	BypassBytes float64
}

// GetUsage returns the current load.
func (l *Ledger) GetUsage(now time.Duration) Usage {
	e := l.getEpoch(getEpochIndex(now))
	link, tower := l.linkDemand.Get(now), l.towerDemand.Get(now)
	// A backlog counts as demand that must be met within backlogWindow.
	use := max((link+l.linkQueue.getBacklog(now)/backlogWindow.Seconds())/l.getMessageShare(e.total.Link),
		(tower+l.towerQueue.getBacklog(now)/backlogWindow.Seconds())/l.getMessageShare(e.total.Tower))
	var safeStretch float64
	if frameShare := l.getEpoch(getEpochIndex(now + epochLength/2)).total.GetMax(); !l.isYielding {
		safeStretch = min(max(e.total.GetMax(), frameShare)/SafeFrameShare+use, 1)
	}
	return Usage{
		SafeStretch: safeStretch,
		FrameShare:  max(e.total.GetMax(), 0), MessageShare: max(link, tower), BypassBytes: max(e.bypassBytes, 0),
		Pressure: min(max((use-pressureStart)/(pressureEnd-pressureStart), 0), 1),
	}
}

// CountLinks returns the number of other relays with a reservation now, and the mean number of
// decisions on a link to a member.
func (l *Ledger) CountLinks(now time.Duration, memberCount int) (peerCount int, sharing float64) {
	for _, account := range l.getEpoch(getEpochIndex(now)).accounts {
		if account.IsMember {
			sharing += float64(account.streamCount) / float64(memberCount)
		} else if account.streamCount > 0 {
			peerCount++
		}
	}
	return peerCount, sharing
}

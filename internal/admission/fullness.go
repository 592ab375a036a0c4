package admission

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// This file decides whether a decision fits. accounts is indexed like its links, and mayYield means that
// no guarantee is at stake.

// getFullness returns the largest part of its time that any decision would wait for its invitations if r
// were added. Above 1, r does not fit.
func (l *Ledger) getFullness(now time.Duration, r *Reservation, accounts []*account, mayYield bool) (fullness float64) {
	frames, fits := l.getFramesWith(now, r.cost.Links, accounts, mayYield)
	// Offers cannot wait for a turn. A backlog of them would hold up the levels, and outlast the opening calls.
	if !fits || !mayYield && l.queue.getOfferWait(now) > max(maxOfferWait, minOfferBacklogBytes/l.capacity.GetCellRate()) {
		return math.Inf(1)
	}
	// A decision's levels follow its invitations, so its own frames take no room from them.
	fullness, _ = l.queue.getFullness(now, getMessageShares(frames, mayYield), r, getMessageShares(l.total, mayYield))
	for index, a := range accounts {
		freeAt := l.getFreeAt(now, a, r.cost.Links[index:index+1], getMessageShare(a.shares.Member, mayYield))
		fullness = max(fullness, float64(freeAt-now)/float64(max(r.cost.DueAt-now, 1)))
	}
	return fullness
}

// getFreeAt returns when the link of a has also carried the messages of link, at share.
func (l *Ledger) getFreeAt(now time.Duration, a *account, link []LinkCost, share float64) time.Duration {
	return max(a.freeAt, now) + clock.FromSeconds(l.capacity.GetMessageTimes(link).Member/share)
}

// getFramesWith returns the shares of all frames with those of links, and whether every bottleneck allows them.
func (l *Ledger) getFramesWith(now time.Duration, links []LinkCost, accounts []*account, mayYield bool) (total Shares, fits bool) {
	// Stars and floods share no frames, so a second one on a link must leave room for the area route, on
	// which any number of decisions fit.
	headroom := 1.0
	for index, a := range accounts {
		if !mayYield && a.DirectRate > minRate && links[index].DirectRate > 0 {
			headroom = areaHeadroom
		}
	}
	total = l.total
	for index, a := range accounts {
		link := links[index]
		link.FrameRate *= headroom
		rates := a.getDebited(&link)
		shares := l.capacity.getFrameShares(&rates, a.streamCount+1)
		total.add(Shares{shares.Link - a.shares.Link, shares.Tower - a.shares.Tower, shares.Member})
		isTooLong := a.streamCount > 0 && l.capacity.getGrowthWait(&rates, a.streamCount) > maxGrowthWait
		// The turns that the link has given out cannot move, so new frames must fit beside them.
		isPromised := a.freeAt > now && shares.Member+a.messageShare > 1
		if a.streamCount >= maxYieldingStreams || !mayYield && (a.streamCount >= wire.MaxSlots || isTooLong || isPromised) {
			return total, false
		}
	}
	return total, total.GetMax() <= MaxFrameShare || mayYield && total.GetMax() <= maxOverbooking
}

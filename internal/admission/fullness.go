package admission

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/wire"
)

// This file decides whether a decision fits. mayYield means that no guarantee is at stake.

// getFullness returns the largest part of its time that any decision would wait for its invitations if r
// were added. Above 1, r does not fit.
func (l *Ledger) getFullness(now time.Duration, r *Reservation, mayYield bool) (fullness float64) {
	forecast := l.newLinkForecast(now, mayYield)
	frames, fits := l.getFramesWith(now, r, forecast, mayYield)
	// Offers cannot wait for a turn. A backlog of them would hold up the levels, and outlast the opening calls.
	if !fits || !mayYield && l.queue.getOfferWait(now) > max(maxOfferWait, minOfferBacklogBytes/l.capacity.GetCellRate()) {
		return math.Inf(1)
	}
	// A decision's levels follow its invitations, so its own frames take no room from them.
	fullness, _ = l.queue.getFullness(now, l.getMessageShares(frames, mayYield), forecast, r, l.getMessageShares(l.total, mayYield))
	return fullness
}

// getFramesWith returns the shares of all frames with those of r, and whether every bottleneck allows them.
// It lowers the shares in forecast of the links that other decisions' messages have yet to cross.
func (l *Ledger) getFramesWith(now time.Duration, r *Reservation, forecast linkForecast, mayYield bool) (total Shares, fits bool) {
	// Stars and floods share no frames, so a second one on a link must leave room for the area route, on
	// which any number of decisions fit.
	headroom := 1.0
	for index, turn := range r.turns {
		if !mayYield && turn.account.DirectRate > minRate && r.cost.Links[index].DirectRate > 0 {
			headroom = areaHeadroom
		}
	}
	total = l.total
	for index, turn := range r.turns {
		a, link := turn.account, r.cost.Links[index]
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
		if a.streamCount > 0 {
			forecast[a.index].share = l.getMessageShare(shares.Member, mayYield)
		}
	}
	return total, total.GetMax() <= MaxFrameShare || mayYield && total.GetMax() <= maxOverbooking
}

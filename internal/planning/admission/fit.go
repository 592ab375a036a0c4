package admission

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

// This file decides whether a decision fits.

// getWaitRatio returns the largest part of its time that any decision would wait for its invitations if r
// were added. Above 1, r does not fit.
func (l *Ledger) getWaitRatio(now time.Duration, r *Reservation) (waitRatio float64) {
	forecast := l.newLinkForecast(now)
	isGuaranteed, usableShare := l.guaranteedCount > 0 || !r.cost.IsLossy, 1-r.cost.Headroom
	frames, fits := l.getFramesWith(now, r, forecast, isGuaranteed)
	// The scheduler fits the relay's own frames to the capacity, so only a guarantee needs a limit on them.
	fits = fits && (!isGuaranteed || frames.GetMax() <= usableShare*MaxFrameShare) && l.hasRoomForStar(r, frames)
	// Offers cannot wait for dispatch. A backlog of them would hold up the levels, and outlast the opening calls.
	if !fits || l.queue.getOfferWait(now) > usableShare*l.capacity.GetMaxOfferWait() {
		return math.Inf(1)
	}
	// A decision's levels follow its invitations, so its own frames take no room from them.
	shares := l.getMessageShares(frames, isGuaranteed)
	waitRatio, _ = l.queue.getWaitRatio(now, work{usableShare * shares.link, usableShare * shares.tower}, forecast, r, l.getMessageShares(l.total, isGuaranteed))
	return waitRatio
}

// hasRoomForStar is true without one. No scheduler fits its frames to the capacity, so they get only what the relay leaves.
func (l *Ledger) hasRoomForStar(r *Reservation, frames Shares) bool {
	var addedBytes float64
	for _, link := range r.cost.Links {
		addedBytes += link.StarMeanRate * scheduler.FrameBytes
	}
	share := maxGuaranteedStarShare
	if r.cost.IsLossy {
		share = maxStarShare
	}
	roomBytes := min(share*l.capacity.tower, maxTowerShare*l.capacity.tower-l.relayedBytes)
	return addedBytes == 0 || frames.Member <= MaxFrameShare && (l.capacity.tower == 0 || l.starBytes+addedBytes <= roomBytes)
}

// getFramesWith returns the shares of all frames with those of r, and whether every link allows them.
// It lowers the shares in forecast of the links that other decisions' messages have yet to cross.
func (l *Ledger) getFramesWith(now time.Duration, r *Reservation, forecast linkForecast, isGuaranteed bool) (total Shares, fits bool) {
	total = l.total
	usableShare := 1 - r.cost.Headroom
	for index, entry := range r.entries {
		a, link := entry.account, r.cost.Links[index]
		l.trial.copyFrom(a)
		l.trial.apply(&link, 1)
		shares := l.capacity.getFrameShares(&l.trial.LinkCost, a.streamCount+1)
		total.add(Shares{shares.Link - a.shares.Link, shares.Tower - a.shares.Tower, shares.Member})
		isTooLong := a.streamCount > 0 && l.capacity.getGrowthWait(&l.trial.LinkCost, a.streamCount) > usableShare*maxGrowthWait
		// The send times that the link has assigned cannot move, so new frames, which start after a round trip, must fit beside them.
		isPromised := isGuaranteed && a.freeAt > now+clock.FromSeconds(link.RoundTrip) && shares.Member+a.messageShare > 1
		if float64(a.streamCount) >= usableShare*maxStreams || isTooLong || isPromised {
			return total, false
		}
		if a.streamCount > 0 {
			forecast[a.index].share = usableShare * getLinkMessageShare(shares.Member, isGuaranteed)
		}
	}
	return total, true
}

// GetMaxOfferWait returns the seconds of offers that may wait at the relay before it refuses further ones.
func (c Capacity) GetMaxOfferWait() float64 { return max(maxOfferWait, minOfferBacklogBytes/c.cell) }

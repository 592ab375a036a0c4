package admission

import (
	"slices"
	"sort"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// work is the seconds for which messages fill the relay's link and its share of the tower.
type work struct{ link, tower float64 }

func toWork(times Shares) work { return work{times.Link, times.Tower} }

func (w work) add(other work) work { return work{w.link + other.link, w.tower + other.tower} }

// getTime returns the seconds that the work takes at the given shares of each bottleneck.
func (w work) getTime(shares work) float64 { return max(w.link/shares.link, w.tower/shares.tower) }

// drain returns what is left of the work after elapsed.
func (w work) drain(shares work, elapsed time.Duration) work {
	return work{max(w.link-shares.link*elapsed.Seconds(), 0), max(w.tower-shares.tower*elapsed.Seconds(), 0)}
}

// dispatchQueue dispatches the invitations of decisions, earliest deadline first. Offers cannot
// wait, so their work delays every dispatch.
type dispatchQueue struct {
	// waiting is in order of DueAt, after those that may delay others.
	waiting []*Reservation
	// started is the work that must be done before the next dispatch, as of updatedAt. It drains at shares.
	started, shares work
	// offers is the part of it that callers wait for, which goes first.
	offers    work
	updatedAt time.Duration
}

// setShares changes the shares at which the queue drains from now on.
func (q *dispatchQueue) setShares(now time.Duration, shares work) {
	elapsed := now - q.updatedAt
	q.started, q.offers, q.updatedAt, q.shares = q.started.drain(q.shares, elapsed), q.offers.drain(q.shares, elapsed), now, shares
}

// getOfferWait returns the seconds until the offers so far have left.
func (q *dispatchQueue) getOfferWait(now time.Duration) float64 {
	return q.offers.drain(q.shares, now-q.updatedAt).getTime(q.shares)
}

// isEmpty reports whether a new reservation would be dispatched at once.
func (q *dispatchQueue) isEmpty(now time.Duration) bool {
	return len(q.waiting) == 0 && q.started.drain(q.shares, now-q.updatedAt) == work{}
}

// findIndex returns the position of a new reservation.
func (q *dispatchQueue) findIndex(cost *Cost) int {
	return sort.Search(len(q.waiting), func(index int) bool {
		other := &q.waiting[index].cost
		if other.MayDelayOthers != cost.MayDelayOthers {
			return cost.MayDelayOthers
		}
		return other.DueAt > cost.DueAt
	})
}

// toWaitRatio returns the part of timeLeft that a wait of seconds takes. Of a long time only the end counts,
// so that a burst may fill the rest before anything is refused.
func toWaitRatio(seconds float64, timeLeft time.Duration) float64 {
	return 1 + (seconds-timeLeft.Seconds())/max(min(timeLeft, max(waitHorizon, timeLeft/10)), 1).Seconds()
}

// getWaitRatio returns the largest part of its remaining time that any decision would need at shares, and on
// links unless that is nil. Above 1 a decision would be late. It also returns all the work. added, unless nil,
// joins the queue, and its own invitations leave at ownShares, since its levels come after them.
func (q *dispatchQueue) getWaitRatio(now time.Duration, shares work, links linkForecast, added *Reservation, ownShares work) (waitRatio float64, total work) {
	total = q.started.drain(q.shares, now-q.updatedAt)
	visit := func(waiting []*Reservation) {
		for _, r := range waiting {
			linksDoneIn := links.addInvitations(r, total.getTime(shares))
			// Refusing cannot help a decision that was forced in and is already late.
			total = total.add(r.deferred)
			if r.cost.DueAt > now && (added == nil || !added.cost.MayDelayOthers || r.cost.MayDelayOthers) {
				waitRatio = max(waitRatio, toWaitRatio(max(total.getTime(shares), linksDoneIn), r.cost.DueAt-now))
			}
		}
	}
	if added == nil {
		visit(q.waiting)
		return waitRatio, total
	}
	index, ahead := q.findIndex(&added.cost), total
	total = total.add(added.offer)
	links.addOffer(added)
	visit(q.waiting[:index])
	for _, r := range q.waiting[:index] {
		ahead = ahead.add(r.deferred)
	}
	dispatchIn := ahead.getTime(shares)
	doneIn := max(dispatchIn+added.offer.add(added.deferred).getTime(ownShares), links.addInvitations(added, dispatchIn))
	waitRatio, total = max(waitRatio, toWaitRatio(doneIn, added.cost.DueAt-now)), total.add(added.deferred)
	visit(q.waiting[index:])
	return waitRatio, total
}

// add dispatches r at once if nothing is ahead of it. setShares must have been called for now.
func (q *dispatchQueue) add(r *Reservation) {
	r.isWaiting = !q.isEmpty(q.updatedAt)
	if r.isWaiting {
		q.waiting = slices.Insert(q.waiting, q.findIndex(&r.cost), r)
	} else {
		q.started = r.deferred
	}
	q.started, q.offers = q.started.add(r.offer), q.offers.add(r.offer)
}

func (q *dispatchQueue) remove(r *Reservation) {
	if r.isWaiting {
		index := slices.Index(q.waiting, r)
		q.waiting, r.isWaiting = slices.Delete(q.waiting, index, index+1), false
	}
}

// findNext returns the reservation that is dispatched next and the time, or nil and clock.Never. A forced reservation or a
// lower capacity can slow the queue down after it has given a guarantee, which then leaves at its due time all the same.
func (q *dispatchQueue) findNext() (r *Reservation, dispatchAt time.Duration) {
	if len(q.waiting) == 0 {
		return nil, clock.Never
	}
	r, dispatchAt = q.waiting[0], q.updatedAt+clock.FromSeconds(q.started.getTime(q.shares))
	if index := slices.IndexFunc(q.waiting, func(r *Reservation) bool { return r.latestAt != clock.Never }); index >= 0 && q.waiting[index].latestAt < dispatchAt {
		return q.waiting[index], max(q.waiting[index].latestAt, q.updatedAt)
	}
	return r, dispatchAt
}

// dispatchNext returns the next decision if its dispatch is due, or else nil.
func (q *dispatchQueue) dispatchNext(now time.Duration) *Reservation {
	r, dispatchAt := q.findNext()
	if dispatchAt > now {
		return nil
	}
	// The work starts at the dispatch time, so that a timer that fires late costs no capacity, but a stall causes no burst.
	q.remove(r)
	q.setShares(max(dispatchAt, now-maxDispatchLag), q.shares)
	q.started = q.started.add(r.deferred)
	return r
}

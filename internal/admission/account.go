package admission

import (
	"maps"
	"slices"
	"time"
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
	// index numbers the accounts of a ledger from 0.
	index                  int
	frameRates, wiredRates rateSet
	streamCount            int
	shares                 Shares
	// freeAt is when the link has carried the messages that have had their turn, at no more than messageShare of it.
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

// credit undoes debit.
func (a *account) credit(cost *LinkCost) LinkCost {
	a.streamCount--
	return LinkCost{
		Peer: a.Peer, IsMember: a.IsMember, FrameRate: a.frameRates.remove(cost.FrameRate, a.FrameRate), WiredRate: a.wiredRates.remove(cost.WiredRate, a.WiredRate),
		DirectRate: a.DirectRate - cost.DirectRate, DirectMeanRate: a.DirectMeanRate - cost.DirectMeanRate, EntryRate: a.EntryRate - cost.EntryRate,
	}
}

// debit counts a decision, and returns the link's rates with its cost.
func (a *account) debit(cost *LinkCost) LinkCost {
	a.streamCount++
	a.frameRates.add(cost.FrameRate)
	a.wiredRates.add(cost.WiredRate)
	return a.getDebited(cost)
}

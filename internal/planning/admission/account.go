package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// stream is the levels of one or more decisions on one link. Each level causes a frame, unless that would
// exceed maxRate frames a second.
type stream struct{ maxRate, levelRate float64 }

// streamSet is in order of falling maxRate.
type streamSet []stream

// add returns the set with s added, or with a negative s.levelRate taken out again.
func (set streamSet) add(s stream) streamSet {
	if s.maxRate == 0 {
		return set
	}
	// Rounding up to rateSteps an octave keeps the set short.
	fraction, exponent := math.Frexp(s.maxRate)
	s.maxRate = math.Ldexp(math.Ceil(fraction*2*rateSteps)/(2*rateSteps), exponent)
	index, isFound := slices.BinarySearchFunc(set, s, func(a, b stream) int { return cmp.Compare(b.maxRate, a.maxRate) })
	if !isFound {
		return slices.Insert(set, index, s)
	}
	set[index].levelRate += s.levelRate
	if set[index].levelRate < minRate {
		return slices.Delete(set, index, index+1)
	}
	return set
}

// boundFrameRate returns the most frames per second that the streams cause together. Any stream's maxRate
// covers all slower ones, and the faster ones add at most their levels.
func (set streamSet) boundFrameRate(framesPerLevel float64) float64 {
	if len(set) == 0 {
		return 0
	}
	bound, levelRate := math.Inf(1), 0.0
	for _, s := range set {
		bound, levelRate = min(bound, levelRate+s.maxRate), levelRate+s.levelRate
	}
	// After each interval the link stays idle until the next level, if none has come meanwhile.
	levelRate *= framesPerLevel
	return min(bound, 1/(1/set[0].maxRate+math.Exp(-levelRate/set[0].maxRate)/levelRate))
}

// account is the reservations on one link. Its FrameRate follows from its streams, and its other rates are sums.
type account struct {
	LinkCost
	// index numbers the accounts of a ledger from 0.
	index       int
	streams     streamSet
	streamCount int
	shares      Shares
	// freeAt is when the link has carried the dispatched messages, at no more than messageShare of it.
	freeAt       time.Duration
	messageShare float64
}

// apply debits cost for a sign of 1, and credits it for -1.
func (a *account) apply(cost *LinkCost, sign float64) {
	a.IsMember, a.streamCount = cost.IsMember, a.streamCount+int(sign)
	a.streams = a.streams.add(stream{cost.FrameRate, sign * cost.LevelRate})
	a.FrameRate = a.streams.boundFrameRate(idleFramesPerLevel)
	a.EntryRate += sign * cost.EntryRate
	a.StarRate, a.StarMeanRate = a.StarRate+sign*cost.StarRate, a.StarMeanRate+sign*cost.StarMeanRate
}

// copyFrom makes a equal to other, and reuses its memory.
func (a *account) copyFrom(other *account) {
	streams := append(a.streams[:0], other.streams...)
	*a = *other
	a.streams = streams
}

// Package prediction is a pure model of how long a level takes. Without loss it gives a bound, and
// with loss a distribution. Its inputs are the fleet file and what the relays have measured. Times are
// in seconds.
package prediction

import (
	"math"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

const (
	// An unmeasured link is assumed to add coldMeanRatio of its nominal delay, with a deviation of
	// coldDeviationRatio of it, and an unmeasured disk to sync in coldSync.
	coldMeanRatio, coldDeviationRatio = 1.5, 1
	coldSync                          = 0.01
	// Up to coldSampleCount samples cannot lower those assumptions, whose weight then falls with the square.
	coldSampleCount = 2
	// wakeupTime is what a busy host adds to each frame that it handles.
	wakeupTime = 0.0005
	// estimateDeviations is how many standard errors a bound adds to a measured mean or deviation.
	estimateDeviations = 2
	// runDeviations is how many deviations of the sum of a run's level times a bound allows.
	runDeviations = 4
	// syncVariation is the assumed ratio of a sync time's deviation to its mean.
	syncVariation = 0.5
)

// Crossing describes one station's link and disk.
type Crossing struct {
	// Delay is the mean time for a frame to cross the link, and Deviation its standard deviation.
	Delay, Deviation float64
	// Error is the relative standard error of what was measured.
	Error float64
	Sync  float64
	// SpareDelay, unless zero, is the Delay of a second link that takes over in a fade.
	SpareDelay float64
	// IsWired means that the link has no part in the measured loss, which is that of two radio links.
	IsWired bool
}

// NewCrossing combines a link of the fleet file with the measurements of its class.
func NewCrossing(link fleet.Link, class wire.ClassDelay) Crossing {
	nominal := link.Delay.Seconds()
	c := Crossing{Delay: nominal + link.GetSendTime(scheduler.FrameBytes).Seconds() + wakeupTime, Sync: class.Sync.Seconds()}
	mean, deviation := coldMeanRatio*nominal, coldDeviationRatio*nominal
	if count := float64(class.SampleCount); count > 0 {
		// A few samples can lie close together by chance, and their own deviation then hides their error.
		coldWeight := min(coldSampleCount*coldSampleCount/(count*count), 1)
		blend := func(measured, cold float64) float64 { return measured + coldWeight*max(cold-measured, 0) }
		mean, deviation, c.Error = blend(class.Mean.Seconds(), mean), blend(class.Deviation.Seconds(), deviation), 1/math.Sqrt(count)
		c.Error *= 1 - coldWeight
	}
	c.Delay, c.Deviation = c.Delay+mean, deviation
	if c.Sync == 0 {
		c.Sync = coldSync
	}
	return c
}

// Tail says how far into the tail of a delay's distribution a bound reaches.
type Tail struct{ deviations float64 }

// NewTail returns the tail for levels that each wait for the slowest of count delays. The mean of
// that maximum is at most the normal quantile at 1 - 1/(2 count) above a single delay's, if the tail is
// no heavier than a normal one. The sum over rounds levels varies less, the more there are.
func NewTail(count, rounds int) Tail {
	return Tail{math.Sqrt2*math.Erfinv(1-1/float64(max(count, 1))) + runDeviations/math.Sqrt(float64(max(rounds, 1)))}
}

// boundPath bounds the time of count hops between a and b.
func (t Tail) boundPath(a, b Crossing, count float64) float64 {
	deviation, relativeError := math.Sqrt(count)*math.Hypot(a.Deviation, b.Deviation), max(a.Error, b.Error)*estimateDeviations
	return count*(a.Delay+b.Delay) + deviation*(t.deviations*(1+relativeError/math.Sqrt2)+relativeError)
}

// BoundHop bounds the time of a frame from a to b.
func (t Tail) BoundHop(a, b Crossing) float64 { return t.boundPath(a, b, 1) }

// BoundSync bounds the time to save a value, which may first wait for the previous batch.
func (t Tail) BoundSync(member Crossing) float64 {
	return member.Sync * (2 + syncVariation*t.deviations)
}

// BoundRoundTrip bounds the time from a relay's frame to the member's saved answer.
func (t Tail) BoundRoundTrip(relay, member Crossing) float64 {
	return t.boundPath(relay, member, 2) + t.BoundSync(member)
}

// GetSlack returns what a member may add to its frame interval because it answers sooner than the
// slowest one. Its round trip waits for two frames, and the unluckiest of memberCount members for as
// many more as it loses.
func GetSlack(slowestRoundTrip, roundTrip float64, memberCount int, loss float64) float64 {
	waitCount := 2.0
	if loss > 0 {
		waitCount += math.Log(float64(memberCount)) / -math.Log(min(loss, 0.9))
	}
	return max(slowestRoundTrip-roundTrip, 0) / waitCount
}

package scheduler

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// Demand says how urgently one value must reach the peer.
type Demand struct {
	// DueAt is the time before which the value causes no frame.
	DueAt time.Duration
	// Interval is the time between frames that admission has reserved for the value. Slack is added
	// to it on a link that is not on the critical path.
	Interval, Slack time.Duration
	// Linger is added too, in case another value causes a frame. It does not slow the link's probes.
	Linger time.Duration
	// AckDelay is how long the acknowledgement may wait for a frame that the peer sends anyway.
	AckDelay time.Duration
	// Assurance is -ln of the accepted probability that every copy is lost, which costs a timeout.
	Assurance float32
	// SecondCopyAssurance takes its place for the second copy below maxLowLoss, if it is higher.
	SecondCopyAssurance float32
	// IsReply means that a frame of the peer has caused the value. The peer's interval then limits the first
	// copies already, so they wait for none of their own.
	IsReply bool
	// HasSpareTime spaces the repeats in fades further apart.
	HasSpareTime bool
	// IsDiagnostic means that no outcome depends on the value. Each copy needs Scheduler.AllowDiagnostic.
	IsDiagnostic bool
}

// getInterval leaves Slack as it is, unless a bottleneck is congested.
func (d *Demand) getInterval(intervalScale float64) time.Duration {
	return clock.Scale(d.Interval, intervalScale) + clock.Scale(d.Slack, max(intervalScale/CongestedIntervalScale, 1))
}

// Loss is how a link loses frames.
type Loss struct {
	Probability float64
	// Fade is the mean length of a loss burst, or zero for independent loss.
	Fade time.Duration
}

// Redundancy turns a Loss into the number and spacing of copies.
type Redundancy struct {
	Loss
	// copyAssurance is the assurance that one copy gives.
	copyAssurance float32
	// slowdown is indexed by the number of copies already sent.
	slowdown [maxCopyCount]float32
}

// NewRedundancy returns the redundancy for loss.
func NewRedundancy(loss Loss) Redundancy {
	r := Redundancy{Loss: loss, copyAssurance: float32(-math.Log(max(loss.Probability, 1e-9)))}
	waitingCount := float64(barrierWidth)
	for copyCount := range r.slowdown {
		r.slowdown[copyCount] = float32(min(max(1/waitingCount, 1), maxCopySlowdown))
		waitingCount *= loss.Probability
	}
	return r
}

// NeedsCopy reports whether a value that has been sent copyCount times is sent again before its
// timeout. A fade loses consecutive copies together, so in fades a small value repeats until it is
// acknowledged.
func (r *Redundancy) NeedsCopy(demand *Demand, copyCount int, isSmall bool) bool {
	if r.Fade > 0 {
		return copyCount == 0 || isSmall && demand.Assurance > 0
	}
	return copyCount == 0 || copyCount == 1 && r.Probability < maxLowLoss && r.copyAssurance < demand.SecondCopyAssurance ||
		copyCount < maxCopyCount && float32(copyCount)*r.copyAssurance < demand.Assurance
}

// GetSpacing returns the time from a link's last frame to the next copy of a value.
func (r *Redundancy) GetSpacing(demand *Demand, copyCount int, intervalScale float64) time.Duration {
	spacing := demand.getInterval(intervalScale)
	switch {
	case copyCount == 0 && demand.IsReply:
		return clock.Scale(spacing, replySpacingRatio)
	case copyCount == 0:
		return spacing
	case r.Fade > 0 && demand.HasSpareTime:
		return max(spacing, r.Fade, minFadeRepeat)
	case r.Fade > 0:
		return max(spacing, clock.Scale(r.Fade, fadeRepeatFactor), minFadeRepeat)
	default:
		return clock.Scale(spacing, float64(r.slowdown[min(copyCount, maxCopyCount-1)]))
	}
}

// GetOverdueSpacing is GetSpacing on a link whose acknowledgement is overdue. In fades that shows a long
// fade, whose end a level is likely to wait for, so these repeats are worth more than any other frame.
func (r *Redundancy) GetOverdueSpacing(demand *Demand, copyCount int, intervalScale float64) time.Duration {
	if r.Fade == 0 {
		return r.GetSpacing(demand, copyCount, intervalScale)
	}
	return max(clock.Scale(demand.getInterval(intervalScale), overdueRepeatFactor), minFadeRepeat, r.Fade/maxRepeatsPerFade)
}

package planner

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// A decision that is behind its schedule speeds up, and one that is ahead slows down, within these factors.
	maxSpeedup  = 3
	maxSlowdown = 2
	// A level crosses a slow member's link twice and a link between relays once, and there are more of the latter.
	memberIntervalShare = 0.55
	relayIntervalShare  = 1.1
	// slackShare of a member's lead over the slowest member goes into a longer interval.
	slackShare = 0.4
	// vetoInterval paces a NO, which controllers wait for to release their interlocks.
	vetoInterval = 40 * time.Millisecond
)

// Pace turns a decision's progress into frame intervals, so that it goes no faster than its deadline
// needs. It uses the level and the time, never the threshold.
type Pace struct {
	spec *decision.Spec
	// createdAt is when the levels start.
	createdAt time.Duration
	// slowestDelay is the longest nominal link delay among the members.
	slowestDelay time.Duration
	interval     time.Duration
}

// NewPace starts at the planned interval. createdAt is on the monotonic clock.
func NewPace(spec *decision.Spec, f *fleet.Fleet, createdAt time.Duration) Pace {
	pace := Pace{spec: spec, createdAt: createdAt + spec.CommitAt, interval: spec.FrameInterval}
	for _, id := range spec.Members {
		if member := f.FindByID(id); member != nil {
			pace.slowestDelay = max(pace.slowestDelay, member.Link.Delay)
		}
	}
	return pace
}

// Update takes in that level was reached at the monotonic time now.
func (p *Pace) Update(now time.Duration, level protocol.Level) {
	lag := float64(now-p.createdAt)/float64(max(p.spec.LevelTime, time.Millisecond)) - float64(level) - startupLevels
	// Chance alone moves a run by about the square root of its length.
	halvingLag := 0.3 * math.Sqrt(float64(p.spec.Rounds))
	p.interval = clock.Scale(p.spec.FrameInterval, min(max(math.Exp2(-lag/halvingLag), 1.0/maxSpeedup), maxSlowdown))
}

// GetRelayInterval returns the frame interval between two relays.
func (p *Pace) GetRelayInterval(now clock.Now, l *link.Link) time.Duration {
	return clock.Scale(max(p.interval, l.GetFloorInterval(now)), relayIntervalShare)
}

// GetMemberInterval returns the frame interval between member and its relay. A level waits for the
// slowest members, so a faster one has time for its repeats and takes fewer frames.
func (p *Pace) GetMemberInterval(now clock.Now, l *link.Link, member *fleet.Station) time.Duration {
	interval := max(p.interval, l.GetFloorInterval(now))
	slack := min(max(p.slowestDelay-member.Link.Delay, 0), 2*interval)
	return clock.Scale(interval, memberIntervalShare) + clock.Scale(slack, slackShare)
}

// GetResultInterval returns the frame interval for a group result.
func (p *Pace) GetResultInterval(result wire.Update) time.Duration {
	if result.Kind == wire.UpdateVeto {
		return min(2*p.spec.FrameInterval, vetoInterval)
	}
	return 2 * p.spec.FrameInterval
}

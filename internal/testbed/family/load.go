package family

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// calmRate and stormRate are decisions a second for each station: 50,000 an hour and 300 a second
	// on 2,000 stations.
	calmRate, stormRate = 0.007, 0.15
	// tightHopsPerLevel is the time that a tight deadline allows each level. A route through relays takes 2 or 3.
	tightHopsPerLevel = 2.5
)

func (d *draft) drawGroups(minSize, maxSize int) {
	load := &d.load
	load.MaxGroupSize = min(maxSize, d.fleet.Stations)
	load.MinGroupSize = min(minSize, load.MaxGroupSize)
	load.Spread, load.Zipf = drawChoice(d, 0, 1, 1.5, 2, 2, 3, 6), drawChoice(d, 0, 0, 0.4, 0.8)
	if d.drawChance(0.35) {
		load.HotspotArea, load.HotspotShare = d.drawFraction(0.05, 0.3), d.drawFraction(0.25, 0.75)
	}
	load.NoVote, load.VoteTime = 0.02, decision.DefaultVoteTime
	load.VoteDelay = d.drawDuration(10*time.Millisecond, 700*time.Millisecond)
}

func drawLoad(d *draft) {
	d.duration = 40 * time.Second
	maxSize := 8 + d.random.IntN(33)
	d.drawGroups(drawChoice(d, 5, 5, max(maxSize/2, 5), maxSize), maxSize)
	d.load.Rounds = drawChoice(d, 20, 30, 50, 50, 50, 100)
	d.load.Steps = []scenario.RateStep{{Rate: float64(d.fleet.Stations) * span[float64]{calmRate, stormRate}.draw(d)}}
}

// drawLightLoad lasts long enough to show a slow recovery.
func drawLightLoad(d *draft) {
	d.duration = 3 * time.Minute
	d.load.Steps[0].Rate = float64(d.fleet.Stations) * span[float64]{0.005, 0.05}.draw(d)
}

func drawExtremeLoad(d *draft) {
	d.duration = 12 * time.Second
	maxSize := span[int]{protocol.MinMembers, protocol.MaxMembers + 1}.draw(d)
	d.drawGroups(drawChoice(d, protocol.MinMembers, maxSize), maxSize)
	d.load.Rounds = span[int]{10, 250}.draw(d)
	d.load.Steps = []scenario.RateStep{{Rate: span[float64]{0.3, 120}.draw(d)}}
}

func drawSlowVotes(d *draft) {
	d.load.VoteTime = d.drawDuration(200*time.Millisecond, 10*time.Second)
	d.load.VoteDelay = d.load.VoteTime
}

func drawCancellation(d *draft) { d.load.Cancel = d.drawFraction(0.02, 0.2) }

func drawSurge(d *draft) {
	base := d.load.Steps[0].Rate
	start := scaleDuration(d.duration, d.drawFraction(0.1, 0.4))
	end := start + scaleDuration(d.duration, d.drawFraction(0.05, 0.4))
	d.load.Steps = append(d.load.Steps, scenario.RateStep{At: start, Rate: base * span[float64]{2, 20}.draw(d)}, scenario.RateStep{At: end, Rate: base})
}

// fixDeadline returns a step that sets the deadline to slack times a tight one.
func fixDeadline(slack float64) func(*draft) {
	return func(d *draft) {
		var syncTime time.Duration
		for _, link := range d.fleet.Links {
			syncTime = max(syncTime, link.SyncTime)
		}
		// A level waits for fades twice: on its way from the members, and on its way to them.
		levelTime := scaleDuration(d.fleet.ComputeHopTime(), tightHopsPerLevel) + 2*d.computeFadeWait() + syncTime
		const settleTime = time.Second
		tight := d.load.VoteTime + time.Duration(d.load.Rounds)*levelTime + settleTime
		d.load.Deadline = min(scaleDuration(tight, slack).Round(100*time.Millisecond), decision.MaxDeadline)
	}
}

// computeFadeWait returns the mean time until the last link of the largest group has been out of its
// fade. For n links that are each in an exponential fade with probability p, it is the mean fade times
// the sum of (1-(1-p)^k)/k for k from 1 to n.
func (d *draft) computeFadeWait() time.Duration {
	clearProbability, sum := math.Sqrt(1-d.network.Loss), 0.0
	for k := 1.0; k <= float64(d.load.MaxGroupSize); k++ {
		sum += (1 - math.Pow(clearProbability, k)) / k
	}
	return scaleDuration(d.network.Burst, sum)
}

// drawRequest gives the rounds, a deadline that may be too short, or both.
func drawRequest(d *draft) {
	fixDeadline(span[float64]{0.85, 2.2}.draw(d))(d)
	switch d.random.IntN(3) {
	case 0:
		d.load.Rounds = 0
	case 1:
		d.load.Deadline = 0
	}
}

package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/station/live"
	"github.com/pelham-grid/gonogo/internal/station/node"
)

// clockProbeInterval is the time between requests for neighbours' clocks.
const clockProbeInterval = 30 * time.Second

// clockWatch applies the samples of other nodes' clocks to the station's timers, and asks for more when it needs them.
type clockWatch struct {
	node *node.Node
	live *live.Set
	// clockProbeAt is the earliest time of the next request for clock samples.
	clockProbeAt time.Duration
	// usedSampleCount clock samples have been applied to the timers.
	usedSampleCount uint64
	quorumTimer     clock.Timer
	// areEarlierDecisionsDated means that the timers of all decisions from before the start are final.
	areEarlierDecisionsDated bool
}

func (w *clockWatch) applyClockSamples(now clock.Now) {
	w.usedSampleCount = w.node.Clocks.CountSamples()
	w.node.Timing.SetRoundTrip(w.node.Network.GetRelayRoundTrip())
	if w.areEarlierDecisionsDated {
		w.node.Timing.ApplySamples(now)
	} else {
		w.node.CheckStartTime(now)
		w.node.UpdateOrigin()
		w.node.Timing.ApplySamples(now)
		w.node.Reconciler.RetimeOpenRecords(w.node.CorrectClock(now))
		w.areEarlierDecisionsDated = w.node.IsStartDated && !w.node.Timing.HasProvisionalTimers()
	}
	w.live.ApplyTimingOutput(now)
}

func (w *clockWatch) advanceTiming(now clock.Now) {
	w.node.UpdateOrigin()
	w.node.Timing.Advance(now)
	w.live.ApplyTimingOutput(now)
}

// probeClocks asks for new samples when only old ones speak against the clock.
func (w *clockWatch) probeClocks(now clock.Now) {
	offset := w.node.Clocks.GetOffset(now)
	isDoubtful := offset.Proven.Abs() > w.node.MaxClockError || now.Mono > w.node.JoinAfterMono && now.Wall.Before(w.node.Origin.JoinAfter)
	// The relay may be down, and decisions from before the start wait for a sample.
	isDoubtful = isDoubtful || !offset.HasSample && now.Mono >= w.node.JoinAfterMono && w.live.Len() > 0
	if isDoubtful && !offset.IsFresh && now.Mono >= w.clockProbeAt {
		w.clockProbeAt = now.Mono + clockProbeInterval
		w.node.Network.ProbeNeighbors(now, minQuorumFleetSize)
	}
}

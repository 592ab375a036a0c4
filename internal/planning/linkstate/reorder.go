package linkstate

import (
	"math"
	"slices"
	"time"
)

// updateReorderExcess renews the jitter that overtaken frames prove. A busy link has no undisturbed samples, so
// its history cannot tell jitter from a queue.
func (m *delayMeter) updateReorderExcess(now time.Duration) {
	var highest, secondHighest float64
	for _, member := range m.cell.Members {
		if member.ID == m.self.ID {
			continue
		}
		class, delay := m.getClassMoments(member), &m.ensurePeer(member.ID).delay
		reorderDelay, deviation := m.config.Transport.EnsureLink(member.ID).GetReorderDelay(now).Seconds(), math.Sqrt(class.variance)
		// The difference of two one-way delays varies as much as a round trip.
		usualLimit := outlierDeviations*deviation + minQueueDelay.Seconds()
		delay.history.reorderExcess = 0
		if class.weight < minFirstSamples || reorderDelay <= usualLimit {
			continue
		}
		excess := max(reorderRatio*reorderDelay-class.mean-deviation, 0)
		highest, secondHighest = max(highest, excess), max(secondHighest, min(highest, excess))
		if peak := slices.Max(delay.recentExcesses[:]); peak > usualLimit {
			// The probes show when the jitter ends.
			delay.history.reorderExcess, delay.probeCount = min(excess, peakRatio*peak), max(delay.probeCount, 1)
		}
	}
	m.sharedReorderExcess = secondHighest
}

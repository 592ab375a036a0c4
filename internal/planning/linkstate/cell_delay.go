package linkstate

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// getPoolingError returns the constant delay by which the pooled classes understate a crossing in the relay's cell, or zero.
// A cell that is too close to the others to be left out raises the pooled values, and its links then show no excess.
func getPoolingError(measured, pooled []wire.ClassDelay) (delay time.Duration) {
	for index, class := range measured {
		excess := class.Mean - pooled[index].Mean + clock.Scale(class.Deviation-pooled[index].Deviation, coveredDeviations)
		if class.SampleCount >= delayMemory && excess > minQueueDelay/2+pooled[index].Deviation/4 {
			delay = max(delay, excess)
		}
	}
	return delay
}

// getOwnLinkExcess returns what a crossing of the relay's link takes beyond cellDelay. Round trips to the members cannot
// tell which end is slow, so cellDelay splits their excess evenly. Those to other relays cross no member's link.
func (s *Monitor) getOwnLinkExcess(cellDelay time.Duration) time.Duration {
	if cellDelay == 0 || s.isCongested() {
		return 0
	}
	var excesses []float64
	for _, peer := range s.measuredPeers {
		if len(s.ensurePeer(peer.ID).delay.history.samples) >= minHistorySamples {
			excesses = append(excesses, s.getExcess(peer))
		}
	}
	if len(excesses) == 0 {
		return 0
	}
	if excess := min(clock.FromSeconds(findMedian(excesses)/2)-cellDelay, cellDelay); excess > minSlowSync {
		return excess
	}
	return 0
}

package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/transport"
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

// getCellExcess returns the part of the members' excess that is the tower's or the relay's own. That is their
// median, unless some link has been as fast as usual since they became slow.
func (m *delayMeter) getCellExcess() float64 {
	excesses := make([]float64, 0, len(m.cell.Members))
	var slowSince time.Duration
	for _, member := range m.cell.Members {
		if member.ID != m.self.ID {
			excesses, slowSince = append(excesses, m.getExcess(member)), max(slowSince, m.ensurePeer(member.ID).delay.firstOutlierAt)
		}
	}
	if len(excesses) == 0 {
		return 0
	}
	median := findMedian(excesses)
	if median > minQueueDelay.Seconds() && !m.isCongested() && slices.ContainsFunc(m.config.Transport.ListLinks(), func(l *transport.Link) bool {
		delay, class := &m.ensurePeer(l.Peer().ID).delay, m.getClassMoments(l.Peer())
		return delay.outlierCount == 0 && delay.usualAt > slowSince && len(delay.history.samples) >= minHistorySamples &&
			max(delay.history.upper-class.mean, delay.swing.getExcess(m.updatedAt, class.mean)) < median/4
	}) {
		return 0
	}
	return median
}

// getOwnLinkExcess returns what a crossing of the relay's link takes beyond cellDelay. Round trips to the members cannot
// tell which end is slow, so cellDelay splits their excess evenly. Those to other relays cross no member's link.
func (m *delayMeter) getOwnLinkExcess(cellDelay time.Duration) time.Duration {
	if cellDelay == 0 || m.isCongested() {
		return 0
	}
	var excesses []float64
	for _, peer := range m.measuredPeers {
		if len(m.ensurePeer(peer.ID).delay.history.samples) >= minHistorySamples {
			excesses = append(excesses, m.getExcess(peer))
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

package transport

import (
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

// isWired reports whether both ends of the link are behind the towers. Its frames then wait for no tower's budget.
func (l *Link) isWired() bool {
	return l.transport.self.RelayOnly && (l.peer.RelayOnly || l.peer.IsCentre)
}

// isInCell reports whether the link's frames count as those of a member. A wired relay counts every field station,
// since a secondary relay serves members that are not yet its own.
func (l *Link) isInCell() bool { return l.role.IsInCell || l.transport.self.RelayOnly && !l.isWired() }

// limitIntervalScale returns the interval scale that applies to demand. The spare capacity of a wired relay shortens a
// reserved interval only as far as a level gains from it.
func (l *Link) limitIntervalScale(intervalScale float64, demand *scheduler.Demand) float64 {
	if l.flow.IsUnpaced {
		return 0
	}
	if intervalScale >= 1 || l.countWiredEnds() == 0 {
		return intervalScale
	}
	if floor := l.path.roundTrip / scheduler.SpareFramesPerRoundTrip; float64(floor) > intervalScale*float64(demand.Interval) {
		return float64(floor) / float64(max(demand.Interval, floor))
	}
	return intervalScale
}

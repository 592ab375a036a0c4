package check

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
)

// lossRecord is a period in which injected loss has dropped datagrams. paths is empty if it may have hit any.
type lossRecord struct {
	interval
	paths []history.Path
}

func (p *part) addLoss(entry *history.Entry) {
	period, traffic := interval{-never, entry.Time}, entry.Traffic
	if p.hasTraffic {
		period.start = p.lastTrafficAt
	}
	p.hasTraffic, p.lastTrafficAt = true, entry.Time
	if len(traffic.LostPaths) > 0 || traffic.Drops[linkmodel.DropLoss.String()] > 0 || traffic.Drops[linkmodel.DropFade.String()] > 0 {
		p.collector.losses = append(p.collector.losses, lossRecord{period, slices.Clone(traffic.LostPaths)})
	}
}

// mayHaveMetLoss reports whether injected loss may have dropped a datagram of the decision during lifetime.
func (g *groupCheck) mayHaveMetLoss(lifetime interval) bool {
	if !slices.ContainsFunc(g.lossSpans, lifetime.overlaps) {
		return false
	}
	lifetime = interval{lifetime.start - g.result.Tolerance, lifetime.end + g.result.Tolerance}
	if g.hasGaps || slices.ContainsFunc(g.parts, func(p *part) bool { return !p.hasTraffic || p.lastTrafficAt < lifetime.end }) {
		return true
	}
	// A datagram of the decision has a member at one end, or relays at both.
	isOnRoute := func(path history.Path) bool {
		return slices.Contains(g.stations, path[0]) || slices.Contains(g.stations, path[1]) || g.mayRelay(path[0]) && g.mayRelay(path[1])
	}
	return slices.ContainsFunc(g.losses, func(loss lossRecord) bool {
		return loss.overlaps(lifetime) && (len(loss.paths) == 0 || slices.ContainsFunc(loss.paths, isOnRoute))
	})
}

func (c *checker) mayRelay(station int) bool {
	if c.relays == nil {
		c.relays = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.header.Relays...))))
	}
	_, isRelay := slices.BinarySearch(c.relays, station)
	return isRelay || len(c.relays) == 0 || c.header.Stations[station].Tower == ""
}

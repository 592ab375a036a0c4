package linkmodel

import (
	"slices"
	"time"
)

// Probe finds when one station's link works, without sending anything or changing the network. It
// ignores rates, independent loss and cut pairs, all of which redundancy or another route can overcome.
type Probe struct {
	network    *Network
	station    int
	conditions conditions
	fade       fadeInterval
}

// NewProbe returns a probe of a station's link. Different probes may be used concurrently.
func (n *Network) NewProbe(station int) Probe { return Probe{network: n, station: station} }

// FindUpTime returns the first time from at on at which the link is neither faded nor dark, and no
// partition blocks it from one of receivers. It returns a time after limit if there is none until then.
func (p *Probe) FindUpTime(at, limit time.Duration, receivers []int) time.Duration {
	l, burst := &p.network.links[p.station], p.network.world.Scenario.Network.Burst
	for at <= limit {
		c := p.conditions.refresh(p.network.shards[l.shard], at)
		isPartitioned := len(c.cuts) > 0 && slices.ContainsFunc(receivers, func(to int) bool { return c.findCut(p.station, to) == DropPartition })
		if isPartitioned || c.isTowerDark || c.isStationDark(p.station) || c.linkLoss == 1 {
			at = c.end
			continue
		}
		if burst == 0 || c.linkLoss == 0 {
			break
		}
		if !p.fade.contains(at, c.linkLoss) {
			p.fade = findFadeInterval(l.fadeSeed, at, c.linkLoss, burst)
		}
		if !p.fade.isFaded {
			break
		}
		at = min(p.fade.end, c.end)
	}
	return at
}

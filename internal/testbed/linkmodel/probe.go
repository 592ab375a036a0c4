package linkmodel

import (
	"slices"
	"time"
)

// Probe finds when one of a station's links works, without sending anything or changing the network. It
// ignores rates, independent loss and cut pairs, all of which redundancy or another route can overcome.
type Probe struct {
	network *Network
	links   []probedLink
}

type probedLink struct {
	*link
	conditions conditions
	fade       fadeInterval
}

// NewProbe returns a probe of a station's links. Different probes may be used concurrently.
func (n *Network) NewProbe(station int) Probe {
	p := Probe{network: n}
	for index := station; index < len(n.links) && n.world.HasLink(index); index += len(n.world.Stations) {
		p.links = append(p.links, probedLink{link: &n.links[index]})
	}
	return p
}

// FindUpTime returns the first time from at on at which a link is neither faded nor dark, and no
// partition blocks it from one of receivers. It returns a time after limit if there is none until then.
func (p *Probe) FindUpTime(at, limit time.Duration, receivers []int) time.Duration {
	upAt := limit + 1
	for index := 0; index < len(p.links) && upAt > at; index++ {
		upAt = min(upAt, p.links[index].findUpTime(p.network, at, upAt-1, receivers))
	}
	return upAt
}

func (l *probedLink) findUpTime(n *Network, at, limit time.Duration, receivers []int) time.Duration {
	burst := n.world.Scenario.Network.Burst
	for at <= limit {
		c := l.conditions.refresh(n.shards[l.shard], at)
		isPartitioned := len(c.cuts) > 0 && slices.ContainsFunc(receivers, func(to int) bool { return c.findCut(l.station, to) == DropPartition })
		if isPartitioned || c.isTowerDark || c.isLinkDark(l.link) || c.linkLoss == 1 {
			at = c.end
			continue
		}
		if burst == 0 || c.linkLoss == 0 {
			break
		}
		if !l.fade.contains(at, c.linkLoss) {
			l.fade = findFadeInterval(l.fadeSeed, at, c.linkLoss, burst)
		}
		if !l.fade.isFaded {
			break
		}
		at = min(l.fade.end, c.end)
	}
	return at
}

package planner

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// targetLoad is the share of nominal capacity that a relay plans to use.
	targetLoad = 0.9
	// The floor changes by the load to the power of floorGain each second.
	floorGain = 1.5
	// usualRelayPeers is the number of other relays that an area relay keeps busy under load.
	usualRelayPeers = 14
	// busyFrameBytes is the size of a frame under load.
	busyFrameBytes = link.FrameBytes + 20
	// advertPeriod is the step of the relay's rate controller.
	advertPeriod = 100 * time.Millisecond
	// A relay slows its links while more than queuedShareLimit of them meet a queue, but not below
	// minLoad of its nominal capacity, since the delay may have another cause.
	queuedShareLimit = 0.4
	minLoad          = 0.12
	maxFloorInterval = 2 * time.Second
)

// getCapacity returns the bytes per second, in each direction, of relay's own link and of its
// cell's share of the towers.
func (p *Placement) getCapacity(relay *fleet.Station) (own, tower float64) {
	return relay.Link.Rate.BytesPerSecond() * targetLoad, p.cells[relay.ID].towerShare * targetLoad
}

// getBusyInterval returns the seconds between frames at which relay can keep all its usual links
// busy. A plan that relies on no more than this, made on a quiet day, still holds when a storm begins.
func (p *Placement) getBusyInterval(relay *fleet.Station) float64 {
	memberCount := float64(p.cells[relay.ID].size)
	if memberCount == 0 {
		return 0
	}
	own, tower := p.getCapacity(relay)
	memberBytes := memberCount * busyFrameBytes
	relayBytes := float64(min(len(p.relays)-1, usualRelayPeers)) * busyFrameBytes / relayIntervalShare
	if relay.RelayOnly {
		return memberBytes / min(own, tower)
	}
	// A member's frames cross the tower in both directions, and so do the relay's answers.
	return max((memberBytes+relayBytes)/own, (2*memberBytes+relayBytes)/tower)
}

// GetAdvert returns what this station tells its peers, and false if it is not a relay.
func (p *Planner) GetAdvert(now clock.Now) (wire.Advert, bool) {
	if elapsed := now.Mono - p.advertAt; elapsed >= advertPeriod && p.isRelay {
		p.updateAdvert(now, elapsed)
		p.advertAt = now.Mono
	}
	return p.advert, p.isRelay
}

// updateAdvert is the relay's rate controller. Its peers cannot see each other's traffic, so the relay
// measures the sum against its nominal capacity and sets one floor for the intervals of all of them.
// That keeps queues empty, which a controller that reacts to delay alone cannot do.
func (p *Planner) updateAdvert(now clock.Now, elapsed time.Duration) {
	usage := p.transport.GetUsage(now)
	own, tower := p.placement.getCapacity(p.self)
	// A frame may be lost on either side of the towers; survival is its chance on one side.
	survival := math.Sqrt(1 - min(usage.Loss, 0.9))
	upRate, downRate := usage.MemberReceivedRate/survival, usage.MemberSentRate*survival
	if !p.self.RelayOnly {
		upRate, downRate = upRate+usage.SentRate*survival, downRate+usage.ReceivedRate/survival
	}
	load := max(usage.SentRate/own, usage.ReceivedRate/survival/own, upRate/tower, downRate/tower, 1e-6)
	if usage.QueuedShare > queuedShareLimit && load > minLoad {
		// The tower has less room than nominal, or carries traffic that the relay cannot see.
		load = max(load, 1+0.8*(usage.QueuedShare-queuedShareLimit))
	}
	// An idle relay has no traffic to infer its capacity from.
	capacity := max(usage.SentRate/min(load, 1.2), min(own, tower)/4)
	floor := p.advert.FloorInterval.Seconds() * math.Pow(max(load, 0.1), floorGain*min(elapsed.Seconds(), 1))
	// The lower limit saves the controller a long climb when load arrives.
	floor = max(floor, 0.6*min(load, 1)*p.placement.getBusyInterval(p.self)/(1-min(usage.PayloadRate/capacity, maxPayloadShare)), link.MinInterval.Seconds())
	utilization := p.getOwnUtilization(now, usage, capacity)
	p.advert = wire.Advert{
		// A relay that carries little is not what loads its peers.
		Utilization: utilization, AreaUtilization: max(utilization, min(usage.PeerUtilization, 2*utilization)),
		Loss: usage.Loss, BaseLoss: usage.BaseLoss, Fade: usage.Fade, DelayRatio: usage.DelayRatio,
		FloorInterval: min(clock.Scale(time.Second, floor), maxFloorInterval),
	}
}

// getNetwork returns the conditions in the area of relay, which serves this station.
func (p *Planner) getNetwork(now clock.Now, relay *fleet.Station) wire.Advert {
	if relay.ID == p.self.ID && p.isRelay {
		advert, _ := p.GetAdvert(now)
		return advert
	}
	if l := p.transport.FindLink(relay.ID); l != nil {
		if advert, age, ok := l.GetAdvert(now); ok {
			if age > link.AdvertLifetime {
				// A station that is refusing everything gets no adverts either, so overload fades out slowly.
				advert.AreaUtilization *= math.Exp(1 - float64(age)/float64(link.AdvertLifetime))
				advert.FloorInterval = 0
				advert.DelayRatio = min(advert.DelayRatio, p.transport.GetUsage(now).DelayRatio)
			}
			return advert
		}
	}
	usage := p.transport.GetUsage(now)
	return wire.Advert{Loss: usage.Loss, BaseLoss: usage.BaseLoss, Fade: usage.Fade, DelayRatio: usage.DelayRatio}
}

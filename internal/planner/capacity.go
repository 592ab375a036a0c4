package planner

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// advertLifetime is how long a relay's figures for load hold. A relay repeats them on every link
	// that carries a decision, so an older advert means an idle station.
	advertLifetime = 2 * time.Second
	// usualRelayPeers is the number of other relays that an area relay exchanges with under load.
	usualRelayPeers = 11
	// busyFrameBytes is the size of a frame under load.
	busyFrameBytes = link.FrameBytes + 14
)

// getRelayCapacity returns the bytes per second that relay can send over linkCount equally busy links.
func (p *Placement) getRelayCapacity(relay *fleet.Station, linkCount float64) float64 {
	cell := p.cells[relay.ID]
	towerShare := 0.0
	for _, station := range cell {
		towerShare += p.getTowerShare(station)
	}
	if !relay.RelayOnly {
		// The members' frames cross the tower in the same direction as the relay's.
		towerShare *= linkCount / (linkCount + float64(len(cell)-1))
	}
	return min(relay.Link.Rate.BytesPerSecond()*link.PacingShare, towerShare*Tune["tower"])
}

// describeRelay returns relay's advert for the given measurements. Its floor interval assumes that
// all its usual links are busy, so that a plan made on a quiet day still holds when a storm begins.
func (p *Placement) describeRelay(relay *fleet.Station, usage link.Usage, membershipRate float64) wire.Advert {
	cellSize := len(p.cells[relay.ID])
	linkCount := float64(max(usage.ActiveLinks, cellSize+min(len(p.relays)-1, usualRelayPeers)-1, 1))
	capacity := p.getRelayCapacity(relay, linkCount)
	if usage.Backoff > 1.5 {
		// The path has less capacity than the fleet file says, and what gets through is the measure.
		capacity = min(capacity, usage.SentRate*1.2)
	}
	capacity = max(capacity, 1)
	frameCapacity := max(capacity-usage.PayloadRate, 0.2*capacity)
	interval := max(linkCount*busyFrameBytes/capacity, linkCount*link.FrameBytes/frameCapacity)
	return wire.Advert{
		Utilization: usage.PayloadRate / (capacity * Tune["payload"]),
		Loss:        usage.Loss, Fade: usage.Fade, DelayRatio: usage.DelayRatio,
		FloorInterval:  clock.Scale(time.Second, interval),
		MembershipRate: membershipRate / float64(cellSize),
	}
}

// GetAdvert returns what this station tells its peers, and false if it is not a relay.
// membershipRate is the number of members that are assigned to it per second.
func (p *Planner) GetAdvert(now clock.Now) (wire.Advert, bool) {
	const cacheTime = 100 * time.Millisecond
	if !p.placement.IsRelay(p.self.ID) {
		return wire.Advert{}, false
	}
	if now.Mono >= p.advertUntil {
		p.advert = p.placement.describeRelay(p.self, p.transport.GetUsage(now), p.getMembershipRate(now))
		p.advertUntil = now.Mono + cacheTime
	}
	return p.advert, true
}

// getNetwork returns the conditions in the area of relay, which serves this station.
func (p *Planner) getNetwork(now clock.Now, relay *fleet.Station) wire.Advert {
	if relay.ID == p.self.ID {
		if advert, isRelay := p.GetAdvert(now); isRelay {
			return advert
		}
	} else if l := p.transport.FindLink(relay.ID); l != nil {
		if advert, age, ok := l.GetAdvert(now); ok {
			if age > advertLifetime {
				advert.Utilization = 0
				advert.FloorInterval = min(advert.FloorInterval, p.placement.describeRelay(relay, link.Usage{}, 0).FloorInterval)
			}
			return advert
		}
	}
	usage := p.transport.GetUsage(now)
	if !p.placement.IsRelay(relay.ID) {
		relay = p.placement.areaRelay[p.self.ID]
	}
	return p.placement.describeRelay(relay, link.Usage{Loss: usage.Loss, Fade: usage.Fade, DelayRatio: usage.DelayRatio}, 0)
}

// Package admission keeps the ledger of one area relay: its link, its share of the tower, and each
// of its members' links. Every decision of a member passes that member's relay, so the relay alone
// knows whether another one fits.
//
// A decision reserves a frame interval on each of its links until its levels end, and a position
// in a queue of bytes for its invitations. Decisions share frames, so a link costs the frame rate of its
// most demanding decision, and a bit for each.
package admission

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

// Bytes is an amount in each direction of a link, as the relay sees it.
type Bytes struct{ Sent, Received float64 }

func (b Bytes) add(other Bytes) Bytes { return Bytes{b.Sent + other.Sent, b.Received + other.Received} }

// LinkCost is what one decision needs on one link of a relay, in each direction.
type LinkCost struct {
	Peer *fleet.Station
	// IsMember means that Peer is a member of the relay's cell, and not another relay.
	IsMember bool
	// FrameRate is in frames per second, which all decisions on the link share.
	FrameRate float64
	// LevelRate is the levels per second that cross the link.
	LevelRate float64
	// Slack is the part of the interval, in seconds, that Ledger.Relax does not scale.
	Slack float64
	// StarRate is the frames per second that a star needs of the member while a level passes, and StarMeanRate their mean.
	// They bypass the relay, and no other decision shares them.
	StarRate, StarMeanRate float64
	// EntryRate is the bytes per second of the levels that cannot travel as a bit.
	EntryRate float64
	// Offer crosses the link while the opening call waits. Deferred is the invitation and the values that
	// are not a level, which wait for the decision's dispatch.
	Offer, Deferred Bytes
	// RoundTrip, unless zero, limits how fast the link carries them.
	RoundTrip float64
}

// Cost is what one decision needs of one relay.
type Cost struct {
	Links []LinkCost
	// DueAt is when the last invitation must have left, on the monotonic clock.
	DueAt time.Duration
	// MayDelayOthers means that the decision fits even if it makes other invitations late.
	MayDelayOthers bool
	// Headroom is the share of each limit that the decision must leave for urgent ones.
	Headroom float64
	// IsLossy means that the decision is all but sure to lose a frame, so that no guarantee rests on its reservation.
	IsLossy bool
}

// Shares is the reserved part of each kind of bottleneck. Member is that of the fullest link at the other end.
type Shares struct{ Link, Tower, Member float64 }

// GetMax returns the share of the fullest bottleneck.
func (s Shares) GetMax() float64 { return max(s.Link, s.Tower, s.Member) }

func (s *Shares) add(other Shares) {
	s.Link, s.Tower, s.Member = s.Link+other.Link, s.Tower+other.Tower, max(s.Member, other.Member)
}

// Capacity is the usable bytes per second of a relay's bottlenecks.
type Capacity struct {
	relay fleet.StationID
	// link is for what many stations send to the relay, and uplink for what it paces itself.
	link, uplink float64
	// tower is zero if there is no tower.
	tower, cell float64
	isWired     bool
}

// NewCapacity returns the capacity of relay.
func NewCapacity(relay fleet.StationID, capacity scheduler.Capacity) Capacity {
	return Capacity{relay: relay, link: scheduler.GetUsableRate(capacity.Link), uplink: scheduler.GetPacedRate(capacity.Link), tower: capacity.TowerShare, cell: capacity.GetCellRate(), isWired: capacity.IsWired}
}

// getPeerRate returns the bytes per second that the other end of link can take.
func (c Capacity) getPeerRate(link *LinkCost) float64 {
	if link.IsMember {
		return scheduler.GetPacedRate(link.Peer.Link.Rate)
	}
	// The other relay's own ledger has the last word, but learns of an offer only once it has arrived.
	return scheduler.GetUsableRate(link.Peer.Link.Rate)
}

// getTowerBytes returns what bytes on link take of each direction of the tower.
func (c Capacity) getTowerBytes(link *LinkCost, bytes Bytes) Bytes {
	switch {
	case c.isWired && !link.IsMember:
		return Bytes{}
	case link.IsMember && !c.isWired:
		// The relay's frames and the member's both cross the tower, up and down.
		return Bytes{bytes.Sent + bytes.Received, bytes.Sent + bytes.Received}
	default:
		return bytes
	}
}

// getGrowthRate returns the bytes per second that streamCount decisions add to the frames of link.
func getGrowthRate(link *LinkCost, streamCount int) float64 {
	return float64(streamCount)*streamBytes*link.FrameRate + link.EntryRate
}

// GetFrameGrowth returns the factor by which streamCount decisions lengthen the frames of their link.
func GetFrameGrowth(streamCount float64) float64 {
	return 1 + streamCount*streamBytes/scheduler.FrameBytes
}

// getFrameShares returns the shares of a link that carries streamCount decisions.
func (c Capacity) getFrameShares(link *LinkCost, streamCount int) (s Shares) {
	starRate := link.StarRate * scheduler.FrameBytes
	if c.tower > 0 {
		s.Tower = link.StarMeanRate * scheduler.FrameBytes / c.tower
	}
	if link.Peer.ID == c.relay {
		s.Link = starRate / c.link
		return s
	}
	byteRate := link.FrameRate*scheduler.FrameBytes + getGrowthRate(link, streamCount)
	s.Link = byteRate / c.link
	if link.Peer.Link.Rate > 0 {
		s.Member = byteRate / c.getPeerRate(link)
	}
	if starRate > 0 {
		s.Member += starRate / scheduler.GetUsableRate(link.Peer.Link.Rate)
	}
	if c.tower > 0 {
		s.Tower += c.getTowerBytes(link, Bytes{byteRate, byteRate}).Sent / c.tower
	}
	return s
}

// getGrowthWait returns the part of an interval by which streamCount decisions delay a frame of link.
func (c Capacity) getGrowthWait(link *LinkCost, streamCount int) float64 {
	if link.Peer.ID == c.relay {
		return 0
	}
	byteTime := 1/c.uplink + 1/link.Peer.Link.Rate.BytesPerSecond()
	if rate := link.Peer.Tower.Rate; rate > 0 {
		byteTime += 2 / rate.BytesPerSecond()
	}
	return getGrowthRate(link, streamCount) * byteTime
}

// GetFrameShares returns the shares that the frames of links take on an idle relay.
func (c Capacity) GetFrameShares(links []LinkCost) (total Shares) {
	for index := range links {
		total.add(c.getFrameShares(&links[index], 1))
	}
	return total
}

// AddExtraFrames charges each link for the exchanges outside the levels. They need frames of their own,
// unless the link's other decisions, which getStreamCount counts, keep it busy.
func AddExtraFrames(links []LinkCost, getStreamCount func(index int) int) {
	for index := range links {
		bytes := extraFrameCount * scheduler.FrameBytes / float64(1+getStreamCount(index))
		links[index].Deferred.Sent += bytes
		links[index].Deferred.Received += bytes
	}
}

// GetTotal returns all the bytes of the link's messages.
func (l *LinkCost) GetTotal() Bytes { return l.Offer.add(l.Deferred) }

// GetOfferTimes returns the seconds for which the offers on links would fill each bottleneck.
func (c Capacity) GetOfferTimes(links []LinkCost) Shares {
	return c.getTimes(links, func(link *LinkCost) Bytes { return link.Offer })
}

// GetMessageTimes returns the seconds for which all the messages of links would fill each bottleneck.
func (c Capacity) GetMessageTimes(links []LinkCost) Shares {
	return c.getTimes(links, (*LinkCost).GetTotal)
}

// getTimes returns the seconds of the fuller direction of each bottleneck.
func (c Capacity) getTimes(links []LinkCost, getBytes func(*LinkCost) Bytes) (times Shares) {
	var all, tower Bytes
	for index := range links {
		link := &links[index]
		if link.Peer.ID == c.relay {
			continue
		}
		bytes := getBytes(link)
		all, tower = all.add(bytes), tower.add(c.getTowerBytes(link, bytes))
		larger := max(bytes.Sent, bytes.Received)
		times.Member = max(times.Member, larger/c.getPeerRate(link), larger*link.RoundTrip/bytesPerRoundTrip)
	}
	times.Link = max(all.Sent/c.uplink, all.Received/c.link)
	if c.tower > 0 {
		times.Tower = max(tower.Sent, tower.Received) / c.tower
	}
	return times
}

// GetMessageShare returns the share that messages can count on beside frameShare.
func GetMessageShare(frameShare float64) float64 {
	return guaranteedMessageShare * (maxShare - min(frameShare, MaxFrameShare))
}

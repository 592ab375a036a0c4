// Package admission keeps the ledger of one area relay: its link, its share of the tower, and each
// of its members' links. Every decision of a member passes that member's relay, so the relay alone
// knows whether another one fits.
//
// A decision reserves a frame interval on each of its links for the time of its levels, and a turn
// in a queue of bytes for its offers. Decisions share frames, so a link costs the frame rate of its
// most demanding decision, and a bit for each.
package admission

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/scheduler"
)

// LinkCost is what one decision needs on one link of a relay, in each direction.
type LinkCost struct {
	Peer *fleet.Station
	// IsMember means that Peer is a member of the relay's cell, and not another relay.
	IsMember bool
	// FrameRate is in frames per second, which all decisions on the link share.
	FrameRate float64
	// WiredRate is the same for the member's link to its wired relay.
	WiredRate float64
	// DirectRate is the frames per second that the member needs for this decision alone while a level
	// passes, and DirectMeanRate their mean.
	DirectRate, DirectMeanRate float64
	// MessageBytes is the offer, and the values that are not a level.
	MessageBytes float64
	// RoundTrip, unless zero, limits how fast the link carries them.
	RoundTrip float64
}

// Cost is what one decision needs of one relay.
type Cost struct {
	Links []LinkCost
	// The levels run from Start to End, on the monotonic clock.
	Start, End time.Duration
	// OfferTime is how long the offers may wait.
	OfferTime time.Duration
	// IsGuaranteed means that the reserved intervals must hold. Otherwise the levels may yield to
	// offers, and to traffic that bypasses the relay.
	IsGuaranteed bool
}

// Shares is the reserved part of each kind of bottleneck. Member is that of the fullest link at the other end.
type Shares struct{ Link, Tower, Member float64 }

// GetMax returns the share of the fullest bottleneck.
func (s Shares) GetMax() float64 { return max(s.Link, s.Tower, s.Member) }

// Capacity is the usable bytes per second of a relay's bottlenecks.
type Capacity struct {
	relay fleet.StationID
	link  float64
	// tower is zero if there is no tower.
	tower float64
}

// NewCapacity returns the capacity of relay.
func NewCapacity(relay fleet.StationID, capacity scheduler.Capacity) Capacity {
	return Capacity{relay: relay, link: scheduler.GetUsableRate(capacity.Link), tower: capacity.TowerShare}
}

// getByteShares returns the shares that a link's bytes per second take. shared is on the relay's
// link, and bypass goes around it, at a mean of meanBypass.
func (c Capacity) getByteShares(peer *fleet.Station, isMember bool, shared, bypass, meanBypass float64) (s Shares) {
	switch {
	case peer.ID == c.relay:
		shared, s.Link = 0, bypass/c.link
	case isMember:
		s.Link, s.Member = shared/c.link, (shared+bypass)/scheduler.GetUsableRate(peer.Link.Rate)
		shared *= 2 // It crosses the tower up and down.
	default:
		// The other relay's own ledger has the last word, but learns of an offer only once it has arrived.
		if s.Link = shared / c.link; peer.Link.Rate > 0 {
			s.Member = shared / scheduler.GetUsableRate(peer.Link.Rate)
		}
	}
	if c.tower > 0 {
		s.Tower = (shared + meanBypass) / c.tower
	}
	return s
}

// getFrameShares returns the shares of a link that carries streamCount decisions.
func (c Capacity) getFrameShares(link *LinkCost, streamCount int) Shares {
	frameBytes := scheduler.FrameBytes + float64(streamCount)*streamBytes
	wired := link.WiredRate * frameBytes
	shares := c.getByteShares(link.Peer, link.IsMember, link.FrameRate*frameBytes,
		wired+link.DirectRate*scheduler.FrameBytes, wired+link.DirectMeanRate*scheduler.FrameBytes)
	if link.Peer.ID != c.relay && link.Peer.Link.Rate > 0 {
		// A longer frame also arrives later, which delays the decisions that are already planned.
		byteTime := 1/c.link + 1/scheduler.GetUsableRate(link.Peer.Link.Rate)
		if rate := link.Peer.Tower.Rate; rate > 0 {
			byteTime += 2 / scheduler.GetUsableRate(rate)
		}
		growthTime := (frameBytes - scheduler.FrameBytes) * byteTime
		shares.Member = max(shares.Member, growthTime*link.FrameRate/maxGrowthWait)
	}
	return shares
}

func (s *Shares) add(other Shares) {
	s.Link, s.Tower, s.Member = s.Link+other.Link, s.Tower+other.Tower, max(s.Member, other.Member)
}

// GetFrameGrowth returns the factor by which streamCount decisions lengthen the frames of their link.
func GetFrameGrowth(streamCount float64) float64 {
	return 1 + streamCount*streamBytes/scheduler.FrameBytes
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
		links[index].MessageBytes += extraFrameCount * scheduler.FrameBytes / float64(1+getStreamCount(index))
	}
}

// GetMessageTimes returns the seconds for which the messages of links would fill each bottleneck.
func (c Capacity) GetMessageTimes(links []LinkCost) (total Shares) {
	for _, link := range links {
		total.add(c.getByteShares(link.Peer, link.IsMember, link.MessageBytes, 0, 0))
		if link.Peer.ID != c.relay {
			total.Member = max(total.Member, (link.MessageBytes+entryRoomBytes)*link.RoundTrip/bytesPerRoundTrip)
		}
	}
	return total
}

// GetMessageShare returns the share that messages can count on beside frameShare.
func GetMessageShare(frameShare float64) float64 {
	return guaranteedMessageShare * (maxShare - min(frameShare, MaxFrameShare))
}

package linkmodel

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Datagram is what the model needs to know of a datagram. From and To are link indexes.
type Datagram struct {
	From, To     int
	PayloadBytes int
}

// Delivery says when a datagram reaches its receiver.
type Delivery struct {
	At time.Duration
	// DuplicateAt is the arrival of a second copy, or zero if there is none. It may precede At.
	DuplicateAt time.Duration
}

// Shard is one tower with its stations' links, or one wired relay. It is not safe for concurrent use.
type Shard struct {
	network          *Network
	tower            int
	uplink, downlink rateLimiter
	// Each stage caches its own conditions, because the simulator runs the stages at different times.
	atSend, atUplink, atDownlink conditions
	counters                     Counters
	lostPaths                    LostPaths
}

// Send carries a datagram over its sender's link, and returns when CrossUp is due. Call it on the
// sender's shard, in order of now for each sender.
func (s *Shard) Send(now time.Duration, d Datagram) (time.Duration, Drop) {
	s.counters.Datagrams++
	s.counters.Bytes += uint64(d.PayloadBytes + HeaderBytes)
	if max(d.From, d.To) >= len(s.network.world.Stations) {
		s.counters.BackupBytes += uint64(d.PayloadBytes + HeaderBytes)
	}
	l := &s.network.links[d.From]
	l.up.byteCount += uint64(d.PayloadBytes + HeaderBytes)
	if d.PayloadBytes > MaxPayloadBytes {
		return 0, s.countDrop(d, DropOversize)
	}
	if l.natExpiries != nil {
		l.natExpiries[d.To] = now + l.natTimeout
	}
	sentAt, drop := s.crossLink(s.atSend.refresh(s, now), now, l, &l.up, d.PayloadBytes, DropSenderQueue)
	if drop != NotDropped {
		return 0, s.countDrop(d, drop)
	}
	return sentAt + l.drawDelay(&l.up), NotDropped
}

// CrossUp carries a datagram up through its sender's tower, and returns when CrossDown is due. Call
// it on the sender's shard, in order of now.
func (s *Shard) CrossUp(now time.Duration, d Datagram) (time.Duration, Drop) {
	c := s.atUplink.refresh(s, now)
	sentAt, drop := s.crossTower(c, now, &s.uplink, &s.counters.UplinkBusy, d.PayloadBytes, DropUplinkQueue)
	if drop == NotDropped {
		path := s.network.getPath(d)
		drop = c.findCut(path[0], path[1])
	}
	if drop != NotDropped {
		return 0, s.countDrop(d, drop)
	}
	return sentAt + c.towerDelay, NotDropped
}

// CrossDown carries a datagram down through its receiver's tower and link. Call it on the receiver's
// shard, in order of now. The tower is a FIFO queue and the link's only source, so one stage keeps
// both queues in order of arrival.
func (s *Shard) CrossDown(now time.Duration, d Datagram) (Delivery, Drop) {
	c := s.atDownlink.refresh(s, now)
	l := &s.network.links[d.To]
	sentAt, drop := s.crossTower(c, now, &s.downlink, &s.counters.DownlinkBusy, d.PayloadBytes, DropDownlinkQueue)
	if drop == NotDropped {
		sentAt, drop = s.crossLink(c, sentAt, l, &l.down, d.PayloadBytes, DropReceiverQueue)
	}
	if drop == NotDropped && l.natExpiries != nil && sentAt+c.towerDelay+l.delay >= l.natExpiries[d.From] {
		drop = DropNAT
	}
	if drop != NotDropped {
		return Delivery{}, s.countDrop(d, drop)
	}
	s.counters.Delivered++
	l.down.byteCount += uint64(d.PayloadBytes + HeaderBytes)
	sentAt += c.towerDelay
	delivery := Delivery{At: sentAt + l.drawDelay(&l.down)}
	if share := s.network.world.Scenario.Network.Duplicate; share > 0 && l.down.drawFraction() < share {
		s.counters.Duplicated++
		delivery.DuplicateAt = sentAt + l.drawDelay(&l.down)
	}
	return delivery, NotDropped
}

func (s *Shard) crossLink(c *conditions, now time.Duration, l *link, d *direction, payloadBytes int, overflow Drop) (time.Duration, Drop) {
	spec := s.network.world.Scenario
	sentAt, ok := d.limiter.enqueue(now, getTransmitTime(payloadBytes, l.nanosPerByte), spec.Fleet.Queue)
	switch {
	case c.isLinkDark(l):
		return 0, DropStationOutage
	case !ok:
		return 0, overflow
	}
	return sentAt, l.drawLoss(d, sentAt, c.linkLoss, spec.Network.Burst)
}

func (s *Shard) crossTower(c *conditions, now time.Duration, limiter *rateLimiter, busy *time.Duration, payloadBytes int, overflow Drop) (time.Duration, Drop) {
	if s.tower == scenario.NoTower {
		return now, NotDropped
	}
	if c.isTowerDark {
		return 0, DropTowerOutage
	}
	transmitTime := getTransmitTime(payloadBytes, c.towerNanosPerByte)
	sentAt, ok := limiter.enqueue(now, transmitTime, s.network.world.Scenario.Fleet.Queue)
	if !ok {
		return 0, overflow
	}
	*busy += transmitTime
	return sentAt, NotDropped
}

// getPath returns the stations at the ends of d.
func (n *Network) getPath(d Datagram) history.Path {
	from, _ := n.world.SplitLinkIndex(d.From)
	to, _ := n.world.SplitLinkIndex(d.To)
	return history.Path{from, to}
}

func (s *Shard) countDrop(d Datagram, cause Drop) Drop {
	if cause == DropLoss || cause == DropFade {
		s.lostPaths.AddPaths(s.network.getPath(d))
	}
	s.counters.Drops[cause]++
	return cause
}

// TakeCounters returns what the shard has counted since the previous call.
func (s *Shard) TakeCounters() Counters {
	counters := s.counters
	s.counters = Counters{}
	return counters
}

// TakeLinkBytes returns what one of the shard's links has sent and received since the previous
// call, headers included.
func (s *Shard) TakeLinkBytes(link int) (sent, received uint64) {
	l := &s.network.links[link]
	sent, received, l.up.byteCount, l.down.byteCount = l.up.byteCount, l.down.byteCount, 0, 0
	return sent, received
}

package sim

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
)

// packet is a datagram in flight.
type packet struct {
	linkmodel.Datagram
	payload []byte
	// order breaks ties in the towers' queues, so that the order of arrival in an inbox does not matter.
	order     uint64
	hookDelay time.Duration
	// inline holds most payloads, which saves a cache miss on each.
	inline [120]byte
}

var packetPool = sync.Pool{New: func() any {
	p := new(packet)
	p.payload = p.inline[:0]
	return p
}}

// newPacket takes link indexes.
func newPacket(from, to int, payload []byte) *packet {
	p := packetPool.Get().(*packet)
	p.Datagram = linkmodel.Datagram{From: from, To: to, PayloadBytes: len(payload)}
	p.payload = append(p.payload[:0], payload...)
	return p
}

func (p *packet) release() { packetPool.Put(p) }

// arrival is a packet that one shard hands to another.
type arrival struct {
	at     time.Duration
	packet *packet
}

// mailbox holds the arrivals of one shard. Any goroutine may post to it.
type mailbox struct {
	mutex           sync.Mutex
	arrivals, spare []arrival
}

func (m *mailbox) postPacket(at time.Duration, p *packet) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.arrivals = append(m.arrivals, arrival{at, p})
}

// takeArrivals returns a list that is valid until the next call. Its order depends on the goroutines.
func (m *mailbox) takeArrivals() []arrival {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.arrivals, m.spare = m.spare[:0], m.arrivals
	return m.spare
}

// takeSortedArrivals is takeArrivals in an order that is the same in every run.
func (m *mailbox) takeSortedArrivals() []arrival {
	arrivals := m.takeArrivals()
	slices.SortFunc(arrivals, func(a, b arrival) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.packet.order, b.packet.order))
	})
	return arrivals
}

// shard is one tower and its stations, or one wired relay. During a window one goroutine owns it,
// except for the mailboxes and collectedEntries.
type shard struct {
	sim              *Simulation
	model            *linkmodel.Shard
	stations         []*station
	uplink, downlink clock.Queue[*packet]

	entries, collectedEntries []history.Entry
	err                       error
	// stepCount and nextWindowAt describe the latest window.
	stepCount    int
	nextWindowAt time.Duration

	syncCount, socketDropCount, hookDropCount uint64
	// unmodelled counts the datagrams that a hook dropped before the link model saw them.
	unmodelled linkmodel.Counters

	// inbox holds the packets that have crossed their sender's tower. A backup link belongs to another shard than its station, so
	// backupSends holds what stations have sent on this shard's links, and backupDeliveries what this shard's stations receive on others.
	inbox, backupSends, backupDeliveries mailbox
}

func (s *Simulation) getShard(link int) *shard { return s.shards[s.network.GetShardIndex(link)] }

func (sh *shard) runWindow(end time.Duration) {
	sh.runDownlink(end)
	sh.runStations(end)
	sh.runUplink(end)
}

func (sh *shard) runStations(end time.Duration) {
	sh.stepCount = 0
	sh.scheduleBackupDeliveries()
	for _, st := range sh.stations {
		if st.getNextTime() < end {
			sh.runStation(st, end)
		}
	}
}

func (sh *shard) scheduleBackupDeliveries() {
	for _, a := range sh.backupDeliveries.takeSortedArrivals() {
		receiver, _ := sh.sim.world.SplitLinkIndex(a.packet.To)
		sh.sim.stations[receiver].schedule(a.at, event{kind: eventDatagram, packet: a.packet})
	}
}

// sendPacket carries a packet over its sender's link, which must be one of the shard's.
func (sh *shard) sendPacket(now time.Duration, p *packet) {
	if at, drop := sh.model.Send(now, p.Datagram); drop == linkmodel.NotDropped {
		sh.uplink.PushOrdered(at, p.order, p)
	} else {
		p.release()
	}
}

func (sh *shard) deliverPacket(at time.Duration, p *packet) {
	if station, uplink := sh.sim.world.SplitLinkIndex(p.To); uplink == fleet.Backup {
		sh.sim.stations[station].shard.backupDeliveries.postPacket(at, p)
	} else {
		sh.sim.stations[station].schedule(at, event{kind: eventDatagram, packet: p})
	}
}

// runDownlink schedules every delivery before windowEnd. The inbox may already hold arrivals from
// the current window, but those are not due in it.
func (sh *shard) runDownlink(windowEnd time.Duration) {
	for _, a := range sh.inbox.takeArrivals() {
		sh.downlink.PushOrdered(a.at, a.packet.order, a.packet)
	}
	for sh.downlink.GetNextTime() < windowEnd-sh.sim.lookahead {
		at, p := sh.downlink.Pop()
		delivery, drop := sh.model.CrossDown(at, p.Datagram)
		if drop != linkmodel.NotDropped {
			p.release()
			continue
		}
		sh.deliverPacket(delivery.At+p.hookDelay, p)
		if delivery.DuplicateAt != 0 {
			duplicate := newPacket(p.From, p.To, p.payload)
			duplicate.order = p.order
			sh.deliverPacket(delivery.DuplicateAt+p.hookDelay, duplicate)
		}
	}
}

// runUplink hands other shards what their next window needs, and computes nextWindowAt.
func (sh *shard) runUplink(windowEnd time.Duration) {
	s := sh.sim
	for _, a := range sh.backupSends.takeSortedArrivals() {
		sh.sendPacket(a.at, a.packet)
	}
	nextPacketAt := sh.downlink.GetNextTime()
	for sh.uplink.GetNextTime() < windowEnd+s.lookahead {
		at, p := sh.uplink.Pop()
		at, drop := sh.model.CrossUp(at, p.Datagram)
		if drop != linkmodel.NotDropped {
			p.release()
			continue
		}
		nextPacketAt = min(nextPacketAt, at)
		s.getShard(p.To).inbox.postPacket(at, p)
	}
	sh.nextWindowAt = clock.Never
	if nextPacketAt = min(nextPacketAt, sh.uplink.GetNextTime()); nextPacketAt != clock.Never {
		sh.nextWindowAt = nextPacketAt - s.lookahead
	}
	for _, st := range sh.stations {
		sh.nextWindowAt = min(sh.nextWindowAt, st.getNextTime())
	}
}

package sim

import (
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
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

func newPacket(from, to int, payload []byte) *packet {
	p := packetPool.Get().(*packet)
	p.Datagram = linkmodel.Datagram{From: from, To: to, PayloadBytes: len(payload)}
	p.payload = append(p.payload[:0], payload...)
	return p
}

func (p *packet) release() { packetPool.Put(p) }

// arrival is a packet that has crossed its sender's tower.
type arrival struct {
	at     time.Duration
	order  uint64
	packet *packet
}

// shard is one tower and its stations, or one wired relay. During a window one goroutine owns it,
// except for inbox and collectedEntries.
type shard struct {
	sim              *Simulation
	model            *linkmodel.Shard
	stations         []*station
	uplink, downlink clock.Queue[*packet]
	spareInbox       []arrival

	entries, collectedEntries []history.Entry
	err                       error
	// stepCount and nextWindowAt describe the latest window.
	stepCount    int
	nextWindowAt time.Duration

	syncCount, socketDropCount, hookDropCount uint64
	// unmodelled counts the datagrams that a hook dropped before the link model saw them.
	unmodelled linkmodel.Counters

	inboxMutex sync.Mutex
	inbox      []arrival
}

func (sh *shard) runWindow(end time.Duration) {
	sh.runDownlink(end)
	for _, st := range sh.stations {
		if st.getNextTime() < end {
			sh.runStation(st, end)
		}
	}
	sh.runUplink(end)
}

// runDownlink schedules every delivery before windowEnd. The inbox may already hold arrivals from
// the current window, but those are not due in it.
func (sh *shard) runDownlink(windowEnd time.Duration) {
	sh.stepCount = 0
	sh.inboxMutex.Lock()
	arrivals := sh.inbox
	sh.inbox = sh.spareInbox
	sh.inboxMutex.Unlock()
	for _, a := range arrivals {
		sh.downlink.PushOrdered(a.at, a.order, a.packet)
	}
	sh.spareInbox = arrivals[:0]

	for sh.downlink.GetNextTime() < windowEnd-sh.sim.lookahead {
		at, p := sh.downlink.Pop()
		delivery, drop := sh.model.CrossDown(at, p.Datagram)
		if drop != linkmodel.NotDropped {
			p.release()
			continue
		}
		receiver := sh.sim.stations[p.To]
		receiver.schedule(delivery.At+p.hookDelay, event{kind: eventDatagram, packet: p})
		if delivery.DuplicateAt != 0 {
			receiver.schedule(delivery.DuplicateAt+p.hookDelay, event{kind: eventDatagram, packet: newPacket(p.From, p.To, p.payload)})
		}
	}
}

// runUplink hands other shards what their next window needs, and computes nextWindowAt.
func (sh *shard) runUplink(windowEnd time.Duration) {
	s := sh.sim
	nextPacketAt := sh.downlink.GetNextTime()
	for sh.uplink.GetNextTime() < windowEnd+s.lookahead {
		at, p := sh.uplink.Pop()
		at, drop := sh.model.CrossUp(at, p.Datagram)
		if drop != linkmodel.NotDropped {
			p.release()
			continue
		}
		nextPacketAt = min(nextPacketAt, at)
		target := s.shards[s.network.GetShardIndex(p.To)]
		target.inboxMutex.Lock()
		target.inbox = append(target.inbox, arrival{at, p.order, p})
		target.inboxMutex.Unlock()
	}
	sh.nextWindowAt = clock.Never
	if nextPacketAt = min(nextPacketAt, sh.uplink.GetNextTime()); nextPacketAt != clock.Never {
		sh.nextWindowAt = nextPacketAt - s.lookahead
	}
	for _, st := range sh.stations {
		sh.nextWindowAt = min(sh.nextWindowAt, st.getNextTime())
	}
}

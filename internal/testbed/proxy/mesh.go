package proxy

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// mesh carries packets between hosts, in bundles.
type mesh struct {
	proxy       *Proxy
	socket      *net.UDPConn
	runID       uint64
	incarnation uint32
	// coalesceDelay is how long a packet waits for others to the same host. With the worker's sleep
	// it leaves 40% of the reorder delay for the real transit.
	coalesceDelay time.Duration
	peers         []peerHost
	foreignCount  atomic.Uint64
}

// outbox holds one worker's packets for other hosts.
type outbox struct {
	// bundles is indexed by host, and pendingHosts lists the elements that may have packets.
	bundles      []pendingBundle
	pendingHosts []int
	flushAt      time.Duration
	buffer       []byte
}

type pendingBundle struct {
	packets   []*packet
	byteCount int
}

func openMesh(p *Proxy, config Config) (*mesh, error) {
	m := &mesh{
		proxy: p, runID: config.RunID, incarnation: rand.Uint32(), coalesceDelay: p.reorderDelay * 2 / 5,
		peers: make([]peerHost, len(config.HostAddresses)),
	}
	for index, address := range config.HostAddresses {
		m.peers[index].address = address
	}
	local := net.UDPAddrFromAddrPort(config.HostAddresses[config.HostIndex])
	var err error
	if m.socket, err = net.ListenUDP("udp", local); err != nil {
		return nil, fmt.Errorf("open the port for traffic between hosts, whose listed address must be that of a local interface: %w", err)
	}
	_ = m.socket.SetReadBuffer(receiveBufferBytes) // An overflow shows in Counters.BundlesLost.
	for _, w := range p.workers {
		w.outbox.bundles = make([]pendingBundle, len(m.peers))
	}
	return m, nil
}

func (m *mesh) enqueue(box *outbox, host int, pending *packet, counters *Counters) {
	bundle, byteCount := &box.bundles[host], packetHeaderBytes+len(pending.payload)
	if len(box.pendingHosts) == 0 {
		box.flushAt = m.proxy.readClock() + m.coalesceDelay
	}
	if len(bundle.packets) == 0 {
		box.pendingHosts = append(box.pendingHosts, host)
	} else if bundleHeaderBytes+bundle.byteCount+byteCount > maxBundleBytes {
		m.sendBundle(box, host, counters)
	}
	bundle.packets, bundle.byteCount = append(bundle.packets, pending), bundle.byteCount+byteCount
}

func (m *mesh) flushDue(box *outbox, counters *Counters) {
	if m.proxy.readClock() < box.flushAt {
		return
	}
	for _, host := range box.pendingHosts {
		m.sendBundle(box, host, counters)
	}
	box.pendingHosts = box.pendingHosts[:0]
}

func (m *mesh) sendBundle(box *outbox, host int, counters *Counters) {
	bundle, peer := &box.bundles[host], &m.peers[host]
	header := bundleHeader{runID: m.runID, host: m.proxy.hostIndex, incarnation: m.incarnation, sentAt: m.proxy.readClock()}
	peer.stampHeader(&header)
	box.buffer = appendBundleHeader(box.buffer[:0], header)
	for _, pending := range bundle.packets {
		box.buffer = appendPacket(box.buffer, pending, header.sentAt)
		pending.release()
	}
	counters.BundlesSent++
	if _, err := m.socket.WriteToUDPAddrPort(box.buffer, peer.address); err != nil {
		counters.ProxyDrops += uint64(len(bundle.packets))
	}
	*bundle = pendingBundle{packets: bundle.packets[:0]}
}

// receiveBundles runs until the socket is closed.
func (m *mesh) receiveBundles() {
	buffer := make([]byte, maxBundleBytes)
	var packets []*packet
	for {
		byteCount, source, err := m.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var ok bool
		if packets, ok = m.decodeBundle(source, buffer[:byteCount], packets[:0]); !ok {
			m.foreignCount.Add(1)
		}
		for index, received := range packets {
			m.proxy.linkWorkers[received.getOwner()].postPackets(packets[index : index+1])
		}
	}
}

// decodeBundle appends the bundle's packets, with times on the local clock, up to the first invalid one.
func (m *mesh) decodeBundle(source netip.AddrPort, in []byte, packets []*packet) (_ []*packet, ok bool) {
	p := m.proxy
	header, in, ok := readBundleHeader(in)
	if !ok || header.runID != m.runID || header.host >= len(m.peers) || source != m.peers[header.host].address {
		return packets, false
	}
	now := p.readClock()
	sentAt := min(max(m.peers[header.host].acceptHeader(now, header), now-maxSocketAge), now)
	for len(in) > 0 {
		var received packet
		if received, in, ok = readPacket(in, sentAt, len(p.linkWorkers)); !ok || !p.world.HasLink(received.sender) || !p.world.HasLink(received.receiver) || p.getHost(&received) != p.hostIndex {
			return packets, false
		}
		packets = append(packets, received.clone())
	}
	return packets, true
}

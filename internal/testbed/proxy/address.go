package proxy

import (
	"net"
	"net/netip"
)

// Each link of a station has two loopback addresses, as behind NAT. Its peers know the public one, 127.128.y.z
// on the proxy's port. It binds the private one, 127.(1+worker).y.z, on the leased port, where the
// second byte steers its datagrams to its worker. y.z is the link's index, which for a primary
// link is the station's.
const (
	maxLinks         = 1 << 16
	maxWorkers       = 64
	publicSecondByte = 128
)

// GetPublicAddress returns the link's address for this host's fleet file.
func (p *Proxy) GetPublicAddress(link int) netip.AddrPort {
	return netip.AddrPortFrom(newLoopbackAddress(publicSecondByte, link), p.publicPort)
}

// GetPrivateAddress returns the address that the station must bind for the link.
func (p *Proxy) GetPrivateAddress(link int) netip.AddrPort {
	return netip.AddrPortFrom(newLoopbackAddress(1+p.linkWorkers[link].index, link), p.privatePort)
}

func newLoopbackAddress(secondByte, link int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(secondByte), byte(link >> 8), byte(link)})
}

// findLinks returns the link indexes of a datagram's sender and receiver. ok is false unless it is
// from a station of this host to the public address of a station.
func (p *Proxy) findLinks(source netip.AddrPort, destination netip.Addr) (sender, receiver int, ok bool) {
	if !destination.Is4() {
		return 0, 0, false
	}
	from, to := source.Addr().As4(), destination.As4()
	sender, receiver = int(from[2])<<8|int(from[3]), int(to[2])<<8|int(to[3])
	return sender, receiver, p.world.HasLink(sender) && p.world.HasLink(receiver) && p.getStationHost(sender) == p.hostIndex &&
		source == p.GetPrivateAddress(sender) && destination == p.GetPublicAddress(receiver).Addr()
}

// getStationHost returns the host that runs the station of a link.
func (p *Proxy) getStationHost(link int) int {
	station, _ := p.world.SplitLinkIndex(link)
	return p.placement.StationHosts[station]
}

// leasePrivatePort binds a free port on 127.0.0.1. While that socket is open, no other run is given
// the port and nothing can bind it on all addresses, so it is free on every private address.
func leasePrivatePort() (*net.UDPConn, uint16, error) {
	lease, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, 0, err
	}
	return lease, lease.LocalAddr().(*net.UDPAddr).AddrPort().Port(), nil
}

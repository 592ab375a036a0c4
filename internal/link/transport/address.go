package transport

import "net/netip"

// TryAddress makes a link whose peer does not answer send to address, until an authenticated datagram or a new fleet replaces that.
func (l *Link) TryAddress(address netip.AddrPort) {
	if !l.isRemoved && (l.isSuspected || !l.HasSession()) {
		l.paths.all[0].address = address
	}
}

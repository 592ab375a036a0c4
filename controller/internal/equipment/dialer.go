package equipment

import (
	"context"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// lookupTimeout leaves most of the default request_timeout for a connection to the last IP address.
const lookupTimeout = 100 * time.Millisecond

// Dialer opens the TCP connections to one server. It is not safe for concurrent use.
type Dialer struct {
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Address is the server's host:port.
	Address string
	// resolvedAddress is the server's IP address and port at the last connection.
	resolvedAddress string
}

// NewDialer takes the server's host:port.
func NewDialer(address string) *Dialer {
	return &Dialer{Dial: new(net.Dialer).DialContext, Address: address, resolvedAddress: address}
}

// canResolveName reports whether a name server answers for the server's name within lookupTimeout.
func (d *Dialer) canResolveName(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(d.Address)
	_, err := net.DefaultResolver.LookupHost(ctx, host)
	return err == nil
}

// OpenSocket uses the last IP address inside a window, and after commit_at if the name does not resolve, so that no operation depends
// on a name server. A YES never rests on that address, which may belong to another server by now.
func (d *Dialer) OpenSocket(ctx context.Context, priority Priority) (*net.TCPConn, error) {
	address := d.resolvedAddress
	if priority.Urgency == UrgencyBackground && (!priority.IsAfterCommit || d.canResolveName(ctx)) {
		address = d.Address
	}
	opened, err := d.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	socket := opened.(*net.TCPConn)
	// Close must discard unsent data. Otherwise the kernel would go on retransmitting a command that has timed out,
	// and switch the device whenever the network returns.
	if err := socket.SetLinger(0); err != nil {
		socket.Close()
		return nil, err
	}
	d.resolvedAddress = socket.RemoteAddr().String()
	return socket, nil
}

// HasUnacknowledgedData reports whether the peer's TCP has yet to acknowledge bytes that were written to socket.
func HasUnacknowledgedData(socket *net.TCPConn) (hasData bool) {
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) {
		byteCount, err := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
		hasData = err == nil && byteCount > 0
	}) == nil && hasData
}

package equipment

import (
	"context"
	"net"
	"time"
)

// lookupTimeout leaves most of the default request_timeout for a connection to the last IP address.
const lookupTimeout = 100 * time.Millisecond

// Dialer opens the TCP connections to one server. It is not safe for concurrent use.
type Dialer struct {
	// Dial returns a *net.TCPConn or a Socket.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Address is the server's host:port.
	Address string
	// resolvedAddress is the server's IP address and port at the last connection.
	resolvedAddress string
}

// NewDialer takes the server's host:port. dial is nil for the kernel's TCP.
func NewDialer(address string, dial func(ctx context.Context, network, address string) (net.Conn, error)) *Dialer {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return &Dialer{Dial: dial, Address: address, resolvedAddress: address}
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
func (d *Dialer) OpenSocket(ctx context.Context, priority Priority) (Socket, error) {
	address := d.resolvedAddress
	if priority.Urgency == UrgencyBackground && (!priority.IsAfterCommit || d.canResolveName(ctx)) {
		address = d.Address
	}
	opened, err := d.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	socket, isSocket := opened.(Socket)
	if !isSocket {
		if socket, err = newKernelSocket(opened.(*net.TCPConn)); err != nil {
			return nil, err
		}
	}
	d.resolvedAddress = socket.RemoteAddr().String()
	return socket, nil
}

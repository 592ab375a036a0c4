package control

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// memoryDelay is the one-way delay of a memoryNetwork. It is that of a loopback interface, so that no response time is zero.
const memoryDelay = 50 * time.Microsecond

// memoryNetwork is TCP for a bubble of testing/synctest.
type memoryNetwork struct {
	// changed.L guards the network, its listeners and its sockets.
	changed   *sync.Cond
	listeners []*memoryListener
	sockets   []*memorySocket
	// Every packet for the listener at lossAddress is lost until lossEndsAt.
	lossAddress string
	lossEndsAt  time.Time
}

// The first retransmission timeouts of Linux, which double with each further loss.
const retransmissionTimeout, synRetransmissionTimeout = 204 * time.Millisecond, time.Second

func (n *memoryNetwork) losePackets(address string, duration time.Duration) {
	n.update(func() { n.lossAddress, n.lossEndsAt = address, time.Now().Add(duration) })
}

// getArrivalTime returns when a packet for the listener at address arrives, if it is sent now. It requires the lock.
func (n *memoryNetwork) getArrivalTime(address string, timeout time.Duration) time.Time {
	sentAt := time.Now()
	for ; address == n.lossAddress && sentAt.Before(n.lossEndsAt); timeout *= 2 {
		sentAt = sentAt.Add(timeout)
	}
	return sentAt.Add(memoryDelay)
}

func newMemoryNetwork(t *testing.T) *memoryNetwork {
	n := &memoryNetwork{changed: sync.NewCond(new(sync.Mutex))}
	t.Cleanup(func() {
		n.update(func() {
			for _, socket := range n.sockets {
				socket.isClosed = true
			}
		})
		time.Sleep(time.Hour) // The clock stops when the test ends, so each goroutine that sleeps must end before.
	})
	return n
}

func (n *memoryNetwork) update(edit func()) {
	n.changed.L.Lock()
	defer n.changed.L.Unlock()
	edit()
	n.changed.Broadcast()
}

// waitUntil calls isDone with the lock held.
func (n *memoryNetwork) waitUntil(isDone func() bool) {
	n.changed.L.Lock()
	defer n.changed.L.Unlock()
	for !isDone() {
		n.changed.Wait()
	}
}

// wakeWaitersAt leaves a past time to update. A timer that is due at once runs in its caller, and two of those in one bubble can crash the race detector.
func (n *memoryNetwork) wakeWaitersAt(at time.Time) {
	if time.Now().Before(at) {
		time.AfterFunc(time.Until(at), func() { n.update(func() {}) })
	}
}

// listen returns a listener that is closed when the test ends.
func (n *memoryNetwork) listen(t *testing.T) net.Listener {
	listener := &memoryListener{network: n}
	n.update(func() {
		n.listeners = append(n.listeners, listener)
		listener.address = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: len(n.listeners)}
	})
	t.Cleanup(func() { listener.Close() })
	return listener
}

func (n *memoryNetwork) DialContext(ctx context.Context, _, address string) (dialled net.Conn, err error) {
	var arrivesAt time.Time
	n.update(func() { arrivesAt = n.getArrivalTime(address, synRetransmissionTimeout) })
	if err := sleep(ctx, time.Until(arrivesAt)+memoryDelay); err != nil {
		return nil, err
	}
	err = syscall.ECONNREFUSED
	n.update(func() {
		for _, listener := range n.listeners {
			if listener.address.String() == address && !listener.isClosed {
				clientEnd, serverEnd := &memorySocket{network: n, address: listener.address, isClient: true}, &memorySocket{network: n, address: listener.address}
				clientEnd.peer, serverEnd.peer = serverEnd, clientEnd
				n.sockets, listener.backlog = append(n.sockets, clientEnd, serverEnd), append(listener.backlog, serverEnd)
				dialled, err = clientEnd, nil
			}
		}
	})
	return dialled, err
}

type memoryListener struct {
	network  *memoryNetwork
	address  net.Addr
	backlog  []*memorySocket
	isClosed bool
}

func (l *memoryListener) Accept() (accepted net.Conn, err error) {
	l.network.waitUntil(func() bool {
		if l.isClosed {
			err = net.ErrClosed
		} else if len(l.backlog) > 0 {
			accepted, l.backlog = l.backlog[0], l.backlog[1:]
		}
		return accepted != nil || err != nil
	})
	return accepted, err
}

func (l *memoryListener) Close() error {
	l.network.update(func() { l.isClosed = true })
	return nil
}

func (l *memoryListener) Addr() net.Addr { return l.address }

// segment has no data if it ends the connection.
type segment struct {
	data      *bytes.Reader
	arrivesAt time.Time
}

func (s segment) isRetransmitting() bool { return time.Until(s.arrivesAt) > memoryDelay }

// memorySocket is an equipment.Socket.
type memorySocket struct {
	network *memoryNetwork
	peer    *memorySocket
	// address is that of the listener.
	address                          net.Addr
	input                            []segment
	readDeadline, writeDeadline      time.Time
	isClosed, isClient               bool
	isDroppingInput, hasDroppedInput bool
}

// dropInput makes the socket discard segments and acknowledge none, as a firewall does that has lost the connection.
func (s *memorySocket) dropInput() { s.network.update(func() { s.isDroppingInput = true }) }

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (s *memorySocket) sendSegment(data *bytes.Reader, delay time.Duration) {
	if s.peer.isDroppingInput {
		s.peer.hasDroppedInput = true
		return
	}
	arrivesAt := time.Now().Add(delay)
	if retransmittedAt := s.network.getArrivalTime(s.address.String(), retransmissionTimeout); s.isClient && time.Until(retransmittedAt) > memoryDelay {
		if arrivesAt = retransmittedAt; data == nil {
			return // A reset is not retransmitted.
		}
	}
	s.peer.input = append(s.peer.input, segment{data, arrivesAt})
	s.network.wakeWaitersAt(arrivesAt)
}

func (s *memorySocket) getInputState() equipment.InputState {
	switch {
	case s.isClosed:
		return equipment.InputClosedLocally
	case len(s.input) == 0 || !hasPassed(s.input[0].arrivesAt):
		return equipment.InputNone
	case s.input[0].data == nil:
		return equipment.InputClosedByServer
	default:
		return equipment.InputData
	}
}

func (s *memorySocket) Read(buffer []byte) (byteCount int, err error) {
	s.network.waitUntil(func() bool {
		switch state := s.getInputState(); {
		case state == equipment.InputClosedLocally:
			err = net.ErrClosed
		case hasPassed(s.readDeadline):
			err = os.ErrDeadlineExceeded
		case state == equipment.InputNone:
			return false
		case state == equipment.InputClosedByServer:
			err = io.EOF
		default:
			if byteCount, err = s.input[0].data.Read(buffer); s.input[0].data.Len() == 0 {
				s.input = s.input[1:]
			}
		}
		return true
	})
	return byteCount, err
}

func (s *memorySocket) Write(data []byte) (byteCount int, err error) {
	s.network.update(func() {
		switch {
		case s.isClosed:
			err = net.ErrClosed
		case hasPassed(s.writeDeadline):
			err = os.ErrDeadlineExceeded
		case len(data) > 0:
			byteCount = len(data)
			s.sendSegment(bytes.NewReader(bytes.Clone(data)), memoryDelay)
		}
	})
	return byteCount, err
}

func (s *memorySocket) Close() error {
	s.network.update(func() {
		if s.isClosed {
			return
		}
		s.isClosed = true
		s.peer.input = slices.DeleteFunc(s.peer.input, segment.isRetransmitting)
		s.sendSegment(nil, 0) // As on a loopback interface, the peer can see the closing once Close has returned.
	})
	return nil
}

func (s *memorySocket) PeekInput() (state equipment.InputState) {
	s.network.update(func() { state = s.getInputState() })
	return state
}

func (s *memorySocket) HasUnacknowledgedData() (hasData bool) {
	s.network.update(func() {
		hasData = (s.peer.hasDroppedInput || slices.ContainsFunc(s.peer.input, segment.isRetransmitting)) && !s.isClosed
	})
	return hasData
}

func (s *memorySocket) SetReadDeadline(deadline time.Time) error {
	s.network.update(func() { s.readDeadline = deadline })
	if !deadline.IsZero() {
		s.network.wakeWaitersAt(deadline)
	}
	return nil
}

func (s *memorySocket) SetWriteDeadline(deadline time.Time) error {
	s.network.update(func() { s.writeDeadline = deadline })
	return nil
}

func (s *memorySocket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

func (s *memorySocket) LocalAddr() net.Addr { return s.address }

func (s *memorySocket) RemoteAddr() net.Addr { return s.address }

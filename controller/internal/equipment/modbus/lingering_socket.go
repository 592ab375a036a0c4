package modbus

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

const (
	// maxLingerTime covers three retransmissions, and is below maxResponseDelay.
	maxLingerTime      = 3 * time.Second
	lingerPollInterval = 10 * time.Millisecond
)

// lingeringSocket delays its reset while TCP retransmits a read. The reset would be lost too, and a server that accepts one
// connection would then refuse each new one. A write is always discarded at once.
type lingeringSocket struct {
	equipment.Socket
	// hasSentRead describes the last request.
	hasSentRead, isClosed atomic.Bool
}

func (s *lingeringSocket) writeMessage(content message, transaction uint16) error {
	if s.isClosed.Load() {
		return net.ErrClosed
	}
	s.hasSentRead.Store(!content.isWrite())
	_, err := s.Write(content.encodeFrame(transaction))
	// A concurrent Close may have taken this write for the previous read.
	if s.isClosed.Load() && content.isWrite() {
		_ = s.Socket.Close() // It may be closed already.
	}
	return err
}

func (s *lingeringSocket) Read(buffer []byte) (byteCount int, err error) {
	if !s.isClosed.Load() {
		byteCount, err = s.Socket.Read(buffer)
	}
	if byteCount == 0 && s.isClosed.Load() {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func (s *lingeringSocket) PeekInput() equipment.InputState {
	if s.isClosed.Load() {
		return equipment.InputClosedLocally
	}
	return s.Socket.PeekInput()
}

// Close ends a pending Read at once.
func (s *lingeringSocket) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	if !s.hasSentRead.Load() || !s.HasUnacknowledgedData() {
		return s.Socket.Close()
	}
	go func() {
		defer s.Socket.Close()
		for deadline := time.Now().Add(maxLingerTime); s.HasUnacknowledgedData() && time.Now().Before(deadline); {
			time.Sleep(lingerPollInterval)
		}
	}()
	return s.SetReadDeadline(time.Now())
}

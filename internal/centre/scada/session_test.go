package scada

import (
	"encoding/binary"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	protocol "github.com/otfabric/go-iec104"
	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/server"
	"github.com/stretchr/testify/require"
)

// Control fields of the link's unnumbered frames.
const startTransfer, stopTransfer, stopConfirmation = 0x07, 0x13, 0x23

// rawMaster acknowledges frames only on request. Its points are single points with a time tag.
type rawMaster struct {
	t          *testing.T
	connection net.Conn
	frameCount uint16
	isOn       map[asdu.IOA]bool
}

func (m *rawMaster) sendControl(control byte) {
	_, err := m.connection.Write(binary.LittleEndian.AppendUint16([]byte{0x68, 4, control, 0}, 0))
	require.NoError(m.t, err)
}

func (m *rawMaster) acknowledgeFrames() {
	_, err := m.connection.Write(binary.LittleEndian.AppendUint16([]byte{0x68, 4, 1, 0}, m.frameCount<<1))
	require.NoError(m.t, err)
}

// readFrame returns the first byte of the control field.
func (m *rawMaster) readFrame() byte {
	const objectsOffset, objectBytes = 10, 11
	var header [2]byte
	_, err := io.ReadFull(m.connection, header[:])
	require.NoError(m.t, err)
	frame := make([]byte, header[1])
	_, err = io.ReadFull(m.connection, frame)
	require.NoError(m.t, err)
	if frame[0]&1 == 0 {
		m.frameCount++
		for objects := frame[objectsOffset:]; len(objects) > 0; objects = objects[objectBytes:] {
			m.isOn[asdu.IOA(binary.LittleEndian.Uint16(objects))] = objects[3]&1 != 0
		}
	}
	return frame[0]
}

// The link's window of 12 frames holds only a part of the update, and the points return to their old values during the stop.
func TestStopDuringAnUpdateLeavesNoOldValue(t *testing.T) {
	const pointCount, windowFrames = 20 * objectsPerASDU, 12
	s := New(Config{CommonAddress: 7, Masters: []Master{{Name: "ems", Address: "127.0.0.1"}}}, nil, time.Now, slog.New(slog.DiscardHandler))
	setPoints := func(number int16) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for address := range asdu.IOA(pointCount) {
			s.values[address+1] = pointValue{isAlarm: true, isValid: true, number: number}
		}
	}
	setPoints(0)
	sessions := make(chan *session, 1)
	outstation, err := server.New(server.NewMux(), server.WithStateHandler(func(link *server.Session, state protocol.State, _ error) {
		if state == protocol.StateStarted {
			sessions <- newSession(t.Context(), s, link)
		}
	}))
	require.NoError(t, err)
	defer outstation.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = outstation.Serve(listener) }() // It ends with Close.
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	m := &rawMaster{t: t, connection: connection, isOn: map[asdu.IOA]bool{}}
	m.sendControl(startTransfer)
	served, sent := <-sessions, make(chan (<-chan struct{}), 1)
	sendChanges := func() { sent <- served.sendValues(asdu.CauseSpontaneous) }

	setPoints(1)
	go sendChanges()
	for m.frameCount < windowFrames {
		m.readFrame()
	}
	m.sendControl(stopTransfer)
	m.acknowledgeFrames()
	for m.readFrame() != stopConfirmation {
		m.acknowledgeFrames()
	}
	<-sent
	require.Contains(t, slices.Collect(maps.Values(m.isOn)), true, "points that are on before the start")
	setPoints(0)
	m.sendControl(startTransfer)
	<-sessions
	sendChanges()
	// The confirmation of a stop follows every frame of the update.
	m.sendControl(stopTransfer)
	for m.readFrame() != stopConfirmation {
		m.acknowledgeFrames()
	}
	require.NotContains(t, slices.Collect(maps.Values(m.isOn)), true, "points that are on after the start")
}

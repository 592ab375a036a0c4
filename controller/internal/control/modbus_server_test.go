package control

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/grid-x/modbus"
)

const (
	// A unit's coil and discrete input with this address command and show the position.
	addressOpen, addressClosed = 0, 1
	unitCount                  = 20
)

// serverUnit is a breaker that moves at once.
type serverUnit struct {
	position          uint16
	coils             [2]bool
	commandCount      int
	writeCount        int
	isStuck, isSilent bool
}

type serverRequest struct {
	unit, function byte
	address, value uint16
}

func (r serverRequest) isCommand() bool {
	return r.function == modbus.FuncCodeWriteSingleCoil && r.value != 0
}

func (r serverRequest) isReset() bool {
	return r.function == modbus.FuncCodeWriteSingleCoil && r.value == 0
}

// serverState is the equipment and the behaviour of a modbusServer.
type serverState struct {
	units               [unitCount + 1]serverUnit
	responseTime        time.Duration
	closesAfterResponse bool
	// interceptRequest may change the state. It returns an exception code, or 0 to serve the request.
	interceptRequest func(*serverState, serverRequest) byte
	// editResponse, if set, returns the PDU to send in place of response, or nil for none.
	editResponse func(request serverRequest, response []byte) []byte
	// minGap is the time after a response in which the server ignores requests.
	minGap      time.Duration
	respondedAt time.Time
	// closesOnEarlyRequest makes it close a connection on which such a request follows a response.
	closesOnEarlyRequest bool
	// lastConnection is the newest connection of an IEC 104 outstation.
	lastConnection net.Conn
	// editMessages, if set, returns the ASDUs that an IEC 104 outstation sends in place of responses.
	editMessages func(request rawASDU, responses []rawASDU) []rawASDU
}

// modbusServer serves one request at a time, as a serial gateway does.
type modbusServer struct {
	address string
	// bus guards state. The virtual clock does not advance while a goroutine waits for a sync.Mutex.
	bus   chan struct{}
	state serverState
}

func startModbusServer(t *testing.T, network *memoryNetwork) *modbusServer {
	listener := network.listen(t)
	server := &modbusServer{address: listener.Addr().String(), bus: make(chan struct{}, 1)}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			if usesIEC104(t) {
				go server.serveIEC104(t, connection)
			} else {
				go server.serveConnection(connection)
			}
		}
	}()
	return server
}

func (s *modbusServer) updateState(edit func(*serverState)) {
	s.bus <- struct{}{}
	defer func() { <-s.bus }()
	edit(&s.state)
}

func (s *modbusServer) setInterceptor(intercept func(*serverState, serverRequest) byte) {
	s.updateState(func(state *serverState) { state.interceptRequest = intercept })
}

func (s *modbusServer) getUnit(index int) (unit serverUnit) {
	s.updateState(func(state *serverState) { unit = state.units[index] })
	return unit
}

func (s *modbusServer) serveConnection(connection net.Conn) {
	defer connection.Close()
	var respondedAt time.Time
	for frame, shouldClose := make([]byte, 12), false; !shouldClose; {
		if _, err := io.ReadFull(connection, frame); err != nil {
			return
		}
		request := serverRequest{frame[6], frame[7], binary.BigEndian.Uint16(frame[8:]), binary.BigEndian.Uint16(frame[10:])}
		var response []byte
		s.updateState(func(state *serverState) {
			if state.closesOnEarlyRequest && time.Since(respondedAt) < state.minGap {
				shouldClose = true
				return
			} else if !state.closesOnEarlyRequest && time.Since(state.respondedAt) < state.minGap {
				return
			}
			if response, shouldClose = state.serveRequest(request), state.closesAfterResponse; state.editResponse != nil {
				response = state.editResponse(request, response)
			}
			state.respondedAt, respondedAt = time.Now(), time.Now()
		})
		if response != nil {
			_, _ = connection.Write(append([]byte{frame[0], frame[1], 0, 0, 0, byte(len(response) + 1), request.unit}, response...))
		}
	}
	time.Sleep(20 * time.Millisecond) // A client cannot see the closing before its next request.
}

func (s *serverState) serveRequest(request serverRequest) []byte {
	unit := &s.units[request.unit]
	if s.interceptRequest != nil {
		if code := s.interceptRequest(s, request); code != 0 {
			return []byte{request.function | 0x80, code}
		}
	}
	if unit.isSilent {
		return nil
	}
	time.Sleep(s.responseTime)
	switch request.function {
	case modbus.FuncCodeReadDiscreteInputs:
		return []byte{request.function, 1, byte(1<<unit.position) >> request.address}
	case modbus.FuncCodeReadCoils:
		if unit.coils[request.address] {
			return []byte{request.function, 1, 1}
		}
		return []byte{request.function, 1, 0}
	}
	unit.writeCount++
	if unit.coils[request.address] = request.isCommand(); request.isCommand() {
		if unit.commandCount++; !unit.isStuck {
			unit.position = request.address
		}
	}
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16([]byte{request.function}, request.address), request.value)
}

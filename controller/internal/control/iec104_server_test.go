package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/grid-x/modbus"
)

// This file serves the breakers of a modbusServer as an IEC 104 outstation, with its own encoding and none of the driver's library.
// A unit is a common address. An interrogation counts as a read of its discrete inputs, and an execute as the write of a coil.

const iec104DeviceFormat = `  Q%[1]d: {operate_timeout: 300ms, iec104: {address: %[2]q, common_address: %[1]d, request_timeout: 2s, positions: {
      open: {command: {double_command: 5, value: off}, status: [{double_point: 1, value: off}]},
      closed: {command: {double_command: 5, value: on}, status: [{double_point: 1, value: on}]}}}}
`

// usesIEC104 selects the protocol of a test's substation.
func usesIEC104(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestIEC104") }

// Type identifications, causes of transmission and bits of IEC 60870-5-101.
const (
	typeSinglePoint, typeDoublePoint, typeFloatValue, typeSingleCommand, typeDoubleCommand, typeInterrogation = 1, 3, 13, 45, 46, 100

	causeSpontaneous, causeActivation, causeConfirmation, causeDeactivation, causeTermination = 3, 6, 7, 8, 10
	causeInterrogated, causeUnknownType, causeUnknownCommonAddress, causeUnknownAddress       = 20, 44, 46, 47

	negativeBit, testBit, selectBit = 0x40, 0x80, 0x80
)

// rawASDU has one information object, whose address is below 256.
type rawASDU struct {
	typeID, cause, unit, address byte
	element                      []byte
}

func (a rawASDU) withCause(cause byte) rawASDU {
	a.cause = cause
	return a
}

func (a rawASDU) isCommand() bool { return a.typeID != typeInterrogation && a.cause == causeActivation }

func (a rawASDU) isSelect() bool { return a.isCommand() && a.element[0]&selectBit != 0 }

func (a rawASDU) isExecute() bool { return a.isCommand() && !a.isSelect() }

func encodeFloat(value float32, quality byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, math.Float32bits(value)), quality)
}

const startByte = 0x68

var errSequenceNumber = errors.New("wrong N(S)")

// outstationLink is the framing of one connection. sendMessages is safe for concurrent use.
type outstationLink struct {
	connection                net.Conn
	mutex                     sync.Mutex
	sendNumber, receiveNumber uint16
}

// readRequest confirms the U frames that precede the next request.
func (l *outstationLink) readRequest() (rawASDU, error) {
	const uFormat = 3
	for header := make([]byte, 2); ; {
		if _, err := io.ReadFull(l.connection, header); err != nil {
			return rawASDU{}, err
		}
		frame := make([]byte, header[1])
		if _, err := io.ReadFull(l.connection, frame); err != nil {
			return rawASDU{}, err
		}
		if frame[0]&uFormat == uFormat {
			// The bit of a confirmation is the next one to that of its activation.
			_, _ = l.connection.Write([]byte{startByte, 4, frame[0]&^uFormat<<1 | uFormat, 0, 0, 0})
		}
		if frame[0]&1 == 0 {
			return rawASDU{frame[4], frame[6], frame[8], frame[10], frame[13:]}, l.countRequest(binary.LittleEndian.Uint16(frame))
		}
	}
}

func (l *outstationLink) countRequest(number uint16) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if number != l.receiveNumber {
		return fmt.Errorf("%w: %d, expected %d", errSequenceNumber, number/2, l.receiveNumber/2)
	}
	l.receiveNumber += 2
	return nil
}

func (l *outstationLink) sendMessages(messages ...rawASDU) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, message := range messages {
		control := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(nil, l.sendNumber), l.receiveNumber)
		frame := slices.Concat(control, []byte{message.typeID, 1, message.cause, 0, message.unit, 0, message.address, 0, 0}, message.element)
		_, _ = l.connection.Write(append([]byte{startByte, byte(len(frame))}, frame...))
		l.sendNumber += 2
	}
}

func (s *modbusServer) serveIEC104(t *testing.T, connection net.Conn) {
	defer connection.Close()
	s.updateState(func(state *serverState) { state.lastConnection = connection })
	for link := (&outstationLink{connection: connection}); ; {
		request, err := link.readRequest()
		if errors.Is(err, errSequenceNumber) {
			t.Error(err)
		} else if err != nil {
			return
		}
		var responses []rawASDU
		s.updateState(func(state *serverState) {
			if responses = state.serveASDU(request); state.editMessages != nil {
				responses = state.editMessages(request, responses)
			}
		})
		link.sendMessages(responses...)
	}
}

func (s *serverState) serveASDU(request rawASDU) []rawASDU {
	equivalent := serverRequest{unit: request.unit, function: modbus.FuncCodeReadDiscreteInputs, value: 2}
	if request.isExecute() {
		position := uint16(request.element[0]&3) - 1
		if request.typeID == typeSingleCommand {
			position = uint16(request.element[0] & 1)
		}
		equivalent = serverRequest{request.unit, modbus.FuncCodeWriteSingleCoil, position, 0xFF00}
		defer func() { s.units[request.unit].coils = [2]bool{} }()
	} else if request.typeID != typeInterrogation && s.units[request.unit].isSilent {
		return nil
	} else if request.typeID != typeInterrogation {
		return []rawASDU{request.withCause(request.cause + 1)}
	}
	response := s.serveRequest(equivalent)
	switch {
	case response == nil:
		return nil
	case response[0]&0x80 != 0:
		return convertException(request, response[1])
	case request.isExecute():
		return []rawASDU{request.withCause(causeConfirmation), request.withCause(causeTermination)}
	default:
		position := rawASDU{typeDoublePoint, request.element[0], request.unit, 1, response[2:]}
		return []rawASDU{request.withCause(causeConfirmation), position, request.withCause(causeTermination)}
	}
}

func convertException(request rawASDU, code byte) []rawASDU {
	switch code {
	case modbus.ExceptionCodeGatewayTargetDeviceFailedToRespond:
		return nil
	case modbus.ExceptionCodeIllegalFunction:
		return []rawASDU{request.withCause(causeUnknownType | negativeBit)}
	case modbus.ExceptionCodeIllegalDataAddress:
		return []rawASDU{request.withCause(causeUnknownAddress | negativeBit)}
	default:
		return []rawASDU{request.withCause(causeConfirmation | negativeBit)}
	}
}

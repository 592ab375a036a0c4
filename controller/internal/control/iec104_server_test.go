package control

import (
	"encoding/binary"
	"io"
	"math"
	"net"
	"slices"
	"strings"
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

func (s *modbusServer) serveIEC104(t *testing.T, connection net.Conn) {
	defer connection.Close()
	s.updateState(func(state *serverState) { state.lastConnection = connection })
	const startByte, uFormat = 0x68, 3
	var sendNumber, receiveNumber uint16
	for header := make([]byte, 2); ; {
		if _, err := io.ReadFull(connection, header); err != nil {
			return
		}
		frame := make([]byte, header[1])
		if _, err := io.ReadFull(connection, frame); err != nil {
			return
		}
		if frame[0]&uFormat == uFormat {
			// The bit of a confirmation is the next one to that of its activation.
			_, _ = connection.Write([]byte{startByte, 4, frame[0]&^uFormat<<1 | uFormat, 0, 0, 0})
		}
		if frame[0]&1 != 0 {
			continue
		}
		if actual := binary.LittleEndian.Uint16(frame); actual != receiveNumber {
			t.Errorf("N(S) is %d, expected %d", actual/2, receiveNumber/2)
		}
		receiveNumber += 2
		request := rawASDU{frame[4], frame[6], frame[8], frame[10], frame[13:]}
		var responses []rawASDU
		s.updateState(func(state *serverState) {
			if responses = state.serveASDU(request); state.editMessages != nil {
				responses = state.editMessages(request, responses)
			}
		})
		for _, response := range responses {
			control := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(nil, sendNumber), receiveNumber)
			frame := slices.Concat(control, []byte{response.typeID, 1, response.cause, 0, response.unit, 0, response.address, 0, 0}, response.element)
			_, _ = connection.Write(append([]byte{startByte, byte(len(frame))}, frame...))
			sendNumber += 2
		}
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

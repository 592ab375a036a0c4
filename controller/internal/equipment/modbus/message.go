package modbus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

// This file encodes the six functions that the driver uses, by the Modbus Application Protocol Specification V1.1b3 and its TCP guide.

const (
	functionWriteCoil     = 5
	functionWriteRegister = 6
	// exceptionFlag is set in the function code of an exception response.
	exceptionFlag = 0x80
	// coilOn is how functionWriteCoil encodes the value 1.
	coilOn = 0xFF00
	// headerBytes is the length of the MBAP header, which ends with the unit.
	headerBytes = 7
	maxPDUBytes = 253
)

var readFunctions = map[config.Table]byte{config.TableCoil: 1, config.TableDiscreteInput: 2, config.TableHoldingRegister: 3, config.TableInputRegister: 4}

// exception is the code with which a server has refused a request.
type exception byte

const (
	exceptionIllegalFunction exception = 0x01
	exceptionIllegalAddress  exception = 0x02
	exceptionIllegalValue    exception = 0x03
	exceptionDeviceFailure   exception = 0x04
	exceptionAcknowledge     exception = 0x05
	exceptionBusy            exception = 0x06
	exceptionPathUnavailable exception = 0x0A
	exceptionTargetSilent    exception = 0x0B
)

var exceptionNames = map[exception]string{
	exceptionIllegalFunction: "illegal function", exceptionIllegalAddress: "illegal data address", exceptionIllegalValue: "illegal data value",
	exceptionDeviceFailure: "server device failure", exceptionAcknowledge: "acknowledge", exceptionBusy: "server device busy",
	exceptionPathUnavailable: "gateway path unavailable", exceptionTargetSilent: "gateway target device failed to respond",
}

func (e exception) Error() string {
	if name, isKnown := exceptionNames[e]; isKnown {
		return fmt.Sprintf("exception %02X (%s)", byte(e), name)
	}
	return fmt.Sprintf("exception %02X", byte(e))
}

// getException returns the exception in err, or 0.
func getException(err error) exception {
	code, _ := errors.AsType[exception](err)
	return code
}

// isIllegalRequest reports whether the server has refused a request before executing it, and will refuse a repeat.
func isIllegalRequest(err error) bool {
	code := getException(err)
	return code == exceptionIllegalFunction || code == exceptionIllegalAddress || code == exceptionIllegalValue
}

// isResponseOfUnit reports whether err is nil, or an exception with which a unit ends a request. Gateways send the others too,
// including codes of their own, and a response can follow exception 05.
func isResponseOfUnit(err error) bool {
	return err == nil || isIllegalRequest(err) || getException(err) == exceptionDeviceFailure
}

// isUnanswered reports whether a request has failed with no response from its unit.
func isUnanswered(err error) bool {
	code := getException(err)
	return err != nil && (code == 0 || code == exceptionTargetSilent)
}

// message is the content of a request.
type message struct {
	unit, function byte
	address        uint16
	// value is the quantity of a read.
	value uint16
}

func newRead(unit config.Number, span addressRange) message {
	return message{byte(unit), readFunctions[span.Table], span.Address, span.length}
}

func newWrite(unit config.Number, location config.Location, value config.Number) message {
	if location.Table == config.TableCoil {
		return message{byte(unit), functionWriteCoil, location.Address, uint16(value) * coilOn}
	}
	return message{byte(unit), functionWriteRegister, location.Address, uint16(value)}
}

func (m message) isWrite() bool { return m.function >= functionWriteCoil }

func (m message) encodeData() []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, m.address), m.value)
}

func (m message) encodeFrame(transaction uint16) []byte {
	const protocol, length = 0, 6
	return append(append(binary.BigEndian.AppendUint16(nil, transaction), 0, protocol, 0, length, m.unit, m.function), m.encodeData()...)
}

// frame is a response, which may belong to any request.
type frame struct {
	transaction    uint16
	unit, function byte
	data           []byte
	receivedAt     time.Time
}

func readFrame(reader io.Reader) (frame, error) {
	header := make([]byte, headerBytes)
	if _, err := io.ReadFull(reader, header); err != nil {
		return frame{}, err
	}
	pduBytes := int(binary.BigEndian.Uint16(header[4:])) - 1
	if binary.BigEndian.Uint16(header[2:]) != 0 || pduBytes < 1 || pduBytes > maxPDUBytes {
		return frame{}, fmt.Errorf("the response header % x is not Modbus TCP", header)
	}
	pdu := make([]byte, pduBytes)
	if _, err := io.ReadFull(reader, pdu); err != nil {
		return frame{}, err
	}
	return frame{binary.BigEndian.Uint16(header), header[6], pdu[0], pdu[1:], time.Now()}, nil
}

// isExactResponse reports whether the specification permits f as the response to m.
func (m message) isExactResponse(f frame) bool {
	switch {
	case f.unit != m.unit || f.function&^exceptionFlag != m.function:
		return false
	case f.function != m.function:
		return len(f.data) == 1 && f.data[0] != 0
	case m.isWrite():
		return bytes.Equal(f.data, m.encodeData())
	}
	return len(f.data) == 1+m.getByteCount() && int(f.data[0]) == m.getByteCount()
}

// getByteCount returns that of the response to a read.
func (m message) getByteCount() int {
	if m.function <= readFunctions[config.TableDiscreteInput] {
		return (int(m.value) + 7) / 8
	}
	return 2 * int(m.value)
}

// hasSameShape reports whether m and other are reads whose responses can differ only in their values.
func (m message) hasSameShape(other message) bool {
	return !m.isWrite() && m.function == other.function && m.getByteCount() == other.getByteCount()
}

// isEcho reports whether f accepts a write with the function of m. Some devices repeat another value than the one written, or none.
func (m message) isEcho(f frame) bool {
	return m.isWrite() && f.unit == m.unit && f.function == m.function
}

// getError returns the exception in f, or nil.
func (f frame) getError() error {
	if f.function&exceptionFlag != 0 {
		return exception(f.data[0])
	}
	return nil
}

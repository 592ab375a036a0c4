package modbus

import (
	"encoding/binary"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// serveRegisters answers each read of one register on one connection from values.
func serveRegisters(listener net.Listener, values map[uint16]uint16) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	defer connection.Close()
	for request := make([]byte, requestBytes); err == nil; {
		if _, err = io.ReadFull(connection, request); err == nil {
			response := []byte{request[0], request[1], 0, 0, 0, 5, request[6], request[7], 2}
			_, err = connection.Write(binary.BigEndian.AppendUint16(response, values[binary.BigEndian.Uint16(request[8:])]))
		}
	}
}

func TestSubstitutedValuesOfADeadDeviceAreNoPosition(t *testing.T) {
	const statusAddress, readyAddress = 0, 5
	describeBit := func(address, value config.Number) []config.Condition {
		return []config.Condition{{Point: config.Point{InputRegister: &address, Value: &value}, Mask: new(config.Number(1))}}
	}
	for _, test := range []struct {
		status, ready    uint16
		expectedPosition string
	}{{0, 1, "open"}, {1, 0, "closed"}, {0, 0, ""}, {0x8000, 0, ""}, {0xFFFF, 0xFFFF, ""}} {
		device, listener := startListener(t)
		settings := device.Driver.(*driver).settings
		settings.Ready = describeBit(readyAddress, 1)
		settings.Positions = map[string]config.Position{"open": {Status: describeBit(statusAddress, 0)}, "closed": {Status: describeBit(statusAddress, 1)}}
		go serveRegisters(listener, map[uint16]uint16{statusAddress: test.status, readyAddress: test.ready})
		for _, includesReady := range []bool{false, true} {
			state, err := device.ReadState(t.Context(), equipment.Priority{}, includesReady)
			if require.Equal(t, test.expectedPosition, state.Position, "%+v", test); test.expectedPosition == "" {
				require.ErrorContains(t, err, "as if it were dead")
			}
		}
	}
}

func TestSignedMinusOneIsAValueUnlessTheReadyRegisterIsAllOnesToo(t *testing.T) {
	const statusAddress, readyAddress = 0, 5
	for ready, expectedPosition := range map[uint16]string{1: "idle", 0xFFFF: ""} {
		device, listener := startListener(t)
		settings := device.Driver.(*driver).settings
		settings.Ready = []config.Condition{{Point: config.Point{InputRegister: new(config.Number(readyAddress)), Value: new(config.Number(1))}, Mask: new(config.Number(1))}}
		settings.Positions = map[string]config.Position{"idle": {Status: []config.Condition{
			{Point: config.Point{InputRegister: new(config.Number(statusAddress))}, Range: config.Range{Min: new(config.Bound(-50))}, IsSigned: true},
		}}}
		go serveRegisters(listener, map[uint16]uint16{statusAddress: 0xFFFF, readyAddress: ready})
		state, err := device.ReadState(t.Context(), equipment.Priority{}, true)
		require.Equal(t, expectedPosition, state.Position, err)
	}
}

package modbus

import (
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// registerServer has input registers whose values are their addresses. It answers a lost request with exception 0B.
type registerServer struct {
	// otherFunctionCode is its exception for any other function.
	otherFunctionCode exception
	losesNextRequest  atomic.Bool
	requestCount      atomic.Int64
}

func (s *registerServer) serveRequests(listener net.Listener) {
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		request := make([]byte, requestBytes)
		for _, err := io.ReadFull(connection, request); err == nil; _, err = io.ReadFull(connection, request) {
			s.requestCount.Add(1)
			function := request[7]
			pdu := []byte{function, 2, request[8], request[9]}
			if s.losesNextRequest.Swap(false) {
				pdu = []byte{function | exceptionFlag, byte(exceptionTargetSilent)}
			} else if function != readFunctions[config.TableInputRegister] {
				pdu = []byte{function | exceptionFlag, byte(s.otherFunctionCode)}
			}
			_, _ = connection.Write(slices.Concat(request[:5], []byte{byte(len(pdu) + 1), request[6]}, pdu))
		}
		connection.Close()
	}
}

func TestUnitWithOneShapeOfReadRecoversFromALostRequest(t *testing.T) {
	for name, test := range map[string]struct {
		otherFunctionCode exception
		// expectedRequestCounts are those of two checks of two reads each.
		expectedRequestCounts []int64
	}{
		"refuses the spare barrier's function": {exceptionIllegalFunction, []int64{3, 2}},
		"refuses its address":                  {exceptionIllegalAddress, []int64{3, 2}},
		"ignores it":                           {exceptionTargetSilent, []int64{3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			_, listener := startListener(t)
			server := &registerServer{otherFunctionCode: test.otherFunctionCode}
			go server.serveRequests(listener)
			newConditions := func(address config.Number) []config.Condition {
				return []config.Condition{{Point: config.Point{InputRegister: &address, Value: &address}}}
			}
			device := newDevices(&config.Config{Equipment: map[string]config.Equipment{"Q1": {Modbus: &config.Modbus{
				Address: listener.Addr().String(), Unit: new(config.Number(3)), RequestTimeout: config.MaxRequestTimeout,
				Ready: newConditions(5), Positions: map[string]config.Position{"closed": {Status: newConditions(1)}},
			}}}})["Q1"]
			require.NoError(t, device.Rehearse(t.Context(), equipment.Priority{}, ""))
			require.False(t, device.DescribeCheck(true).IsSilent)
			server.losesNextRequest.Store(true)
			_, err := device.ReadState(t.Context(), equipment.Priority{}, true)
			require.Equal(t, exceptionTargetSilent, getException(err))
			for _, expectedCount := range test.expectedRequestCounts {
				server.requestCount.Store(0)
				state, err := device.ReadState(t.Context(), equipment.Priority{}, true)
				require.NoError(t, err)
				require.Equal(t, equipment.State{Position: "closed"}, state)
				require.Equal(t, expectedCount, server.requestCount.Load())
			}
		})
	}
}

func TestUnitWithOneReadSendsABarrierAfterALostRequest(t *testing.T) {
	_, listener := startListener(t)
	server := &registerServer{otherFunctionCode: exceptionIllegalFunction}
	go server.serveRequests(listener)
	status := []config.Condition{{Point: config.Point{InputRegister: new(config.Number(1)), Value: new(config.Number(1))}}}
	device := newDevices(&config.Config{Equipment: map[string]config.Equipment{"Q1": {Modbus: &config.Modbus{
		Address: listener.Addr().String(), Unit: new(config.Number(3)), RequestTimeout: config.MaxRequestTimeout, Positions: map[string]config.Position{"closed": {Status: status}},
	}}}})["Q1"]
	require.NoError(t, device.Rehearse(t.Context(), equipment.Priority{}, ""))
	server.losesNextRequest.Store(true)
	_, err := device.ReadState(t.Context(), equipment.Priority{}, true)
	require.Error(t, err)
	server.requestCount.Store(0)
	_, err = device.ReadState(t.Context(), equipment.Priority{}, true)
	require.NoError(t, err)
	require.EqualValues(t, 2, server.requestCount.Load(), "a barrier and the read")
}

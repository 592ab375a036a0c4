package modbus

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// startSharedOutput returns Q1 and Q2, whose commands are pulses of one register.
func startSharedOutput(t *testing.T) map[string]equipment.Device {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = io.Copy(connection, connection) // The response to a write is its request.
			connection.Close()
		}
	}()
	describeDevice := func(value config.Number) config.Equipment {
		command := &config.Command{Point: config.Point{HoldingRegister: new(config.Number(0)), Value: &value}, Pulse: time.Second}
		return config.Equipment{Modbus: &config.Modbus{
			Address: listener.Addr().String(), Unit: new(config.Number(1)), RequestTimeout: time.Minute, Positions: map[string]config.Position{"closed": {Command: command}},
		}}
	}
	return newDevices(&config.Config{Equipment: map[string]config.Equipment{"Q1": describeDevice(1), "Q2": describeDevice(2)}})
}

func TestCommandDoesNotOverwriteThatOfAnotherDevice(t *testing.T) {
	devices := startSharedOutput(t)
	require.NoError(t, devices["Q1"].SendCommand(t.Context(), "closed", permitCommand))
	require.ErrorIs(t, devices["Q2"].SendCommand(t.Context(), "closed", permitCommand), equipment.ErrNotExecuted)
	require.NoError(t, devices["Q2"].CheckOutput("closed"))
	expired, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	require.Error(t, devices["Q1"].EndCommand(expired, equipment.Priority{}, "closed", ""))
	require.ErrorContains(t, devices["Q2"].CheckOutput("closed"), "has not ended")
	require.NoError(t, devices["Q1"].EndCommand(t.Context(), equipment.Priority{}, "closed", ""))
	require.NoError(t, devices["Q2"].CheckOutput("closed"))
	require.NoError(t, devices["Q2"].SendCommand(t.Context(), "closed", permitCommand))
}

func TestQueuedPulseEndDoesNotTruncateTheCommandOfAnotherDevice(t *testing.T) {
	devices := startSharedOutput(t)
	queue, blocker := &devices["Q1"].Driver.(*driver).connection.queue, &equipment.QueuedRequest{Unit: new(equipment.UnitStatus)}
	waitForQueueLength := func(expected int) {
		require.Eventually(t, func() bool { return queue.CountWaiting() == expected }, time.Minute, time.Millisecond)
	}
	require.NoError(t, queue.AcquireTurn(t.Context(), blocker))
	endErrors, commandErrors := make(chan error, 1), make(chan error, 1)
	go func() { endErrors <- devices["Q1"].EndCommand(t.Context(), equipment.Priority{}, "closed", "") }()
	waitForQueueLength(1)
	go func() { commandErrors <- devices["Q2"].SendCommand(t.Context(), "closed", permitCommand) }()
	waitForQueueLength(2)
	queue.ReleaseTurn(blocker)
	require.NoError(t, <-commandErrors)
	require.ErrorIs(t, <-endErrors, equipment.ErrNotExecuted)
	require.NoError(t, devices["Q2"].CheckOutput("closed"))
}

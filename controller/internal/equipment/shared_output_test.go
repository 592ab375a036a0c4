package equipment

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/config"
)

func TestCommandDoesNotOverwriteThatOfAnotherDevice(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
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
	devices := NewDevices(&config.Config{Equipment: map[string]config.Equipment{"Q1": describeDevice(1), "Q2": describeDevice(2)}})
	require.NoError(t, devices["Q1"].SendCommand(t.Context(), "closed", permitCommand))
	require.ErrorIs(t, devices["Q2"].SendCommand(t.Context(), "closed", permitCommand), ErrNotExecuted)
	require.NoError(t, devices["Q2"].CheckOutput("closed"))
	expired, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	require.Error(t, devices["Q1"].EndCommand(expired, Priority{}, "closed", ""))
	require.ErrorContains(t, devices["Q2"].CheckOutput("closed"), "has not ended")
	require.NoError(t, devices["Q1"].EndCommand(t.Context(), Priority{}, "closed", ""))
	require.NoError(t, devices["Q2"].CheckOutput("closed"))
	require.NoError(t, devices["Q2"].SendCommand(t.Context(), "closed", permitCommand))
}

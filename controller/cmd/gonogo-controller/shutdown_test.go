package main

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestStoppingControllerExecutesOtherDecisionsUntilItExits(t *testing.T) {
	t.Parallel()
	g := startStations(t, 2)
	server, address := startBreakerServer(t)
	handler := modbus.NewTCPClientHandler(address)
	handler.SlaveID = 2
	stuck := breakerServer{server, modbus.NewClient(handler)}
	stuck.writeCoil(t, stuckCoil, coilOn)
	const actions = "\nactions: {earth: {members: any, set: {Q8: closed}}, close: {members: any, set: {Q1: closed}}}"
	g[0].writeConfig("equipment: {Q1: {simulated: {positions: [open, closed]}}, Q8: {simulated: {positions: [open, closed]}}}" + actions)
	g[0].startController()
	g[1].writeConfig(fmt.Sprintf(`equipment:
  Q1: {simulated: {positions: [open, closed]}}
  Q8: {operate_timeout: 15s, modbus: {address: %q, unit: 2, request_timeout: 2s, positions: {
    open: {command: {holding_register: 0, value: 1}, status: [{input_register: 0, mask: 3, value: 1}]},
    closed: {command: {holding_register: 0, value: 2}, status: [{input_register: 0, mask: 3, value: 2}]}}}}`, address) + actions)
	g[1].startController()
	active := g[1].controller
	g[1].startController()
	g[1].controller.waitForOutput(t, "on standby")
	g.propose("earth")
	active.waitForOutput(t, "command sent")
	other := g.propose("close")
	g.waitForGo(other)
	require.NoError(t, active.Process.Signal(syscall.SIGTERM))
	g.requireConfirmation(other, client.ConfirmationCompleted)
	g[1].controller.waitForOutput(t, "started")
	require.NoError(t, active.Wait())
	require.NotContains(t, readText(active.logPath), "the command stays set")
	require.NoError(t, handler.Close()) // The server may have closed the idle connection.
	command, err := stuck.ReadHoldingRegisters(t.Context(), 0, 1)
	require.NoError(t, err)
	require.Equal(t, []byte{0, 0}, command)
}

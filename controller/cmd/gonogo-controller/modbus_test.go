package main

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/grid-x/modbus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

const (
	pythonPath = "/usr/bin/python3"
	// The coils of examples/modbus_breakers.py that inject faults.
	stuckCoil, localCoil = 10, 11
	coilOn               = 0xFF00
)

// breakerServer is a pymodbus server, with a client of its unit 1.
type breakerServer struct {
	*process
	modbus.Client
}

func startBreakerServer(t *testing.T) (server *process, address string) {
	if err := exec.Command(pythonPath, "-c", "import pymodbus.server").Run(); err != nil {
		t.Skip("needs python3-pymodbus and python3-serial-asyncio:", err)
	}
	server = startProcess(t, pythonPath, repositoryRoot+"/examples/modbus_breakers.py", "0")
	server.waitForOutput(t, "\n")
	return server, strings.TrimSpace(readText(server.logPath))
}

// connectBreakers gives each station a server, and a controller with the shipped configuration.
func (g group) connectBreakers() (servers []breakerServer) {
	t := g[0].t
	shipped := strings.ReplaceAll(readText(repositoryRoot+"/deploy/controller.yaml"), "north, east", strings.Join(g.listNames(), ", "))
	for _, s := range g {
		server, address := startBreakerServer(t)
		handler := modbus.NewTCPClientHandler(address)
		handler.SlaveID, handler.IdleTimeout = 1, 0
		servers = append(servers, breakerServer{server, modbus.NewClient(handler)})
		s.writeConfig(strings.ReplaceAll(shipped[strings.Index(shipped, "\nequipment:"):], "127.0.0.1:5020", address))
		s.startController()
	}
	return servers
}

func (b breakerServer) writeCoil(t *testing.T, address, value uint16) {
	_, err := b.WriteSingleCoil(t.Context(), address, value)
	require.NoError(t, err)
}

func (b breakerServer) listCommands() []string {
	return strings.Split(strings.TrimSpace(readText(b.logPath)), "\n")[1:]
}

func (s *station) runCheck() (string, error) {
	output, err := newCommand(os.Args[0], append(s.arguments, "--check")...).CombinedOutput()
	return string(output), err
}

func TestModbusOrderOperatesEachDeviceOnce(t *testing.T) {
	t.Parallel()
	g := startStations(t, 2)
	servers := g.connectBreakers()
	g.requireConfirmation(g.propose("Close  Tie 14"), client.ConfirmationCompleted)
	g.requireRefusal(g.propose("earth tie 14"), "Q1: the position is closed, expected open")
	g.requireRefusal(g.propose("close tie 15"), `no action "close tie 15"`)
	servers[1].writeCoil(t, localCoil, coilOn)
	g.requireRefusal(g.propose("open tie 14"), "Q1: not ready: discrete_input 2 is 0")
	servers[1].writeCoil(t, localCoil, 0)
	g.requireConfirmation(g.propose("open tie 14"), client.ConfirmationCompleted)
	g.requireConfirmation(g.propose("earth tie 14"), client.ConfirmationCompleted)
	for _, server := range servers {
		require.Equal(t, []string{"unit 1: closed", "unit 1: open", "unit 2: closed"}, server.listCommands())
		outputs, err := server.ReadCoils(t.Context(), 0, 2)
		require.NoError(t, err)
		require.Equal(t, []byte{0}, outputs, "pulsed coils")
	}
	output, err := g[0].runCheck()
	require.NoError(t, err, output)
	require.Contains(t, output, "equipment Q1: open\nequipment Q8: closed\n")
}

func TestStuckBreakerIsReversedOnceResolved(t *testing.T) {
	t.Parallel()
	g := startStations(t, 2, "fleet.centres=1")
	centre, servers := g.startCentre(), g.connectBreakers()
	servers[1].writeCoil(t, stuckCoil, coilOn)
	failing := g.propose("close tie 14")
	g.requireConfirmation(failing, client.ConfirmationFailed, g[1].name)
	g.requireRefusal(g.propose("open tie 14"), failing.ID)
	waitUntil(t, "the centre resolves the incident", func() bool {
		_, err := centre.Resolve(t.Context(), failing.ID, client.ResolveRequest{Note: "the breaker is open"})
		return err == nil
	})
	for _, s := range g {
		s.controller.waitForOutput(t, "resolved")
	}
	g.requireConfirmation(g.propose("open tie 14"), client.ConfirmationCompleted)
	for _, server := range servers {
		require.Equal(t, []string{"unit 1: closed", "unit 1: open"}, server.listCommands())
	}
}

func TestSilentServerGetsNoLateCommandAndNoGuessedResult(t *testing.T) {
	t.Parallel()
	g := startStations(t, 2)
	silent := g.connectBreakers()[1]
	opened := g.propose("open tie 14")
	g.waitForGo(opened)
	require.NoError(t, silent.Process.Signal(syscall.SIGSTOP))
	g.requireRefusal(g.propose("unearth tie 14"), "Q8: read input_register 0")
	output, err := g[1].runCheck()
	require.Error(t, err)
	require.Contains(t, output, "2 of 3 checks failed")
	g.requireConfirmation(opened, client.ConfirmationUnconfirmed)
	require.NoError(t, silent.Process.Signal(syscall.SIGCONT))
	g[1].controller.waitForOutput(t, "the equipment is in position, and may have switched after the execution window")
	g.requireConfirmation(opened, client.ConfirmationUnconfirmed)
	require.Empty(t, silent.listCommands())
}

package main

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

// outstation is a process of examples/iec104/outstation.py, which does not use the driver's library.
type outstation struct {
	*process
	address, faultPath string
}

func (o *outstation) start(t *testing.T, port string) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("needs python3:", err)
	}
	o.process = startProcess(t, "python3", "-B", repositoryRoot+"/examples/iec104/outstation.py", port, o.faultPath)
	o.waitForOutput(t, "\n")
	o.address = strings.TrimSpace(readText(o.logPath))
}

func (o *outstation) listCommands() []string {
	return strings.Split(strings.TrimSpace(readText(o.logPath)), "\n")[1:]
}

// connectOutstations gives each station an outstation, and a controller with the shipped configuration.
func (g group) connectOutstations() (outstations []*outstation) {
	shipped := strings.ReplaceAll(readText(repositoryRoot+"/deploy/controller-iec104.yaml"), "north, east", strings.Join(g.listNames(), ", "))
	for _, s := range g {
		o := &outstation{faultPath: s.getPath("faults")}
		o.start(s.t, "0")
		outstations = append(outstations, o)
		s.writeConfig(strings.ReplaceAll(shipped[strings.Index(shipped, "\nequipment:"):], "127.0.0.1:2404", o.address))
		s.startController()
	}
	return outstations
}

func TestIEC104OrderOperatesEachDeviceOnce(t *testing.T) {
	t.Parallel()
	g := startStations(t, 2)
	outstations := g.connectOutstations()
	g.requireConfirmation(g.propose("energize line 14"), client.ConfirmationCompleted)
	g.requireRefusal(g.propose("energize line 14"), "line14: the position is live, expected dead")
	for fault, expectedNote := range map[string]string{"local": "Q1: not ready: single_point 201 is off", "invalid": "Q1: double_point 101 is invalid"} {
		writeText(t, outstations[1].faultPath, fault)
		g.requireRefusal(g.propose("open tie 14"), expectedNote)
	}
	require.NoError(t, os.Remove(outstations[1].faultPath))

	// The standby has no connection to the outstation until it takes over.
	standby := startProcess(t, os.Args[0], g[1].arguments...)
	request := g.buildRequest("open tie 14")
	request.Deadline = 2 * request.VoteTime
	opened := g[0].openDecision(request)
	g.waitForGo(opened)
	g[1].controller.kill()
	g[1].controller = standby
	g.requireConfirmation(opened, client.ConfirmationCompleted)

	g.requireConfirmation(g.propose("earth tie 14"), client.ConfirmationCompleted)
	for _, o := range outstations {
		require.Equal(t, []string{"Q1: closed", "Q1: open", "Q8: closed"}, o.listCommands())
	}
	output, err := g[0].runCheck()
	require.NoError(t, err, output)
	require.Contains(t, output, "equipment Q1: open\nequipment Q8: closed\nequipment line14: dead\n")
}

func TestCentreShowsTheCatalogueAFailureCauseAndADeadOutstation(t *testing.T) {
	t.Parallel()
	g := startStations(t, 2, "fleet.centres=1")
	centre, outstations := g.startCentre(), g.connectOutstations()
	runCommand := func(node *station, arguments ...string) string {
		output, _ := newCommand(gonogoPath, slices.Concat(arguments, []string{"--api", node.address, "--token-file", node.tokenFile})...).CombinedOutput()
		return string(output)
	}
	waitForOutput := func(expected string, arguments ...string) {
		t.Helper()
		require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Regexp(t, expected, runCommand(centre, arguments...)) }, waitTimeout, 200*time.Millisecond)
	}
	waitForOutput(`close tie 14 +s0000, s0001[ -]*\n`, "actions", "tie")
	require.Contains(t, runCommand(centre, "propose", "close tie 15"), "no controller has reported the action")
	require.Contains(t, runCommand(g[0], "propose", "Close tie 14", "--vote-time", "3s", "--rounds", "10", "--wait-for-confirmation"), "completed")
	waitForOutput(`Q1 +closed +good(?s).*line14 +live`, "equipment", "s0001")

	writeText(t, outstations[1].faultPath, "stuck")
	runCommand(centre, "propose", "open tie 14", "--vote-time", "3s", "--rounds", "10", "--no-wait")
	waitForOutput("s0001: Q1: the position is closed, expected open", "alarms")
	outstations[0].kill()
	waitForOutput(`device_unreadable +s0000 .*connection refused`, "alarms")
}

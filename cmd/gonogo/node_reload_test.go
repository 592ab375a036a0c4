package main

import (
	"bufio"
	"crypto/rand"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

// runUnitReload runs the ExecReload lines of the systemd unit up to the first failure, whose output it returns.
func runUnitReload(t *testing.T, configPath string, pid int) (output string, err error) {
	t.Helper()
	unit, err := os.ReadFile("../../deploy/gonogo.service")
	require.NoError(t, err)
	variables := strings.NewReplacer("/etc/gonogo/node.yaml", configPath, "$MAINPID", strconv.Itoa(pid))
	for line := range strings.Lines(string(unit)) {
		command, isReload := strings.CutPrefix(line, "ExecReload=")
		if !isReload {
			continue
		}
		words := strings.Fields(variables.Replace(command))
		process := exec.CommandContext(t.Context(), words[0], words[1:]...)
		if strings.HasSuffix(words[0], "/gonogo") {
			process = newMainProcess(t, words[1:]...)
		}
		if output, err := process.CombinedOutput(); err != nil {
			return string(output), err
		}
	}
	return "", nil
}

// startNodeProcess returns the process ID once the node has started.
func startNodeProcess(t *testing.T, path string) int {
	t.Helper()
	node := newMainProcess(t, "node", "--config", path)
	logs, err := node.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // The test's context has killed it.
	for lines := bufio.NewScanner(logs); lines.Scan() && !strings.Contains(lines.Text(), "started"); {
	}
	return node.Process.Pid
}

func TestUnitReloadFailsIfTheNodeRefusesAFile(t *testing.T) {
	for expectedText, change := range map[string]func(*testing.T, daemon.Config, *fleet.Station){
		"address already in use": func(t *testing.T, _ daemon.Config, station *fleet.Station) {
			occupier, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(station.Address.Addr(), 0)))
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, occupier.Close()) })
			station.Address = netip.MustParseAddrPort(occupier.LocalAddr().String())
		},
		"needs a restart": func(t *testing.T, config daemon.Config, station *fleet.Station) {
			station.IsCentre = true
			require.NoError(t, os.WriteFile(config.GetTokenFile(), []byte(rand.Text()), 0o600))
		},
	} {
		t.Run(strings.ReplaceAll(expectedText, " ", "-"), func(t *testing.T) {
			_, path := writeLoneStation(t, t.TempDir())
			config, err := daemon.LoadConfig(path)
			require.NoError(t, err)
			pid := startNodeProcess(t, path)

			previous, err := fleet.Load(config.FleetFile)
			require.NoError(t, err)
			stations := slices.Clone(previous.Stations())
			change(t, config, &stations[0])
			fleettest.Save(t, config.FleetFile, stations)
			if output, err := runUnitReload(t, path, pid); err == nil || !strings.Contains(output, expectedText) {
				t.Fatalf("the reload returned %v and %q, expected a failure with %q", err, output, expectedText)
			}
			fleettest.Save(t, config.FleetFile, previous.Stations())
			output, err := runUnitReload(t, path, pid)
			require.Equal(t, []any{"", nil}, []any{output, err}, "output and error with the previous fleet file")
		})
	}
}

func TestReloadOfAProcessWithNoSocketSignalsItAndFails(t *testing.T) {
	// A child inherits an ignored SIGHUP, as under nohup, but not a handled one.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	defer signal.Stop(signals)
	process := exec.CommandContext(t.Context(), "sleep", "60")
	require.NoError(t, process.Start())
	requireCommand(t, exitCodeFailure, "only its log has the result", "node", "reload", strconv.Itoa(process.Process.Pid))
	_ = process.Wait() // A signal has ended it.
	require.Equal(t, "signal: "+syscall.SIGHUP.String(), process.ProcessState.String(), "exit status")
	requireCommand(t, exitCodeUsage, "expected a positive whole number", "node", "reload", "word")
}

func TestUnitReloadRevokesATokenDespiteAnotherBadFile(t *testing.T) {
	_, path := writeLoneStation(t, t.TempDir())
	config, err := daemon.LoadConfig(path)
	require.NoError(t, err)
	pid := startNodeProcess(t, path)
	require.NoError(t, os.WriteFile(config.GetTokenFile(), []byte(rand.Text()), 0o600))
	require.NoError(t, os.Truncate(config.FleetFile, 10))
	if output, err := runUnitReload(t, path, pid); err == nil || !strings.Contains(output, "fleet_file") {
		t.Fatalf("the reload returned %v and %q, expected a failure that names fleet_file", err, output)
	}
	requireCommand(t, 0, "", "list", "--config", path) // This sends the new token.
}

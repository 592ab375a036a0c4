package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

// runbookPrelude stands in for the commands that need root.
const runbookPrelude = `set -eo pipefail
gonogo() { "$GONOGO" "$@"; }
sudo() { "$@"; }
chown() { :; }
`

// runbookFleet is a fleet of real processes, each with a root directory of its own, and the code blocks of the page that have not run.
type runbookFleet struct {
	t                      *testing.T
	directory, workstation string
	host                   netip.Addr
	rows, signers          []string
	processes              map[string]*exec.Cmd
	blocks                 []string
}

func (f *runbookFleet) getPath(node, path string) string {
	return filepath.Join(f.directory, node, path)
}

func (f *runbookFleet) getConfigFile(node string) string {
	return f.getPath(node, "etc/gonogo/node.yaml")
}

func (f *runbookFleet) getAddress(index int) string {
	return netip.AddrPortFrom(f.host, uint16(27400+index)).String()
}

func (f *runbookFleet) createMachine(node string) {
	for _, path := range []string{"etc/gonogo", "var/backups"} {
		require.NoError(f.t, os.MkdirAll(f.getPath(node, path), 0o755))
	}
}

func (f *runbookFleet) addRow(node, publicKey, roles string) (index int) {
	index = len(f.rows)
	f.rows = append(f.rows, fmt.Sprintf("%s,%s,%s,10Mbit,5ms,%s", node, f.getAddress(index), strings.TrimSpace(publicKey), roles))
	f.writeStationList()
	return index
}

func (f *runbookFleet) writeStationList() {
	content := "name,address,public_key,link_rate,link_delay,relay_only,centre\n" + strings.Join(f.rows, "\n")
	require.NoError(f.t, os.WriteFile(filepath.Join(f.workstation, "stations.csv"), []byte(content), 0o644))
}

// writeConfig gives the node no fleet file, so it fetches one from the centre.
func (f *runbookFleet) writeConfig(node string, index, minSerial int) {
	config := daemon.DefaultConfig()
	config.Station, config.KeyFile, config.DataDirectory, config.API.ListenAddress = node, "station.key", "../../var/lib/gonogo", f.getAddress(index)
	config.Publishing = daemon.PublishingConfig{Signers: f.signers, MinSerial: minSerial, RelayAddress: f.getAddress(0), RelayKey: strings.Split(f.rows[0], ",")[2]}
	if config.FleetFile = "fleet.csv"; index == 0 {
		config.Publishing = daemon.PublishingConfig{Signers: f.signers}
	}
	require.NoError(f.t, config.WriteFile(f.getConfigFile(node)))
}

func (f *runbookFleet) startNode(node string) {
	process := newMainProcess(f.t, "node", "--config", f.getConfigFile(node))
	process.Stderr = f.t.Output()
	require.NoError(f.t, process.Start())
	f.processes[node] = process
	f.t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
}

func (f *runbookFleet) waitUntilReady(node string) {
	testutil.WaitUntil(f.t, node+" is ready", func() bool {
		output, err := newMainProcess(f.t, "status", "--json", "--config", f.getConfigFile(node)).Output()
		return err == nil && strings.Contains(string(output), `"ready":true`)
	})
}

// runBlocks runs the next count code blocks, those for a station or a centre on node, and returns their output.
func (f *runbookFleet) runBlocks(count int, node string, environment ...string) (output string) {
	f.t.Helper()
	executable, err := os.Executable()
	require.NoError(f.t, err)
	root := f.getPath(node, "")
	moveToRoot := strings.NewReplacer(" /etc/", " "+root+"/etc/", " /var/", " "+root+"/var/", "-C /", "-C "+root)
	for _, line := range strings.Split(strings.Join(f.blocks[:count], ""), "\n") {
		switch line = strings.TrimSpace(line); line {
		case "sudo systemctl start gonogo":
			f.startNode(node)
			f.waitUntilReady(node)
		case "sudo systemctl stop gonogo":
			require.NoError(f.t, f.processes[node].Process.Signal(syscall.SIGTERM))
			require.Zero(f.t, waitForExitCode(f.t, f.processes[node]))
		default:
			shell := exec.CommandContext(f.t.Context(), "bash", "-c", runbookPrelude+moveToRoot.Replace(line))
			shell.Dir, shell.Env = f.workstation, slices.Concat(os.Environ(), environment, []string{
				runMainVariable + "=1", "GONOGO=" + executable, "GONOGO_API=" + f.getAddress(0), "GONOGO_TOKEN_FILE=" + f.getPath("centre", "var/lib/gonogo/api.token"),
			})
			result, err := shell.CombinedOutput()
			require.NoError(f.t, err, "%s\n%s", line, result)
			output += string(result)
		}
	}
	f.blocks = f.blocks[count:]
	return output
}

func startRunbookFleet(t *testing.T) *runbookFleet {
	page, err := os.ReadFile("../../docs/operating/runbooks.md")
	require.NoError(t, err)
	f := &runbookFleet{t: t, directory: testutil.CreateMemoryDirectory(t), workstation: t.TempDir(), host: fleettest.DrawHost(), processes: map[string]*exec.Cmd{}}
	for _, block := range regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllSubmatch(page, -1) {
		f.blocks = append(f.blocks, string(block[1]))
	}
	nodes := []string{"centre", "relay", "alder", "birch", "cedar"}
	for index, node := range nodes {
		f.createMachine(node)
		f.addRow(node, requireCommand(t, 0, "", "keygen", f.getPath(node, "etc/gonogo/station.key")), []string{"no,operate", "yes,no", "no,no"}[min(index, 2)])
	}
	fleetFile := filepath.Join(f.workstation, "fleet.csv")
	for _, name := range []string{"signing.key", "spare.key"} {
		f.signers = append(f.signers, strings.TrimSpace(requireCommand(t, 0, "", "keygen", "--signing", filepath.Join(f.workstation, name))))
	}
	requireCommand(t, 0, "serial 1", "fleet", "build", filepath.Join(f.workstation, "stations.csv"), "--out", fleetFile)
	requireCommand(t, 0, "serial 2", "fleet", "sign", fleetFile, "--key", filepath.Join(f.workstation, "signing.key"), "--add-signer", f.signers[1])
	content, err := os.ReadFile(fleetFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.getPath("centre", "etc/gonogo/fleet.csv"), content, 0o644))
	for index, node := range nodes {
		f.writeConfig(node, index, 2)
		f.startNode(node)
	}
	for _, node := range nodes {
		f.waitUntilReady(node)
	}
	return f
}

func TestRunbooks(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startRunbookFleet(t)
	fleetFile, atCentre := filepath.Join(f.workstation, "fleet.csv"), "--config="+f.getConfigFile("centre")

	f.createMachine("hazel")
	index := f.addRow("hazel", f.runBlocks(1, "hazel"), "no,no")
	require.Contains(t, f.runBlocks(3, ""), "added hazel (ID 6)\nthe centre has serial 3")
	f.writeConfig("hazel", index, 3)
	require.Contains(t, f.runBlocks(1, "hazel"), "a start will fetch a fleet file")
	require.Contains(t, f.runBlocks(1, ""), "6 of 6 nodes have it")
	requireCommand(t, exitCodeNoGo, "", "propose", "--config", f.getConfigFile("hazel"), "--members", "hazel,alder", "open breaker 1", "--rounds", "10", "--vote", "no")
	testutil.WaitUntil(t, "the centre has the decision", func() bool { return strings.Contains(requireCommand(t, 0, "", "list", atCentre), "open breaker 1") })

	f.rows = f.rows[:index]
	f.writeStationList()
	f.runBlocks(2, "")
	requireCommand(t, exitCodeUsage, "removed hazel (ID 6) Publish the 1 removals above?", "fleet", "publish", fleetFile, atCentre)
	require.Contains(t, f.runBlocks(1, ""), "5 of 5 nodes have it")
	require.Contains(t, f.runBlocks(1, ""), "open breaker 1")
	require.NoError(t, os.MkdirAll(f.getPath("hazel", "var/lib/gonogo-controller"), 0o755))
	f.runBlocks(2, "hazel")
	require.NoDirExists(t, f.getPath("hazel", "var/lib/gonogo"))

	// Another operator's station list still has the stolen key.
	staleFile, current := filepath.Join(f.workstation, "stale.csv"), requireCommand(t, 0, "", "fleet", "get", atCentre)
	require.NoError(t, os.WriteFile(staleFile, []byte(current), 0o600))
	backups, err := filepath.Glob(fleetFile + ".backups/000003-*")
	require.NoError(t, err)
	requireCommand(t, 0, "restored hazel", "fleet", "build", backups[0], "--out", staleFile)
	requireCommand(t, 0, "", "fleet", "sign", staleFile, "--key", filepath.Join(f.workstation, "signing.key"))
	requireCommand(t, exitCodeUsage, "pass --confirm-restorations 1", "fleet", "publish", staleFile, atCentre, "--wait", "0s")
	require.Equal(t, current, requireCommand(t, 0, "", "fleet", "get", atCentre))

	// The backup is older than the change of the signers.
	signerBlocks := slices.Clone(f.blocks[:3])
	f.blocks = slices.Concat(f.blocks[3:4], signerBlocks, f.blocks[4:])
	createToken := func(name string) (path string) {
		path = filepath.Join(f.workstation, name+".token")
		secret, err := newMainProcess(t, "token", "create", name, "--scopes", "operate", atCentre).Output()
		require.NoError(t, errors.Join(err, os.WriteFile(path, secret, 0o600)))
		return path
	}
	revokedToken, replacedToken := createToken("alice"), f.getPath("centre", "default.token")
	f.runBlocks(1, "centre")
	requireCommand(t, 0, "", "token", "revoke", "alice", atCentre)
	laterToken := createToken("bob")
	require.NoError(t, os.Rename(f.getPath("centre", "var/lib/gonogo/api.token"), replacedToken))
	requireCommand(t, 0, "", "node", "reload", strconv.Itoa(f.processes["centre"].Process.Pid))
	require.Contains(t, f.runBlocks(3, "", "LOST_SIGNER="+f.signers[0]), "5 of 5 nodes have it")
	requireCommand(t, exitCodeFailure, "sign with one of those", "fleet", "sign", fleetFile, "--key", filepath.Join(f.workstation, "signing.key"))

	f.runBlocks(1, "centre")
	for token, isValid := range map[string]bool{revokedToken: false, replacedToken: false, laterToken: true} {
		output, err := newMainProcess(t, "list", "--api", f.getAddress(0), "--token-file", token).CombinedOutput()
		require.Equal(t, isValid, err == nil, "%s: %s", token, output)
	}
	testutil.WaitUntil(t, "the restored centre has the newest revision", func() bool {
		return strings.Contains(requireCommand(t, 0, "", "fleet", "get", atCentre), "serial=5")
	})
	require.Contains(t, f.runBlocks(1, ""), "5 of 5 nodes have it")
	published, err := fleet.Load(fleetFile)
	require.NoError(t, err)
	f.runBlocks(1, "")
	recovered, err := fleet.Load(fleetFile)
	require.NoError(t, err)
	require.True(t, recovered.Equal(published))
	require.Empty(t, f.blocks)

	require.NoError(t, f.processes["cedar"].Process.Kill())
	requireCommand(t, 0, "serial 6", "fleet", "sign", fleetFile, "--key", filepath.Join(f.workstation, "spare.key"), "--add-signer", f.signers[0])
	output := requireCommand(t, exitCodeFailure, "nodes lag after 3s", "fleet", "publish", fleetFile, atCentre, "--wait", "3s")
	require.Contains(t, output, "\ncedar ")
}

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/testdir"
)

// The tests run real stations behind the testbed's proxy, and each controller as a copy of the test executable.

const (
	repositoryRoot = "../../.."
	mainVariable   = "GONOGO_CONTROLLER_TEST_MAIN"
	waitTimeout    = time.Minute
)

var gonogoPath string

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
		return
	}
	directory, err := os.MkdirTemp("", "gonogo-controller-test")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	gonogoPath = filepath.Join(directory, "gonogo")
	build := exec.Command("go", "-C", repositoryRoot, "build", "-o", gonogoPath, "./cmd/gonogo")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build gonogo: %v\n%s", err, output))
	}
	m.Run()
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	require.Eventually(t, isMet, waitTimeout, 10*time.Millisecond, description)
}

func readText(path string) string {
	content, _ := os.ReadFile(path) // A file that does not exist yet is empty.
	return string(content)
}

func writeText(t *testing.T, path, text string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
}

func newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(program, arguments...)
	command.Env = append(os.Environ(), mainVariable+"=1", "GORACE=halt_on_error=1", "GOMAXPROCS=2")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

type process struct {
	*exec.Cmd
	logPath string
}

func startProcess(t *testing.T, program string, arguments ...string) *process {
	p := &process{newCommand(program, arguments...), filepath.Join(t.TempDir(), "log")}
	log, err := os.Create(p.logPath)
	require.NoError(t, err)
	defer log.Close()
	p.Stdout, p.Stderr = log, log
	require.NoError(t, p.Start())
	t.Cleanup(func() {
		p.kill()
		if t.Failed() {
			t.Logf("%v:\n%s", p.Cmd, readText(p.logPath))
		}
	})
	return p
}

// kill may be repeated.
func (p *process) kill() {
	_ = p.Process.Kill()
	_ = p.Wait()
}

func (p *process) waitForOutput(t *testing.T, expected string) {
	t.Helper()
	waitUntil(t, "the output contains "+expected, func() bool { return strings.Contains(readText(p.logPath), expected) })
}

type station struct {
	*client.Client
	t                                   *testing.T
	name, address, tokenFile, directory string
	arguments                           []string
	controller                          *process
}

type group []*station

// startStations returns ready stations with no controllers. settings are scenario keys.
func startStations(t *testing.T, count int, settings ...string) (stations group) {
	directory := t.TempDir()
	arguments := []string{"proxy", "--dir", directory}
	for _, setting := range append([]string{fmt.Sprint("fleet.stations=", count), fmt.Sprint("fleet.towers=", 1+count/40), "network.loss=0"}, settings...) {
		arguments = append(arguments, "--set", setting)
	}
	startProcess(t, gonogoPath, arguments...).waitForOutput(t, "The proxy serves")
	for index := range count {
		stations = append(stations, startStation(t, filepath.Join(directory, "stations", fmt.Sprintf("s%04d", index), "node.yaml")))
	}
	for _, s := range stations {
		waitUntil(t, s.name+" is ready", func() bool { return s.CheckReady(t.Context()) == nil })
	}
	return stations
}

func startStation(t *testing.T, configPath string) *station {
	var node struct {
		Station string
		API     map[string]string
	}
	require.NoError(t, yaml.Unmarshal([]byte(readText(configPath)), &node))
	startProcess(t, gonogoPath, "node", "--config", configPath)
	tokenFile := filepath.Join(filepath.Dir(configPath), node.API["token_file"])
	api, err := client.New(client.Config{Address: node.API["listen_address"], Token: readText(tokenFile)})
	require.NoError(t, err)
	s := &station{Client: api, t: t, name: node.Station, address: node.API["listen_address"], tokenFile: tokenFile, directory: testdir.CreateInMemory(t)}
	s.arguments = []string{"--api", s.address, "--token-file", tokenFile, "--directory", s.directory}
	return s
}

// startCentre requires the setting fleet.centres=1.
func (g group) startCentre() *station {
	return startStation(g[0].t, filepath.Join(filepath.Dir(g[0].tokenFile), "stations", "c00", "node.yaml"))
}

func (s *station) getPath(name string) string { return filepath.Join(s.directory, name) }

// writeConfig takes the keys equipment and actions. Without it the controller accepts every action.
func (s *station) writeConfig(text string) {
	writeText(s.t, s.getPath("controller.yaml"), fmt.Sprintf("api: %s\ntoken_file: %q\ndirectory: .\n%s", s.address, s.tokenFile, text))
	s.arguments = []string{"--config", s.getPath("controller.yaml")}
}

func (s *station) startController() {
	s.controller = startProcess(s.t, os.Args[0], s.arguments...)
	s.waitForController()
}

func (s *station) waitForController() {
	waitUntil(s.t, s.name+" has a controller", func() bool {
		status, err := s.GetStatus(s.t.Context())
		return err == nil && status.Controllers > 0
	})
}

func startTrialGroup(t *testing.T) group {
	t.Parallel()
	g := startStations(t, 2)
	for _, s := range g {
		s.startController()
	}
	return g
}

func (g group) listNames() (names []string) {
	for _, s := range g {
		names = append(names, s.name)
	}
	return names
}

// buildRequest leaves a busy host ample time to vote.
func (g group) buildRequest(action string) client.OpenRequest {
	return client.OpenRequest{Members: g.listNames(), Action: action, Rounds: 10, VoteTime: client.Duration(3 * time.Second)}
}

func (s *station) openDecision(request client.OpenRequest) client.Decision {
	s.t.Helper()
	opened, err := s.Open(s.t.Context(), request)
	require.NoError(s.t, err)
	return opened
}

func (g group) propose(action string) client.Decision {
	return g[0].openDecision(g.buildRequest(action))
}

// waitForSavedOutcome waits past unsaved, which a station on a busy host rightly answers until its write of the outcome has finished.
func (s *station) waitForSavedOutcome(decisionID string) client.Decision {
	s.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(10 * time.Millisecond) {
		decided, err := s.WaitForOutcome(s.t.Context(), decisionID)
		require.NoError(s.t, err)
		if decided.Outcome != client.OutcomeUnsaved || time.Now().After(deadline) {
			return decided
		}
	}
}

func (g group) requireRefusal(opened client.Decision, expectedNote string) {
	for _, s := range g {
		s.t.Helper()
		actual := s.waitForSavedOutcome(opened.ID)
		require.Equal(s.t, client.OutcomeNoGo, actual.Outcome)
		require.Contains(s.t, actual.Note, expectedNote)
	}
}

func (g group) waitForGo(opened client.Decision) {
	for _, s := range g {
		s.t.Helper()
		actual := s.waitForSavedOutcome(opened.ID)
		require.Equal(s.t, client.OutcomeGo, actual.Outcome, "%+v", actual)
	}
}

func (g group) requireConfirmation(opened client.Decision, expected client.Confirmation, expectedFailedBy ...string) {
	t := g[0].t
	t.Helper()
	actual, err := g[0].WaitForConfirmation(t.Context(), opened.ID)
	require.NoError(t, err)
	require.Equal(t, expected, actual.Confirmation, "%+v", actual)
	require.Equal(t, expectedFailedBy, actual.FailedBy)
}

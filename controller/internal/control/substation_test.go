package control

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// waitTimeout is also the length of a window in tests that do not depend on that.
const waitTimeout = 30 * time.Second

// scriptedTime is the station's wall clock, far from the controller's.
var scriptedTime = time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)

// substation is a controller between a scripted station and a modbusServer. The action "close N" sets QN and requires Q(N+10).
type substation struct {
	*controller
	t         *testing.T
	ctx       context.Context
	network   *memoryNetwork
	server    *modbusServer
	directory string
	// uptime is the station's. An execute is sent at zero.
	uptime atomic.Int64
	// clockStartedAt, unless nil, is when both of the station's clocks began to advance.
	clockStartedAt atomic.Pointer[time.Time]
	isStationDown  atomic.Bool
	responseDelay  atomic.Int64
	// laterClockDelay is the time.Duration by which each reading of the clock after the first two is delayed.
	laterClockDelay, clockReadCount atomic.Int64

	mutex     sync.Mutex
	decisions map[string]client.Decision
	// report is the last one, and reportAtResult the last before a result.
	report, reportAtResult client.EquipmentReport
}

func (s *substation) writeConfig(address, pulse string) *config.Config {
	text := "equipment:\n"
	for unit := 1; unit <= unitCount; unit++ {
		if usesIEC104(s.t) {
			text += fmt.Sprintf(iec104DeviceFormat, unit, address)
			continue
		}
		text += fmt.Sprintf(`  Q%[1]d: {operate_timeout: 300ms, modbus: {address: %[2]q, unit: %[1]d, request_timeout: 2s, positions: {
      open: {command: {coil: 0, value: 1, pulse: %[3]s}, status: [{discrete_input: 0, value: 1}, {discrete_input: 1, value: 0}]},
      closed: {command: {coil: 1, value: 1, pulse: %[3]s}, status: [{discrete_input: 0, value: 0}, {discrete_input: 1, value: 1}]}}}}
`, unit, address, pulse)
	}
	text += "actions:\n  close both: {members: any, set: {Q1: closed, Q2: closed}}\n  only require: {members: any, require: {Q1: open}}\n"
	for bay := 1; bay <= unitCount/2; bay++ {
		text += fmt.Sprintf("  close %d: {members: any, set: {Q%[1]d: closed}, require: {Q%d: open}}\n", bay, bay+unitCount/2)
	}
	return s.loadConfig(text)
}

// loadConfig takes the equipment and the actions of a configuration file.
func (s *substation) loadConfig(text string) *config.Config {
	path := filepath.Join(s.directory, "controller.yaml")
	require.NoError(s.t, os.WriteFile(path, []byte("token_file: token\ndirectory: .\n"+text), 0o600))
	settings, err := config.Load(path)
	require.NoError(s.t, err)
	settings.Dial = s.network.DialContext
	return settings
}

// runSubstation calls test on the virtual clock of testing/synctest, so that the load of the host changes no result.
func runSubstation(t *testing.T, pulse string, test func(t *testing.T, s *substation)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, startSubstation(t, pulse)) })
}

func startSubstation(t *testing.T, pulse string) *substation {
	network := newMemoryNetwork(t)
	ctx, cancel := context.WithCancel(t.Context())
	s := &substation{t: t, ctx: ctx, network: network, server: startModbusServer(t, network), directory: t.TempDir(), decisions: map[string]client.Decision{}}
	station := s.startStation(s, nil)
	file, err := loadState(s.directory, nil)
	require.NoError(t, err)
	s.controller = &controller{
		station: station, switchgear: newSwitchgear(s.writeConfig(s.server.address, pulse)), file: file, tasks: &errgroup.Group{},
		releasePath: filepath.Join(s.directory, "release"),
		logger:      slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	s.restoration = &restoration{station: station, switchgear: s.switchgear, file: file, schedule: &s.schedule, logger: s.logger}
	s.replaceInterlocks(nil)
	t.Cleanup(func() {
		cancel()
		_ = s.tasks.Wait() // A task may end with the cancellation.
		// A failed check does not wait for its write, which must end before the directory is removed.
		<-s.file.writes.DoChan("", func() (any, error) { return nil, nil })
	})
	s.rehearseDevices()
	return s
}

// startStation returns a client of handler. wrapTransport, unless nil, may intercept its requests.
func (s *substation) startStation(handler http.Handler, wrapTransport func(http.RoundTripper) http.RoundTripper) *client.Client {
	listener, server := s.network.listen(s.t), &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }() // Close ends it.
	s.t.Cleanup(func() { server.Close() })
	var transport http.RoundTripper = &http.Transport{DialContext: s.network.DialContext}
	if wrapTransport != nil {
		transport = wrapTransport(transport)
	}
	station, err := client.New(client.Config{Address: listener.Addr().String(), HTTPClient: &http.Client{Transport: transport}})
	require.NoError(s.t, err)
	return station
}

// hangWrites makes each write of the state file block until release is called, and then fail.
func (s *substation) hangWrites() (release func()) {
	released, release := context.WithCancel(s.ctx)
	s.file.replaceFile = func(string, []byte) error {
		<-released.Done()
		return syscall.EIO
	}
	return release
}

func (s *substation) replaceInterlocks(holders map[string]string) {
	s.interlocks = s.station.NewInterlocks(holders, func(map[string]string) error { return nil })
	s.restoration.interlocks = s.interlocks
}

func (s *substation) replaceSwitchgear(settings *config.Config) {
	s.switchgear = newSwitchgear(settings)
	s.restoration.switchgear = s.switchgear
}

// rehearseDevices does what a controller does after its start.
func (s *substation) rehearseDevices() {
	for _, name := range s.switchgear.listNames() {
		require.NoError(s.t, s.switchgear.rehearseDevice(s.ctx, equipment.Priority{}, name))
	}
}

func (s *substation) replaceDriver(name string, driver equipment.Driver) {
	device := s.switchgear.devices[name]
	device.Driver = driver
	s.switchgear.devices[name] = device
}

func (s *substation) startStationClock() { s.clockStartedAt.Store(new(time.Now())) }

func (s *substation) readStationClock() client.ClockReading {
	var elapsed time.Duration
	if startedAt := s.clockStartedAt.Load(); startedAt != nil {
		elapsed = time.Since(*startedAt)
	}
	return client.ClockReading{Uptime: client.Duration(time.Duration(s.uptime.Load()) + elapsed), Time: scriptedTime.Add(elapsed)}
}

func (s *substation) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	time.Sleep(time.Duration(s.responseDelay.Load()))
	if r.URL.Path == "/v1/clock" && s.clockReadCount.Add(1) > 2 {
		time.Sleep(time.Duration(s.laterClockDelay.Load()))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id, operationName, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/decisions/"), "/")
	var response any
	switch {
	case s.isStationDown.Load():
		w.WriteHeader(http.StatusServiceUnavailable)
		response = client.Error{Code: client.CodeUnavailable}
	case r.URL.Path == "/v1/clock":
		response = s.readStationClock()
	case r.URL.Path == "/v1/equipment":
		s.report = client.EquipmentReport{}
		_ = json.NewDecoder(r.Body).Decode(&s.report)
	case r.URL.Path == "/v1/decisions":
		listed := slices.SortedFunc(maps.Values(s.decisions), func(a, b client.Decision) int { return strings.Compare(b.ID, a.ID) })
		until, err := time.Parse(time.RFC3339Nano, r.URL.Query().Get("until"))
		response = client.Page{Decisions: slices.DeleteFunc(listed, func(d client.Decision) bool { return err == nil && !d.CreatedAt.Before(until) })}
	default:
		if operationName == "result" {
			s.reportAtResult = s.report
		}
		decision := s.decisions[id]
		_ = json.NewDecoder(r.Body).Decode(&decision) // The fields of a request's body have the names of the decision's.
		if operationName == "cancel" || decision.Vote == client.VoteNo {
			decision.Outcome, decision.Group = client.OutcomeNoGo, client.GroupAllNoGo
		}
		s.decisions[id], response = decision, decision
	}
	_ = json.NewEncoder(w).Encode(response)
}

// updateDecision uses the action as the decision's ID.
func (s *substation) updateDecision(action string, edit func(*client.Decision)) client.Decision {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	decision := s.decisions[action]
	edit(&decision)
	decision.ID, decision.Action = action, action
	s.decisions[action] = decision
	return decision
}

func (s *substation) getDecision(action string) client.Decision {
	return s.updateDecision(action, func(*client.Decision) {})
}

// proposeAction returns the decision with the controller's vote.
func (s *substation) proposeAction(action string) client.Decision {
	s.castVote(s.ctx, s.updateDecision(action, func(d *client.Decision) {
		d.Outcome, d.CommitAt, d.ExecuteAt = client.OutcomePending, scriptedTime.Add(time.Minute), scriptedTime.Add(2*time.Minute)
	}), s.logger)
	return s.getDecision(action)
}

func (s *substation) acceptAction(action string) {
	s.t.Helper()
	voted := s.proposeAction(action)
	require.Equal(s.t, client.VoteYes, voted.Vote, voted.Note)
}

func (s *substation) executeAction(action string, window time.Duration) {
	decision := s.updateDecision(action, func(d *client.Decision) { d.Outcome, d.ExecuteAt = client.OutcomeGo, scriptedTime.Add(-time.Hour) })
	s.startOperation(s.ctx, client.Event{
		Type: client.EventExecute, Decision: decision, ExpiresAt: time.Now().Add(window), ValidFor: client.Duration(window), SentAt: &client.ClockReading{},
	}, func(*state) {})
}

func (s *substation) waitUntil(description string, isMet func() bool) {
	s.t.Helper()
	require.Eventually(s.t, isMet, waitTimeout, 5*time.Millisecond, description)
}

func (s *substation) requireResult(action string, expected client.Result) {
	s.t.Helper()
	s.waitUntil("the result is reported", func() bool { return s.getDecision(action).Result != "" })
	require.Equal(s.t, expected, s.getDecision(action).Result)
}

func (s *substation) requireCancellation(action, expectedNote string) {
	s.t.Helper()
	s.waitUntil("the decision is cancelled", func() bool { return s.getDecision(action).Outcome == client.OutcomeNoGo })
	require.Contains(s.t, s.getDecision(action).Note, expectedNote)
}

func (s *substation) startSupervision() {
	s.tasks.Go(func() error { return s.superviseHolders(s.ctx) })
}

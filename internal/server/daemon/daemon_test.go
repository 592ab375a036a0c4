package daemon

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

const testAction = "close breaker 7"

// testStation is a daemon in this process, with a disk that the test can break.
type testStation struct {
	*client.Client
	config                 Config
	driver                 *driver
	udpAddress, apiAddress netip.AddrPort
	token                  string
	signals                chan os.Signal
	cancel                 context.CancelFunc
	exited                 chan struct{}
	exitErr                error
	// wallOffset is added to the wall clock of the station and of its controller.
	wallOffset        atomic.Int64
	isReadStalled     atomic.Bool
	isStalled, isFull atomic.Bool
	// armedFault is set to true just before the first write to the log that contains testAction.
	armedFault atomic.Pointer[atomic.Bool]
}

// armingFS triggers the station's armedFault. The store opens its log with OpenReadWrite.
type armingFS struct {
	vfs.FS
	station *testStation
}

func (fs armingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return armingFile{File: file, station: fs.station}, nil
}

type armingFile struct {
	vfs.File
	station *testStation
}

func (f armingFile) WriteAt(data []byte, offset int64) (int, error) {
	if bytes.Contains(data, []byte(testAction)) {
		if fault := f.station.armedFault.Swap(nil); fault != nil {
			fault.Store(true)
		}
	}
	return f.File.WriteAt(data, offset)
}

func startStation(t *testing.T, config Config) *testStation {
	t.Helper()
	s := &testStation{config: config, signals: make(chan os.Signal, 2), exited: make(chan struct{})}
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(t.Context())
	listening := make(chan struct{})
	go func() {
		defer close(s.exited)
		s.exitErr = Run(ctx, config, Options{
			Signals: s.signals, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			FS: armingFS{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(s.injectDiskFault)), station: s},
			Clock: func() clock.Now {
				now := ReadSystemClock()
				now.Wall = now.Wall.Add(time.Duration(s.wallOffset.Load()))
				return now
			},
			onDriverStarted: func(started *driver) { s.driver = started },
			OnListening: func(udpAddress, apiAddress netip.AddrPort) {
				s.udpAddress, s.apiAddress = udpAddress, apiAddress
				close(listening)
			},
		})
	}()
	t.Cleanup(func() {
		s.isStalled.Store(false)
		s.isReadStalled.Store(false)
		<-s.exited
	})
	select {
	case <-listening:
	case <-s.exited:
		t.Fatal(s.exitErr)
	}
	var err error
	s.token, err = loadToken(&config)
	require.NoError(t, err)
	s.Client, err = client.New(client.Config{Address: s.apiAddress.String(), Token: s.token})
	require.NoError(t, err)
	t.Cleanup(s.Close)
	return s
}

func isArchiveRead(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst")
}

func (s *testStation) injectDiskFault(operation errorfs.Op) error {
	isSync := operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync
	for isSync && s.isStalled.Load() || isArchiveRead(operation) && s.isReadStalled.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	if operation.Kind == errorfs.OpFileWriteAt && s.isFull.Load() {
		return syscall.ENOSPC
	}
	return nil
}

func (s *testStation) waitForExit(t *testing.T) error {
	t.Helper()
	select {
	case <-s.exited:
	case <-time.After(testTimeout):
		t.Fatalf("timeout waiting until %s exits", s.config.Station)
	}
	return s.exitErr
}

func (s *testStation) getPage(t *testing.T, path string) (status int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+s.apiAddress.String()+path, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+s.token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func (s *testStation) waitForMetric(t *testing.T, pattern string) {
	t.Helper()
	line := regexp.MustCompile("(?m)^" + pattern + "$")
	testutil.WaitUntil(t, "the metrics show "+pattern, func() bool {
		_, body := s.getPage(t, "/metrics")
		return line.MatchString(body)
	})
}

// runController votes YES on every proposal, reports every execute as switched, and returns the IDs of the decisions that it executes.
func (s *testStation) runController(t *testing.T) <-chan string {
	t.Helper()
	stream := s.NewStream(t.Context(), client.StreamOptions{
		Role: client.RoleController, Now: func() time.Time { return time.Now().Add(time.Duration(s.wallOffset.Load())) },
	})
	require.NoError(t, stream.Connect())
	executed := make(chan string, 16)
	go func() {
		defer stream.Close()
		for event, err := stream.Next(); err == nil; event, err = stream.Next() {
			switch event.Type {
			case client.EventProposed:
				_, _ = s.Vote(t.Context(), event.Decision.ID, client.VoteYes) // A failure shows in the outcome.
			case client.EventExecute:
				_, _ = s.ReportResult(t.Context(), event.Decision.ID, client.ResultSwitched) // A failure shows in the confirmation.
				executed <- event.Decision.ID
			}
		}
	}()
	return executed
}

func startReadyFleet(t *testing.T, stationCount int) []*testStation {
	t.Helper()
	configs, _ := createFleet(t, stationCount)
	return startReadyStations(t, configs)
}

func startReadyStations(t *testing.T, configs []Config) []*testStation {
	t.Helper()
	var stations []*testStation
	for _, config := range configs {
		stations = append(stations, startStation(t, config))
	}
	for _, station := range stations {
		testutil.WaitUntil(t, station.config.Station+" is ready", func() bool { return station.CheckReady(t.Context()) == nil })
	}
	return stations
}

func (s *testStation) makeOpenRequest(t *testing.T, members ...string) client.OpenRequest {
	t.Helper()
	status, err := s.GetStatus(t.Context())
	require.NoError(t, err)
	if len(members) > 1 && !slices.Contains(members, status.Station) {
		members = append(slices.Clip(members), status.Station)
	}
	return apitest.ExtendDeadline(t, s.Client, client.OpenRequest{
		Members: members, Action: testAction, Vote: client.VoteYes, Rounds: 10,
		Deadline: client.Duration(6 * time.Second), IdempotencyKey: "order-1",
	})
}

func requireExecution(t *testing.T, executed <-chan string, opened client.Decision) {
	t.Helper()
	select {
	case id := <-executed:
		require.Equal(t, opened.ID, id, "executed decision")
		require.False(t, time.Now().Before(opened.ExecuteAt), "execution before execute_at")
	case <-time.After(max(time.Until(opened.ExecuteAt), 0) + testTimeout):
		t.Fatalf("timeout waiting for the execution of %s at %v", opened.ID, opened.ExecuteAt)
	}
}

func TestGroupExecutesThroughDrainAndKeepsOutcomeOverRestart(t *testing.T) {
	t.Parallel()
	stations := startReadyFleet(t, 3)
	var executions []<-chan string
	for _, station := range stations {
		executions = append(executions, station.runController(t))
	}
	request := stations[0].makeOpenRequest(t, "s1", "s2")
	opened, err := stations[0].Open(t.Context(), request)
	require.NoError(t, err)
	_, err = stations[0].WaitForOutcome(t.Context(), opened.ID) // An earlier drain would cancel the decision.
	require.NoError(t, err)
	stations[0].signals <- syscall.SIGTERM
	for _, executed := range executions {
		requireExecution(t, executed, opened)
	}
	require.NoError(t, stations[0].waitForExit(t))
	stations[1].waitForMetric(t, `gonogo_decisions_total\{outcome="go"\} 1`)
	for _, station := range stations[1:] {
		_, err := station.Drain(t.Context())
		require.NoError(t, errors.Join(err, station.waitForExit(t)))
	}

	for index, station := range stations {
		stations[index] = startStation(t, station.config)
	}
	for _, station := range stations {
		page, err := station.List(t.Context(), client.ListRequest{})
		require.NoError(t, err)
		require.Equal(t, 1, len(page.Decisions), "listed count")
		stored, err := station.Get(t.Context(), opened.ID, 0)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeGo, stored.Outcome, "outcome")
		require.Equal(t, client.ExecutionExecuted, stored.Execution, "execution")
		require.Equal(t, client.ResultSwitched, stored.Result, "result")
	}
	testutil.WaitUntil(t, "s0 is ready", func() bool { return stations[0].CheckReady(t.Context()) == nil })
	repeated, err := stations[0].Open(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, opened.ID, repeated.ID, "ID for a repeated idempotency key")
}

func TestOpenWaitsForTheDiskWhileTheStationAnswers(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		getFault func(*testStation) *atomic.Bool
		metric   string
	}{
		"stalled": {func(s *testStation) *atomic.Bool { return &s.isStalled }, `gonogo_sync_in_progress_seconds (0\.)?[1-9][\d.]*`},
		"full":    {func(s *testStation) *atomic.Bool { return &s.isFull }, `gonogo_sync_errors_total ([2-9]|\d\d+)`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stations := startReadyFleet(t, 2)
			station, executed := stations[0], stations[0].runController(t)
			stations[1].runController(t)
			request := station.makeOpenRequest(t, "s1")
			request.Deadline += client.Duration(4 * time.Second) // The offer must still be in time after the fault.
			// An idle station writes too, and refuses Open if such a write has met the fault.
			fault := test.getFault(station)
			station.armedFault.Store(fault)
			var opened client.Decision
			result := make(chan error, 1)
			go func() {
				var err error
				opened, err = station.Open(t.Context(), request)
				result <- err
			}()
			testutil.WaitUntil(t, "the station writes the decision", fault.Load)
			station.waitForMetric(t, test.metric)
			require.Zero(t, len(result), "answers before the sync")
			fault.Store(false)
			require.NoError(t, <-result)
			requireExecution(t, executed, opened)
		})
	}
}

func TestSecondSignalInterruptsDrain(t *testing.T) {
	t.Parallel()
	station := startReadyFleet(t, 2)[0]
	request := station.makeOpenRequest(t, "s1")
	request.Deadline = client.Duration(10 * time.Minute)
	_, err := station.Open(t.Context(), request)
	require.NoError(t, err)
	station.signals <- syscall.SIGTERM
	station.waitForMetric(t, "gonogo_draining 1")
	station.signals <- syscall.SIGINT
	require.True(t, errors.Is(station.waitForExit(t), ErrInterrupted), "result is ErrInterrupted")
	testutil.WaitUntil(t, "the store is closed", func() bool {
		reopened, _, err := store.Open(store.Options{Directory: station.config.DataDirectory, Station: 1})
		return err == nil && reopened.Close() == nil
	})
}

func TestReloadReplacesGoodFilesAndKeepsBadOnesOut(t *testing.T) {
	t.Parallel()
	configs, declared := createFleet(t, 3)
	fleettest.Save(t, configs[0].FleetFile, declared[:2])
	station := startStation(t, configs[0])
	planWithNewStation := func() client.ErrorCode {
		_, err := station.Plan(t.Context(), client.PlanRequest{Members: []string{"s2"}})
		return client.GetErrorCode(err)
	}
	require.Equal(t, client.CodeInvalid, planWithNewStation(), "error for an undeclared member")

	require.NoError(t, os.WriteFile(configs[0].FleetFile, []byte("garbage"), 0o600))
	station.signals <- syscall.SIGHUP
	station.waitForMetric(t, "gonogo_last_reload_successful 0")
	require.NoError(t, fleet.Save(configs[0].FleetFile, station.driver.GetFleet()))

	key, err := fleet.GeneratePrivateKey(rand.Reader)
	require.NoError(t, errors.Join(err, os.Remove(configs[0].KeyFile), fleet.WritePrivateKey(configs[0].KeyFile, key)))
	declared[0].PublicKey = key.DerivePublicKey()
	fleettest.Save(t, configs[0].FleetFile, declared)
	station.signals <- syscall.SIGHUP
	station.waitForMetric(t, "gonogo_last_reload_successful 1")
	if code := planWithNewStation(); code == client.CodeInvalid {
		t.Fatalf("error for a declared member is %q", code)
	}

	station.token = rand.Text()
	require.NoError(t, os.WriteFile(configs[0].GetTokenFile(), []byte(station.token), 0o600))
	station.signals <- syscall.SIGHUP
	station.waitForMetric(t, "gonogo_last_reload_successful 1")
	require.Equal(t, client.CodeUnauthorized, planWithNewStation(), "error for the old token")
}

func TestReloadReplacesCertificate(t *testing.T) {
	t.Parallel()
	configs, _ := createFleet(t, 2)
	pool := writeCertificate(t, &configs[0], time.Now().Add(time.Hour))
	station := startStation(t, configs[0])
	isTrusted := func() bool {
		secure, err := client.New(client.Config{Address: "https://" + station.apiAddress.String(), Token: station.token, TLS: &tls.Config{RootCAs: pool}})
		require.NoError(t, err)
		defer secure.Close()
		_, err = secure.GetStatus(t.Context())
		return err == nil
	}
	require.True(t, isTrusted(), "first certificate is served")
	pool = writeCertificate(t, &configs[0], time.Now().Add(time.Hour))
	require.False(t, isTrusted(), "second certificate is served before the reload")
	station.signals <- syscall.SIGHUP
	testutil.WaitUntil(t, "the second certificate is served", isTrusted)
}

func TestDefaultsAndMetrics(t *testing.T) {
	t.Parallel()
	configs, declared := createFleet(t, 2)
	station := startStation(t, configs[0])
	require.Equal(t, declared[0].Address, station.udpAddress, "UDP address")
	info, err := os.Stat(configs[0].GetTokenFile())
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm(), "token file mode")
	status, _ := station.getPage(t, "/debug/pprof/")
	require.Equal(t, http.StatusNotFound, status, "pprof status")
	require.True(t, errors.Is(Run(t.Context(), configs[0], Options{}), store.ErrLocked), "second Run is ErrLocked")

	unknownPeer, err := net.Dial("udp", station.udpAddress.String())
	require.NoError(t, err)
	defer unknownPeer.Close()
	sizes := []int{0, 1, 22, 1200, 9000}
	for _, size := range sizes {
		_, err := unknownPeer.Write(make([]byte, size))
		require.NoError(t, err)
	}
	station.waitForMetric(t, fmt.Sprint("gonogo_datagrams_invalid_total ", len(sizes)))

	_, page := station.getPage(t, "/metrics")
	alerts, alertsErr := os.ReadFile("../../../deploy/alerts.yaml")
	manual, manualErr := os.ReadFile("../../../docs/operating/operations.md")
	require.NoError(t, errors.Join(alertsErr, manualErr))
	// TestCentreExportsWhatTheAlertsAndItsManualName covers the rest of the file.
	stationAlerts, _, _ := strings.Cut(string(alerts), "- name: gonogo-centre")
	for _, name := range regexp.MustCompile(`gonogo_\w+`).FindAllString(stationAlerts, -1) {
		require.True(t, strings.Contains(page, "\n"+name), name+" is exported")
	}
	for _, match := range regexp.MustCompile(`# TYPE gonogo_(\w+)`).FindAllStringSubmatch(page, -1) {
		require.True(t, strings.Contains(string(manual), "`"+match[1]), match[1]+" is documented")
	}
}

package runner

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// The test binary also plays the child processes, selected by its first argument.
const (
	roleNode        = "node"
	roleFailingNode = "failing-node"
	roleParent      = "parent"
	roleIdleChild   = "idle-child"
)

func TestMain(m *testing.M) {
	var err error
	switch append(os.Args, "")[1] {
	case roleNode:
		station, _ := strconv.Atoi(os.Args[4])
		err = RunNode(os.Args[2], os.Args[3], station)
	case roleFailingNode:
		err = errors.New("marker in the station's log")
	case roleParent:
		var child *process
		if child, err = stationSpawner.startProcess(exec.Command(os.Args[0], roleIdleChild), os.DevNull); err == nil {
			fmt.Println(child.command.Process.Pid)
			<-child.exited
		}
	case roleIdleChild:
		time.Sleep(time.Minute)
	default:
		// The stations would otherwise also yield to other packages' tests, and plan for the delays that they measure.
		nodeNiceness = 0
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// These times allow for a machine that runs other packages' tests under the race detector. Its stations
// start slowly, and measure syncs of up to 200 ms, with which they refuse 10 rounds in less than about 11 s.
const (
	testTolerance  = 2 * time.Second
	testDeadline   = 14 * time.Second
	hostStartDelay = 14 * time.Second
)

// lockedLog is a Config.Log that a test can read.
type lockedLog struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (l *lockedLog) Write(content []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.Write(content)
}

func (l *lockedLog) String() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.String()
}

// createMemoryDirectory keeps the stations off a disk that other tests write to. Plans rest on measured
// sync times, so a slow disk makes a station refuse any fixed deadline.
func createMemoryDirectory(t *testing.T) string {
	if !isMemoryFileSystem(memoryDirectory) {
		return t.TempDir()
	}
	directory, err := os.MkdirTemp(memoryDirectory, "gonogo-test-*")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func newTestOptions(t *testing.T, role string, overrides ...string) Options {
	t.Helper()
	parsed, err := scenario.Parse([]byte(`
duration: 2s
fleet:
  stations: 6
  towers: 2
  links: [{class: cellular, share: 1, delay: 10ms, jitter: 5ms, rate: 1Mbit}]
network: {loss: 0.1}
load: {rate: 4, group_size: {min: 2, max: 4}, rounds: 10, deadline: `+testDeadline.String()+`}`), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	log := new(lockedLog)
	t.Cleanup(func() { t.Log(log) })
	config := Config{World: parsed.Expand(), Directory: createMemoryDirectory(t), NodeCommand: []string{os.Args[0], role}, Log: log}
	return Options{Config: config, Sink: history.Tee{}}
}

func checkHistory(t *testing.T, collector *check.Collector) *report.Report {
	t.Helper()
	result, err := collector.Check(check.Options{Tolerance: testTolerance})
	if err != nil {
		t.Fatal(err)
	}
	computed := report.New(result)
	var summary strings.Builder
	if err := computed.WriteSummary(&summary); err != nil || computed.Violations+computed.Busy+computed.Infeasible > 0 {
		t.Errorf("%v\n%s", err, &summary)
	}
	return computed
}

func TestRunAppliesFaultsToRealProcessesAndKeepsThePromises(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options := newTestOptions(t, roleNode)
	world := options.World
	world.Decisions = nil
	terms := world.Scenario.Loads[0].Terms
	world.AddDecision(0, 0, []int{0, 1, 2, 3, 4, 5}, terms)
	world.AddDecision(100*time.Millisecond, 1, []int{0, 1, 2}, terms).NoVoter = 2
	addFault := func(spec scenario.FaultSpec, station int) {
		world.Faults = append(world.Faults, scenario.Fault{FaultSpec: spec, Stations: []int{station}})
	}
	addFault(scenario.FaultSpec{Kind: scenario.FaultKill, At: testDeadline + time.Second, For: time.Second, Disk: scenario.DiskEmpty}, 3)
	addFault(scenario.FaultSpec{Kind: scenario.FaultKill, At: testDeadline + time.Second, For: time.Second, Disk: scenario.DiskStale}, 4)
	addFault(scenario.FaultSpec{Kind: scenario.FaultPause, At: testDeadline + time.Second, For: time.Hour}, 5)

	var mutex sync.Mutex
	collector, counts := new(check.Collector), map[string]int{}
	options.Sink = history.Tee{collector.NewPart("run"), sinkFunc(func(entry *history.Entry) {
		mutex.Lock()
		defer mutex.Unlock()
		counts[fmt.Sprint(entry.Kind, " ", entry.Event, " ", entry.View.Status, " ", entry.Request)]++
	})}
	require.NoError(t, Run(t.Context(), options))
	checkHistory(t, collector)
	for key, expected := range map[string]int{"event execute go 1": 6, "event decided no_go 2": 3, "disk  go 1": 3, "disk_read   0": 3, "end   0": 1} {
		if counts[key] != expected {
			t.Errorf("%d entries %q, expected %d; all counts: %v", counts[key], key, expected, counts)
		}
	}
}

func TestControllerFaultsOnRealProcessesRaiseAlarms(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options := newTestOptions(t, roleNode, "network.loss=0", "fleet.stations=10")
	world := options.World
	world.Decisions = nil
	// The levels start after the second hang is detected, and end before the first is.
	terms := world.Scenario.Loads[0].Terms
	terms.Timing, terms.CancelTime = decision.TimingFixed, new(5*time.Second)
	terms.Deadline += *terms.CancelTime
	// Each pair has one decision, and its second station has the fault.
	for index, spec := range []scenario.FaultSpec{
		{Kind: scenario.FaultControllerOutage, Mode: history.OutageHang, At: terms.Deadline - 2*time.Second, For: 7 * time.Second},
		{Kind: scenario.FaultControllerOutage, Mode: history.OutageDisconnect, For: terms.Deadline + 5*time.Second},
		{Kind: scenario.FaultControllerOutage, Mode: history.OutageHang, At: 2 * time.Second, For: terms.Deadline + 3*time.Second},
		{Kind: scenario.FaultSwitchFailure, For: time.Hour},
		{Kind: scenario.FaultClockSkew, Offset: 100 * time.Millisecond, For: time.Hour},
	} {
		world.AddDecision(500*time.Millisecond, 2*index, []int{2 * index, 2*index + 1}, terms)
		world.Faults = append(world.Faults, scenario.Fault{FaultSpec: spec, Stations: []int{2*index + 1}})
	}
	collector := new(check.Collector)
	options.Sink = collector.NewPart("run")
	require.NoError(t, Run(t.Context(), options))
	r := checkHistory(t, collector)
	require.Equal(t, len(world.Decisions), r.Admitted, "admitted decisions")
	require.Equal(t, []int{1, 1, 1, 2}, []int{r.ExecutionSplits, r.SwitchFailures, r.Completed, r.GoCounts.All.Go}, "execution splits, switch failures, completed and GO")
	if r.SyncsPerStationSecond == 0 || r.RelayUsage.BytesSentPerSecond == 0 || r.RelayUsage.CPUShare == 0 || r.RelayUsage.SyncShare == 0 {
		t.Errorf("%g syncs a second and a relay usage of %+v, expected some of each", r.SyncsPerStationSecond, r.RelayUsage)
	}
}

// leaseHostAddresses returns two free loopback addresses.
func leaseHostAddresses(t *testing.T) []netip.AddrPort {
	lease, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { lease.Close() })
	port := lease.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	return []netip.AddrPort{netip.AddrPortFrom(netip.MustParseAddr("127.200.0.1"), port), netip.AddrPortFrom(netip.MustParseAddr("127.200.0.2"), port)}
}

func TestTwoHostsRunOneScenario(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	addresses, startAt := leaseHostAddresses(t), time.Now().Add(hostStartDelay).UTC()
	collector := new(check.Collector)
	var hosts errgroup.Group
	for index := range addresses {
		options := newTestOptions(t, roleNode, "duration=1s")
		options.World.Decisions = nil
		options.World.AddDecision(500*time.Millisecond, 0, []int{0, 1, 2, 3, 4, 5}, options.World.Scenario.Loads[0].Terms)
		options.Hosts, options.Sink = &Hosts{Addresses: addresses, Index: index, StartAt: startAt}, collector.NewPart(strconv.Itoa(index))
		hosts.Go(func() error { return Run(t.Context(), options) })
	}
	require.NoError(t, hosts.Wait())
	if computed := checkHistory(t, collector); computed.Submitted != 1 || *computed.GoRate != 1 {
		t.Errorf("submitted %d with a GO rate of %v, expected 1 and 1", computed.Submitted, *computed.GoRate)
	}
}

func TestDisksOfCrashedHostsReplaceWhatTheirHistoriesLost(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	addresses, startAt := leaseHostAddresses(t), time.Now().Add(hostStartDelay).UTC()
	ctx, crash := context.WithCancel(t.Context())
	defer crash()
	collector := new(check.Collector)
	var hosts errgroup.Group
	for index := range addresses {
		options := newTestOptions(t, roleNode, "duration=1s", "network.loss=0")
		options.World.Decisions = nil
		options.World.AddDecision(500*time.Millisecond, 0, []int{0, 1, 2, 3, 4, 5}, options.World.Scenario.Loads[0].Terms)
		options.World.AddDecision(time.Hour, 0, []int{0, 1}, options.World.Scenario.Loads[0].Terms)
		part := collector.NewPart("run")
		// Both hosts crash once the first member has GO, and their histories keep only the headers.
		options.Hosts, options.Sink = &Hosts{Addresses: addresses, Index: index, StartAt: startAt}, sinkFunc(func(entry *history.Entry) {
			if entry.Kind == history.KindHeader {
				part.Append(entry)
			} else if entry.Event == decision.EventDecided && entry.View.Status == decision.StatusGo {
				crash()
			}
		})
		hosts.Go(func() error {
			if err := Run(ctx, options); !errors.Is(err, ErrInterrupted) {
				return errors.Join(errors.New("the run did not end with ErrInterrupted"), err)
			}
			options.OnlyReadDisks, options.Sink = true, collector.NewPart("disks")
			otherRun := options
			otherRun.Hosts = &Hosts{Addresses: addresses, Index: index, StartAt: startAt.Add(-time.Second)}
			if err := Run(t.Context(), otherRun); err == nil || !strings.Contains(err.Error(), "holds no data of this run") {
				t.Errorf("the error for another run is %v", err)
			}
			return Run(t.Context(), options)
		})
	}
	require.NoError(t, hosts.Wait())
	result, err := collector.Check(check.Options{HostFaults: []check.HostFault{{Kind: check.HostPowerLoss, Hosts: []int{0, 1}, At: "1s"}}})
	require.NoError(t, err)
	r := report.New(result)
	require.Equal(t, []int{0, 2, 1, 0, 6}, []int{r.Violations, r.Submitted, r.NeverSubmitted, r.SplitsUndetermined, r.Outcomes[decision.StatusGo]}, "violations, submitted, never submitted, undetermined and members with GO")
}

func TestStationThatExitsIsReportedWithItsLog(t *testing.T) {
	options := newTestOptions(t, roleFailingNode)
	if err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), "exited before") {
		t.Errorf("error is %v", err)
	}
	if log := options.Log.(*lockedLog).String(); !strings.Contains(log, "marker in the station's log") {
		t.Errorf("the station's log is missing from %q", log)
	}
}

func TestInterruptedRunWritesNoEndAndRemovesItsDirectory(t *testing.T) {
	parent := t.TempDir()
	t.Setenv("TMPDIR", parent)
	options := newTestOptions(t, roleNode)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.Directory, options.Sink = "", sinkFunc(func(entry *history.Entry) {
		if entry.Event == decision.EventProposed {
			cancel()
		} else if entry.Kind == history.KindEnd {
			t.Error("the history has an end entry")
		}
	})
	if err := Run(ctx, options); !errors.Is(err, ErrInterrupted) {
		t.Errorf("error is %v", err)
	}
	if entries, _ := os.ReadDir(parent); len(entries) > 0 {
		t.Errorf("%v remains", entries)
	}
}

func TestChildDiesWhenItsParentIsKilled(t *testing.T) {
	parent := exec.Command(os.Args[0], roleParent)
	output, err := parent.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	isAlive := func() bool {
		status, err := os.ReadFile("/proc/" + strings.TrimSpace(line) + "/status")
		return err == nil && !strings.Contains(string(status), "State:\tZ")
	}
	wasAlive := isAlive()
	_ = parent.Process.Kill()
	_ = parent.Wait()
	if !wasAlive {
		t.Fatalf("child %q did not start", line)
	}
	for timeout := time.Now().Add(20 * time.Second); isAlive(); time.Sleep(pollInterval) {
		if time.Now().After(timeout) {
			t.Fatalf("child %q outlived its parent", line)
		}
	}
}

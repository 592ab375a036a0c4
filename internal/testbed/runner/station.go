package runner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	configName = "node.yaml"
	keyName    = "station.key"
	logName    = "node.log"
	dataName   = "data"
	scanName   = "data-scan"

	pollInterval = 50 * time.Millisecond
	// crashRestartDelay and maxCrashRestarts imitate a service manager.
	crashRestartDelay = time.Second
	maxCrashRestarts  = 3
	// maxLogTails keeps a failure of every station from flooding the output.
	maxLogTails  = 5
	logTailBytes = 8 << 10
)

// Station supervises one station's process. It is safe for concurrent use.
type Station struct {
	// Index is the position in World.Stations.
	Index      int
	Name       string
	APIAddress netip.AddrPort
	Client     *client.Client

	testbed    *Testbed
	outage     *outage
	faults     *faultSlot
	crashCount atomic.Int64
	watchers   sync.WaitGroup
	// isRelay is the role that the station stated when it was last found ready.
	isRelay atomic.Bool

	mutex sync.Mutex
	// process is the latest process, which may have exited, or nil.
	process *process
	// downCount and pauseCount are of the faults in force, which may overlap.
	downCount, pauseCount int
	isClosed              bool
}

func newStation(t *Testbed, index int, apiAddress netip.AddrPort) (*Station, error) {
	// The real disk stands for the default sync time.
	declared, slot := &t.config.World.Stations[index], &t.faults.slots[index]
	slot.addedSyncTime.Store(int64(declared.Link.SyncTime - scenario.DefaultSyncTime))
	slot.hasInstantSyncs.Store(slot.addedSyncTime.Load() <= 0 && !declared.IsWired() && !declared.IsCentre && isMemoryFileSystem(t.directory.path))
	apiClient, err := client.New(client.Config{Address: apiAddress.String(), Token: t.token})
	return &Station{
		Index: index, Name: declared.Name, APIAddress: apiAddress, Client: apiClient,
		testbed: t, outage: new(outage), faults: slot,
	}, err
}

func (s *Station) getPath(name string) string {
	return s.testbed.directory.join(stationsName, s.Name, name)
}

// GetConfigPath returns the station's configuration file.
func (s *Station) GetConfigPath() string { return s.getPath(configName) }

// writeFiles replaces the key and the configuration, which a power loss may have left empty.
func (s *Station) writeFiles() error {
	config := daemon.DefaultConfig()
	config.Station, config.KeyFile, config.DataDirectory = s.Name, keyName, dataName
	config.FleetFile, config.API.TokenFile = filepath.Join("..", "..", fleetFileName), filepath.Join("..", "..", tokenFileName)
	config.ListenAddress, config.API.ListenAddress = s.testbed.proxy.GetPrivateAddress(s.Index).String(), s.APIAddress.String()
	if world := s.testbed.config.World; world.Stations[s.Index].HasBackup() {
		config.BackupInterface, config.BackupListenAddress = "lo", s.testbed.proxy.GetPrivateAddress(world.GetLinkIndex(s.Index, fleet.Backup)).String()
	}
	if err := os.MkdirAll(s.getPath(""), 0o755); err != nil {
		return err
	}
	if err := os.Remove(s.getPath(keyName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(fleet.WritePrivateKey(s.getPath(keyName), s.testbed.config.World.Stations[s.Index].Key), config.WriteFile(s.GetConfigPath()))
}

func (s *Station) start() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.startLocked()
}

// startLocked starts a process, unless one runs or a fault keeps the station down.
func (s *Station) startLocked() error {
	if s.isClosed || s.downCount > 0 || s.isRunningLocked() {
		return nil
	}
	t := s.testbed
	arguments := slices.Concat(t.config.NodeCommand[1:], []string{s.GetConfigPath(), t.directory.join(faultTableName), strconv.Itoa(s.Index)})
	spawn := stationSpawner
	if declared := &t.config.World.Stations[s.Index]; declared.IsWired() && !declared.IsCentre {
		spawn = wiredRelaySpawner
	}
	started, err := spawn.startProcess(exec.Command(t.config.NodeCommand[0], arguments...), s.getPath(logName))
	if err != nil {
		return fmt.Errorf("station %s: %w", s.Name, err)
	}
	if s.process = started; s.pauseCount > 0 {
		started.sendSignal(syscall.SIGSTOP)
	}
	s.watchers.Go(func() { s.watchProcess(started) })
	return nil
}

// watchProcess reports and restarts a process that fails by itself. Status 0 follows a drain, which
// an operator may ask for unless a scenario is running.
func (s *Station) watchProcess(watched *process) {
	t := s.testbed
	<-watched.exited
	state := watched.command.ProcessState
	if watched.isExitExpected.Load() || state.Success() && (watched.isDraining.Load() || !t.hasScenario) {
		return
	}
	// A station may refuse to start on a full disk. A panic has status 2, and is never excused.
	isExcused := s.faults.diskFullCount.Load() > 0 && state.ExitCode() == 1
	if isExcused {
		t.logf("station %s exited on a full disk (%v)", s.Name, state)
	} else {
		s.crashCount.Add(1)
		message := fmt.Sprintf("!!! STATION %s EXITED UNEXPECTEDLY (%v); see %s", s.Name, state, s.getPath(logName))
		if t.crashCount.Add(1) <= maxLogTails {
			message += ", which ends:\n" + s.readLogTail()
		}
		t.logf("%s", message)
	}
	if onCrash := t.onCrash.Load(); onCrash != nil {
		(*onCrash)(s, isExcused)
	}
	if s.crashCount.Load() <= maxCrashRestarts {
		time.AfterFunc(crashRestartDelay, func() {
			if err := s.start(); err != nil {
				t.logf("!!! %v", err)
			}
		})
	}
}

func (s *Station) readLogTail() string {
	file, err := os.Open(s.getPath(logName))
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, min(info.Size(), logTailBytes))
	byteCount, _ := file.ReadAt(tail, info.Size()-int64(len(tail)))
	return string(tail[:byteCount])
}

func (s *Station) isRunningLocked() bool { return s.process != nil && !s.process.hasExited() }

// IsRunning reports whether the station has a process, which may be paused.
func (s *Station) IsRunning() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isRunningLocked()
}

// getProcess returns nil if the station has never started.
func (s *Station) getProcess() *process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.process
}

// Kill ends the process with SIGKILL, and keeps the station down until a matching Restart.
func (s *Station) Kill() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.downCount++
	if s.isRunningLocked() {
		s.process.kill()
	}
}

// Restart ends one Kill, and starts the station if no other keeps it down.
func (s *Station) Restart() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.downCount = max(s.downCount-1, 0)
	return s.startLocked()
}

// changePauseCount begins a pause with 1, and ends one with -1.
func (s *Station) changePauseCount(change int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pauseCount += change
	switch {
	case s.process == nil:
	case s.pauseCount > 0:
		s.process.sendSignal(syscall.SIGSTOP)
	default:
		s.process.sendSignal(syscall.SIGCONT)
	}
}

// canAnswer reports whether the station has a process that is not paused.
func (s *Station) canAnswer() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isRunningLocked() && s.pauseCount == 0
}

func (s *Station) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.Kill()
	s.watchers.Wait()
	s.Client.Close()
}

// WaitUntilServing returns once the API gives any answer.
func (s *Station) WaitUntilServing(ctx context.Context) error {
	return s.waitUntil(ctx, "serving its API", func(ctx context.Context) error {
		if err := s.Client.CheckReady(ctx); client.GetErrorCode(err) == "" {
			return err
		}
		return nil
	})
}

func (s *Station) checkReady(ctx context.Context) error {
	status, err := s.Client.GetStatus(ctx)
	switch {
	case err != nil:
		return err
	case !status.Ready:
		return errors.New(status.NotReadyReason)
	case status.Controllers == 0 && !s.IsCentre():
		return errors.New("no controller is connected")
	}
	s.isRelay.Store(status.Relay)
	return nil
}

// waitUntil repeats check until it succeeds, ctx ends or the process exits.
func (s *Station) waitUntil(ctx context.Context, state string, check func(context.Context) error) error {
	var lastErr error
	for s.IsRunning() {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !sleepFor(ctx, pollInterval) {
			return fmt.Errorf("station %s is not %s: %w", s.Name, state, lastErr)
		}
	}
	return fmt.Errorf("station %s exited before it was %s", s.Name, state)
}

package runner

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// nodeNiceness is added to the runner's own, so that on a saturated machine the proxy and the
// controllers, which all stations share, run before any one station. Tests clear it.
var nodeNiceness = 5

// process is one child process.
type process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped.
	exited chan struct{}
	// isExitExpected is set before the runner sends a signal that ends the process.
	isExitExpected atomic.Bool
	isDraining     atomic.Bool
	// takenCPUTime and takenRunQueueTime are the totals at the last takeSchedulerTimes.
	takenCPUTime, takenRunQueueTime time.Duration
}

// A spawner returns the channel of a few threads that never exit. The kernel sends the parent-death signal
// when the forking thread ends, and the Go runtime may end any other thread.
type spawner func() chan<- func()

var (
	stationSpawner spawner = sync.OnceValue(func() chan<- func() { return startSpawnThreads(min(runtime.NumCPU(), 4), nodeNiceness) })
	// A wired relay stands for a server with cores of its own, which hundreds of stations share.
	wiredRelaySpawner spawner = sync.OnceValue(func() chan<- func() { return startSpawnThreads(1, 0) })
)

func startSpawnThreads(threadCount, niceness int) chan<- func() {
	requests := make(chan func())
	for range threadCount {
		go func() {
			runtime.LockOSThread()
			// Linux keeps niceness and policy per thread, and a child inherits them. With SCHED_BATCH a station that wakes
			// preempts no other, whose work is short and whose caches are warm.
			if attributes, err := unix.SchedGetAttr(0, 0); err == nil && niceness > 0 {
				_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attributes.Nice + int32(niceness)}, 0)
			}
			for request := range requests {
				request()
			}
		}()
	}
	return requests
}

// startProcess starts command with its output appended to logPath. The kernel kills the process
// when the runner dies. Its own process group keeps the terminal's Ctrl-C from reaching it.
func (getRequests spawner) startProcess(command *exec.Cmd, logPath string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	getRequests() <- func() { started <- command.Start() }
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	p := &process{command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // ProcessState holds the exit status.
		close(p.exited)
	}()
	return p, nil
}

// sendSignal has no effect on a process that has exited.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// kill ends the process as a crash would, and waits until it is gone.
func (p *process) kill() {
	p.isExitExpected.Store(true)
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// waitUntilStopped returns once SIGSTOP has reached every thread, or the process has exited.
func (p *process) waitUntilStopped(ctx context.Context) {
	isActive := func(statusPath string) bool {
		status, err := os.ReadFile(statusPath)
		return err == nil && !bytes.Contains(status, []byte("State:\tT"))
	}
	for !p.hasExited() {
		statusPaths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.command.Process.Pid))
		if !slices.ContainsFunc(statusPaths, isActive) || !sleepFor(ctx, time.Millisecond) {
			return
		}
	}
}

// takeSchedulerTimes returns for how long the threads have run, and waited for a core, since the previous call.
// It is not safe for concurrent use.
func (p *process) takeSchedulerTimes() (cpuTime, runQueueTime time.Duration) {
	threads, err := procfs.AllThreads(p.command.Process.Pid)
	if err != nil || p.hasExited() {
		return 0, 0
	}
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			cpuTime, runQueueTime = cpuTime+time.Duration(stat.RunningNanoseconds), runQueueTime+time.Duration(stat.WaitingNanoseconds)
		}
	}
	cpuTime, p.takenCPUTime = cpuTime-p.takenCPUTime, cpuTime
	runQueueTime, p.takenRunQueueTime = runQueueTime-p.takenRunQueueTime, runQueueTime
	return max(cpuTime, 0), max(runQueueTime, 0)
}

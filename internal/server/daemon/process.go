package daemon

import (
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"
)

// NotifySignals returns the process's SIGHUP, SIGINT and SIGTERM, for Options.Signals. It also
// ignores SIGPIPE, with which Go would end the process once the reader of standard error has exited.
func NotifySignals() <-chan os.Signal {
	signal.Ignore(syscall.SIGPIPE)
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	return signals
}

// TuneRuntime sets up a process that runs one station, for few wakeups. The environment variable
// GOMAXPROCS overrides its single processor. See journal/decisions/daemon.md.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	// The runtime's monitor thread otherwise polls every 20 µs during a sync, and then hands the processor to another
	// thread. A slow sync now holds the engine up for about 2 ms.
	SetTimerSlack(timerResolution)
}

// useAllProcessors undoes the single processor of TuneRuntime.
func useAllProcessors() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
	}
}

// relayGCPercent trades memory for fewer collections. Each stops all cells twice, on a busy host for 10 ms or more.
const relayGCPercent = 400

// tuneRelayRuntime follows TuneRuntime at a wired relay. The environment variables GOMAXPROCS and GOGC override it.
func tuneRelayRuntime() {
	useAllProcessors()
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(relayGCPercent)
	}
}

// SetTimerSlack lets every sleep of the process, and so each Go timer and each round of the runtime's monitor thread, last
// longer by slack. The engine's timerfd has no slack. It waits for any thread that is stalled on a disk. A failure is ignored.
func SetTimerSlack(slack time.Duration) {
	nanoseconds := int(slack)
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(nanoseconds), 0); errno == 0 {
		return
	}
	// A build with cgo has only this way, which needs CAP_SYS_NICE.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile(filepath.Join("/proc", thread.Name(), "timerslack_ns"), []byte(strconv.Itoa(nanoseconds)), 0)
	}
}

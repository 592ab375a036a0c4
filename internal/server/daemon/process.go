package daemon

import (
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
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
	raiseTimerSlack()
}

// raiseTimerSlack slows the runtime's monitor thread, which otherwise polls every 20 µs during a
// sync and then hands the processor to another thread. A slow sync now holds the engine up for about
// 2 ms. The engine's timerfd has no slack. A failure only costs CPU time.
func raiseTimerSlack() {
	const nanoseconds = int(timerResolution)
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(nanoseconds), 0); errno == 0 {
		return
	}
	// A build with cgo has only this way, which needs CAP_SYS_NICE.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile(filepath.Join("/proc", thread.Name(), "timerslack_ns"), []byte(strconv.Itoa(nanoseconds)), 0)
	}
}

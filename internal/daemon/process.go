package daemon

import (
	"os"
	"os/signal"
	"runtime"
	"syscall"
)

// NotifySignals returns the process's SIGHUP, SIGINT and SIGTERM, for Options.Signals.
func NotifySignals() <-chan os.Signal {
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	return signals
}

// TuneRuntime sets the Go runtime up for a process that runs one station. The engine is
// single-threaded, so further processors only add wakeups. GOMAXPROCS overrides it.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
}

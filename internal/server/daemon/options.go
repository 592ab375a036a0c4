package daemon

import (
	"log/slog"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// Options are a station's environment. The zero value is the real clock and disk, with no signals.
type Options struct {
	// Clock defaults to ReadSystemClock. Its Mono must advance at the real rate. It is called
	// concurrently, and once for every wakeup.
	Clock func() clock.Now
	// FS defaults to vfs.Default. A wrapper must pass File.Fd through, by which the store detects a
	// restored copy. The hot path is File.WriteAt and File.SyncData on files from FS.OpenReadWrite.
	FS vfs.FS
	// Logger defaults to what Config.Log describes.
	Logger *slog.Logger
	// Signals usually comes from NotifySignals. SIGHUP reloads. Any other signal drains, and a
	// second one stops at once.
	Signals <-chan os.Signal
	// ReloadListener, if set, comes from ListenForReloads, and serves RequestReload.
	ReloadListener *net.UnixListener
	// OnListening, if set, is called once both sockets are served.
	OnListening func(udpAddress, apiAddress netip.AddrPort)
	// OnSync, if set, is given the time that each batch took to write and sync.
	OnSync func(time.Duration)
	// onDriverStarted, if set, precedes OnListening. It lets a test deliver an answer of the engine.
	onDriverStarted func(*driver)
}

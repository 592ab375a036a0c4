// Package daemon runs one station, wired relay or centre: it connects the engine to the sockets, the store and the HTTP API.
package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

const (
	// shutdownTimeout bounds the wait for slow clients, and then the wait for a stalled disk.
	shutdownTimeout    = 5 * time.Second
	storeRetryInterval = time.Second
)

// ErrInterrupted is the result of a second signal during a drain.
var ErrInterrupted = errors.New("stopped by a second signal before the drain completed")

// daemon is the life cycle of one station.
type daemon struct {
	config  Config
	options Options
	logger  *slog.Logger
	self    fleet.StationID
	driver  *driver
	server  *httpServer
	// history is nil at a station.
	history   *database.Database
	fleetCopy *fleetCopy
	// scada is nil without scada_file.
	scada *scadaServer
	// member is what the engine runs with.
	member  atomic.Pointer[membership]
	traffic trafficMeter
	// bootstrapBytes were sent and received before the engine started.
	bootstrapBytes uint64
	// isReloadDue means that SIGHUP arrived during the start, or that the start refused the fleet file, which a reload reports.
	isReloadDue bool
}

// Run serves until the station has drained or ctx is cancelled, which both return nil.
// Cancellation stops without a drain.
func Run(ctx context.Context, config Config, options Options) error {
	if err := config.validate(); err != nil {
		return err
	}
	logs := newLogQueue(os.Stderr)
	defer logs.close()
	if options.Logger == nil {
		options.Logger = newLogger(config.Log, logs)
	}
	if options.Clock == nil {
		options.Clock = ReadSystemClock
	}
	d := &daemon{config: config, options: options, logger: options.Logger.With("station", config.Station)}
	d.driver = &driver{
		readClock: options.Clock, hub: api.NewHub(d.readWallClock), metrics: newMetrics(), scans: semaphore.NewWeighted(maxScans), logger: d.logger,
		batches: make(chan *decision.Batch, 1), drained: make(chan struct{}),
		reads: make(chan *engine.Read, 1), calls: map[*engine.Call]chan struct{}{},
		certificate: &apiCertificate{config: &d.config, now: d.readWallClock, logger: d.logger},
	}
	d.driver.metrics.onSync = options.OnSync
	if err := d.openComponents(ctx, logs); err != nil {
		return errors.Join(err, d.closeSockets(), d.closeStore())
	}
	return d.serveUntilStopped(ctx)
}

func (d *daemon) readWallClock() time.Time { return d.options.Clock().Wall }

func (d *daemon) openComponents(ctx context.Context, logs *logQueue) error {
	d.fleetCopy = openFleetCopy(&d.config, d.logger)
	member, err := d.obtainMembership(ctx)
	if err != nil {
		return err
	}
	d.self = member.self.ID
	if d.member.Store(&member); member.snapshot != nil {
		d.driver.publisher = newPublisher(d)
	}
	d.driver.fleet.Store(member.fleet)
	recovered, err := d.openStore(ctx)
	if err != nil {
		return err
	}
	if err := d.removeRestoredToken(); err != nil {
		return err
	}
	recovered.HistoryGap = new(d.driver.store.GetRecoveredGap())
	d.driver.store.SetFleet(member.fleet)
	d.driver.store.SaveNames()
	_ = d.fleetCopy.save(d.member.Load) // It is retried.
	if member.self.IsCentre {
		if err := d.openCentre(ctx, &recovered); err != nil {
			return err
		}
	}
	if d.driver.socket, err = listenUDP(member.getUDPAddress(&d.config)); err != nil {
		return &fieldError{field: "listen_address", cause: err}
	}
	d.driver.socket.setSourceAddress(member.self.Address.Addr())
	if err := d.listenScada(); err != nil {
		return err
	}
	requestedBytes := socketBufferBytes
	if member.self.RelayOnly {
		if requestedBytes, err = relayBufferBytes, d.driver.socket.prepareForPolling(); err != nil {
			return err
		}
	}
	if d.driver.timer, err = newWakeTimer(); err != nil {
		return err
	}
	guard := access.NewGuard(d.logger)
	registerRefusalMetrics(d.driver.metrics.registry, guard)
	d.server, err = listenHTTP(&d.config, d.driver.certificate, api.Config{
		CheckHistory: d.driver.checkHistory, CheckHistoryGap: d.driver.checkHistoryGap,
		Guard: guard, GetStatus: d.driver.getNodeStatus, OnConflictingResult: d.driver.metrics.countConflictingResult,
		Backend: d.driver.getBackend(), Hub: d.driver.hub, Station: member.self.Name, Version: getVersion(),
		Metrics: d.driver.metrics.newHandler(d.driver, d.self, logs), NameHistory: d.getNameHistory(), GetDiskFault: d.driver.getDiskFault, Logger: d.logger,
	})
	if err != nil {
		return err
	}
	d.driver.unsavedAlarms = newUnsavedAlarmFile(&d.config, d.logger)
	d.driver.engine, err = engine.New(d.options.Clock(), engine.Config{
		Settings: d.config.getSettings(), Self: d.self, Key: member.key, Fleet: member.fleet, Snapshot: member.snapshot,
		Random: rand.Reader, ThresholdRandom: rand.Reader, Recovered: recovered, ClockID: readClockID(d.logger), Version: getVersion(),
		UnsavedAlarms: d.driver.unsavedAlarms.loadAlarms(), ConfirmController: d.driver.confirmController, HasCellWorkers: true,
	})
	if err != nil {
		return err
	}
	if member.self.IsCentre {
		d.driver.engine.SetActionHistory(d.driver.centre)
	}
	if host := d.driver.engine.GetCellHost(); host != nil {
		tuneRelayRuntime()
		d.driver.cells = newCellDriver(host, d.driver.socket, d.options.Clock, func() { _ = d.driver.callEngineAheadOfQueue(func(clock.Now) error { return nil }) })
	}

	d.logger.Info("started", "version", getVersion(), "udp_address", d.driver.socket.getLocalAddress(),
		"api_address", d.server.getLocalAddress(), "token_file", d.config.GetTokenFile(), "unfinished_decisions", len(recovered.Unfinished))
	if recovered.DiskLost && !member.self.IsCentre {
		d.logger.Warn("the data directory is new or a restored copy; earlier outcomes come from the other members")
	}
	if granted := d.driver.socket.receiveBufferBytes; granted < requestedBytes {
		d.logger.Warn("the kernel capped the UDP receive buffer; raise net.core.rmem_max", "granted_bytes", granted, "requested_bytes", requestedBytes)
	}
	return nil
}

// openStore waits for a full disk, since that fault clears without a restart.
func (d *daemon) openStore(ctx context.Context) (recovered decision.Recovered, err error) {
	for attempt := 0; ; attempt++ {
		d.driver.store, recovered, err = store.Open(store.Options{
			Directory: d.config.DataDirectory, Station: d.self, Retention: d.config.getSettings().Retention,
			FS: d.options.FS, Now: d.readWallClock, Logger: d.logger,
		})
		if errors.Is(err, store.ErrCorrupt) {
			return recovered, fmt.Errorf("%w; move the directory away and start again to recover from the other members", err)
		} else if !errors.Is(err, syscall.ENOSPC) {
			return recovered, err
		}
		if attempt == 0 {
			d.logger.Error("the disk is full; waiting for space", "error", err)
		}
		retry := make(chan struct{})
		time.AfterFunc(storeRetryInterval, func() { close(retry) })
		if !d.waitUnlessStopped(ctx, retry) {
			return recovered, err
		}
	}
}

// waitUnlessStopped waits for done during the start, and returns false if ctx or a signal ends the node first.
func (d *daemon) waitUnlessStopped(ctx context.Context, done <-chan struct{}) bool {
	for {
		select {
		case <-done:
			return true
		case <-ctx.Done():
			return false
		case received := <-d.options.Signals:
			if received != syscall.SIGHUP {
				return false
			}
			d.isReloadDue = true
		}
	}
}

func (d *daemon) serveUntilStopped(ctx context.Context) error {
	var workers sync.WaitGroup
	failures := make(chan error, 3)
	stopFaultCounters := d.startFaultCounters(&workers)
	stopTrafficMeter := d.startTrafficMeter(&workers)
	workers.Go(func() { failures <- fmt.Errorf("receive datagrams: %w", d.driver.runReceiver(d.driver.socket)) })
	workers.Go(func() { failures <- fmt.Errorf("wait for the timer: %w", d.driver.runTimer()) })
	workers.Go(func() { failures <- fmt.Errorf("serve the API: %w", d.server.Serve(d.server.listener)) })
	workers.Go(d.driver.runWriter)
	workers.Go(d.driver.runReader)
	backupContext, stopBackup := context.WithCancel(context.WithoutCancel(ctx))
	workers.Go(func() {
		d.driver.backup.maintainSocket(backupContext, backupSocketConfig{
			config: &d.config, primary: d.driver.socket, receive: d.driver.runReceiver, logger: d.logger,
			getSelf: func() *fleet.Station { return d.driver.GetFleet().FindByID(d.self) }, announceAddress: d.driver.announceBackupAddress,
		})
	})
	centreContext, stopCentre := context.WithCancel(ctx)
	if d.driver.centre != nil {
		workers.Go(func() { d.driver.centre.Run(centreContext) })
	}
	if d.scada != nil {
		workers.Go(func() { d.serveScada(centreContext, failures) })
	}
	if d.options.onDriverStarted != nil {
		d.options.onDriverStarted(d.driver)
	}
	if d.options.OnListening != nil {
		d.options.OnListening(d.driver.socket.getLocalAddress(), d.server.getLocalAddress())
	}

	reloadContext, stopReloader := context.WithCancel(ctx)
	err := d.superviseStation(ctx, d.startReloader(reloadContext, &workers), failures)
	stopReloader()
	timeout := shutdownTimeout
	if errors.Is(err, ErrInterrupted) {
		timeout = 0
	}
	// Event streams deliver what is pending while the engine can still confirm an execute.
	d.driver.hub.Close()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	if d.server.Shutdown(shutdownContext) != nil {
		_ = d.server.Close() // It can fail only on the listener, which Shutdown has closed.
	}
	stopCentre()
	stopTrafficMeter()
	d.driver.stop()
	stopFaultCounters()
	stopBackup()
	err = errors.Join(err, d.closeSockets())

	closed := make(chan error, 1)
	go func() {
		workers.Wait()
		closed <- d.closeStore()
	}()
	select {
	case closeErr := <-closed:
		err = errors.Join(err, closeErr)
	case <-time.After(timeout):
		d.logger.Warn("stopping without waiting for the disk")
	}
	d.logger.Info("stopped")
	return err
}

// closeSockets and closeStore skip what a failed start did not open.
func (d *daemon) closeSockets() (err error) {
	if d.server != nil {
		_ = d.server.listener.Close() // Server.Shutdown may have closed it.
	}
	if d.scada != nil {
		_ = d.scada.listener.Close() // Serve may have closed it.
	}
	if d.driver.socket != nil {
		err = d.driver.socket.close()
	}
	if d.driver.timer != nil {
		err = errors.Join(err, d.driver.timer.close())
	}
	return err
}

func (d *daemon) closeStore() error {
	if d.driver.store == nil {
		return nil
	}
	if d.history != nil {
		return errors.Join(d.history.Close(), d.driver.store.Close())
	}
	return d.driver.store.Close()
}

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "(unknown)"
}

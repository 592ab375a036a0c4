package daemon

import (
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

// maxUninterruptedCall is the longest call of the engine that the next queued request follows at once.
const maxUninterruptedCall = 100 * time.Microsecond

// driver feeds the engine and carries its output out. There is no engine goroutine: whichever
// goroutine has an input takes the mutex, calls the engine and sends the result, so a datagram
// causes no hand-off. Only syncs and reads run outside the mutex.
type driver struct {
	readClock   func() clock.Now
	store       *store.Store
	socket      *udpSocket
	backup      backupSocket
	timer       *wakeTimer
	hub         *api.Hub
	certificate *apiCertificate
	metrics     *metrics
	logger      *slog.Logger
	fleet       atomic.Pointer[fleet.Fleet]
	scans       *semaphore.Weighted

	planGate, listGate requestGate
	// queueMutex is where requests wait for mutex, in their order. Timers, datagrams and the disk's results do not queue.
	queueMutex sync.Mutex

	unsavedAlarms unsavedAlarmFile
	// centre is nil at a station.
	centre *centre.Centre
	// cells is nil unless the process has started as a wired relay.
	cells *cellDriver
	// publisher is nil without publishing.
	publisher *publisher
	// batches has room for the engine's one outstanding batch.
	batches chan *decision.Batch
	// reads has room for its one outstanding read.
	reads chan *engine.Read
	// drained closes once the process may exit.
	drained chan struct{}

	mutex       sync.Mutex
	engine      *engine.Engine
	controllers controllerCheck
	// refusedLevelCount is the part of the engine's count that metrics has.
	refusedLevelCount uint64
	// calls has, for each call in progress, the channel that closes at its end.
	calls                            map[*engine.Call]chan struct{}
	isDraining, isDrained, isStopped bool
}

// callEngine runs input and then advances the engine. It returns api.ErrStopping instead after stop.
func (d *driver) callEngine(input func(now clock.Now) error) error {
	d.queueMutex.Lock()
	defer d.queueMutex.Unlock()
	startedAt := time.Now()
	err := d.callEngineAheadOfQueue(input)
	if time.Since(startedAt) > maxUninterruptedCall {
		// A mutex passes the rest of the time slice to its next holder, so on one processor a queue of costly calls
		// would delay every goroutine that the network wakes by about 0.6 s.
		runtime.Gosched()
	}
	return err
}

// callEngineAheadOfQueue is callEngine, but waits for no queued request.
func (d *driver) callEngineAheadOfQueue(input func(now clock.Now) error) error {
	d.mutex.Lock()
	defer d.unlockOrCrash()
	if d.isStopped {
		return api.ErrStopping
	}
	now, startedAt := d.readClock(), time.Now()
	d.updateControllerState(now)
	err := input(now)

	output := d.engine.Advance(now)
	d.timer.setExpiry(now.Mono, output.WakeAt)
	if len(output.Datagrams) > 0 {
		d.socket.sendDatagrams(output.Datagrams)
		d.backup.sendDatagrams(output.Datagrams)
		d.engine.RecordSendDelay(time.Since(startedAt))
	}
	if output.UnsavedAlarms != nil {
		d.unsavedAlarms.storeAlarms(*output.UnsavedAlarms)
	}
	if count := d.engine.CountRefusedLevels(); count != d.refusedLevelCount {
		d.metrics.faults.addCounts(faultCounts{RefusedLevels: count - d.refusedLevelCount})
		d.refusedLevelCount = count
	}
	d.PublishEvents(output.Events)
	for _, event := range output.CentreEvents {
		d.centre.HandleEvent(event)
	}
	d.deliverCalls(output.Calls)
	if output.Batch != nil {
		d.batches <- output.Batch
	}
	if output.Read != nil {
		d.reads <- output.Read
	}
	if output.FleetUpdate != nil {
		d.publisher.queueUpdate(output.FleetUpdate)
	}
	if d.isDraining && !d.isDrained && d.engine.IsDrained() {
		d.isDrained = true
		close(d.drained)
	}
	return err
}

// PublishEvents streams, counts and logs events. It does not block.
func (d *driver) PublishEvents(events []decision.Event) {
	d.hub.Publish(events)
	for index := range events {
		d.metrics.countEvent(&events[index])
		logEvent(d.logger, d.fleet.Load(), &events[index])
	}
}

// unlockOrCrash ends the process after a panic in the engine. net/http would recover it and leave
// the engine running on broken state, whereas a crash is inside the split bound.
func (d *driver) unlockOrCrash() {
	if cause := recover(); cause != nil {
		message := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go func() { panic(message) }()
		select {}
	}
	d.mutex.Unlock()
}

func (d *driver) runReceiver(socket *udpSocket) error {
	if d.cells != nil {
		return d.cells.run()
	}
	return socket.receiveBatches(func(count int) bool {
		return nil == d.callEngineAheadOfQueue(func(now clock.Now) error {
			// The kernel's timestamps are on the system clock, which now may not follow. A step of it falsifies one batch.
			systemTime := time.Now()
			for index := range count {
				datagram := socket.getDatagram(index)
				d.engine.SetReceiveDelay(max(systemTime.Sub(datagram.QueuedAt), 0))
				d.engine.ReceiveOn(now, socket.uplink, datagram.Source, datagram.Payload)
			}
			return nil
		})
	})
}

func (d *driver) runTimer() error {
	return d.timer.waitForExpiries(func() (isDone bool) {
		_ = d.callEngineAheadOfQueue(func(clock.Now) error {
			d.timer.markExpired()
			return nil
		})
		return false
	})
}

// runWriter saves batches until stop.
func (d *driver) runWriter() {
	isFailing := false
	for batch := range d.batches {
		d.metrics.startSync()
		err := d.store.Write(batch)
		d.metrics.finishSync(err)
		switch {
		case err != nil && !isFailing:
			d.logger.Error("disk write failed; nothing is advertised or reported until it succeeds", "error", err)
		case err == nil && isFailing:
			d.logger.Info("disk writes succeed again")
		}
		isFailing = err != nil
		_ = d.callEngineAheadOfQueue(func(now clock.Now) error {
			d.engine.CompleteSync(now, err)
			return nil
		})
	}
}

// runReader reads the archive for the engine until stop.
func (d *driver) runReader() {
	for read := range d.reads {
		read.Run(d.store)
		_ = d.callEngineAheadOfQueue(func(now clock.Now) error {
			d.engine.CompleteRead(now)
			return nil
		})
	}
}

// stop ends all use of the engine, the socket and the timer.
func (d *driver) stop() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isStopped = true
	close(d.batches)
	close(d.reads)
	for _, done := range d.calls {
		close(done)
	}
}

package daemon

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/udpbatch"
	"github.com/pelham-grid/gonogo/internal/overlay/cellhost"
)

const (
	// cellTick is the period in which a wired relay reads its socket and runs its cells. A wake-up costs more than a datagram, and a
	// relay gets tens of them in a tick. The wait adds about a hundredth to the time of a level.
	cellTick = timerResolution
	// workerTimePerTick is the work in one tick for which one more worker is woken.
	workerTimePerTick = cellTick / 2
	// rootInterval is how soon the engine acts on the cells' clock samples and handshakes, and an idle poller on the engine's frames.
	rootInterval = 20 * time.Millisecond
	// maxDatagramsPerTick lets cells run during a flood of datagrams.
	maxDatagramsPerTick = 2048
	// relayBufferBytes holds about 0.3 s of the datagrams of 500 stations in a storm, at the kernel's accounting.
	relayBufferBytes = 4 << 20
)

// cellDriver runs the cells of a wired relay on all processors. One goroutine, the poller, wakes at each tick, empties the
// socket and runs cells. It wakes as many further workers as the last tick's work needed. The engine, which may wait
// for a request, runs on a goroutine of its own.
type cellDriver struct {
	host      *cellhost.Host
	socket    *udpSocket
	readClock func() clock.Now
	// advanceRoot runs the engine.
	advanceRoot func()

	// wakeups has an element for each worker that should look for ready cells.
	wakeups     chan struct{}
	rootWakeups chan struct{}
	rootDueAt   time.Duration
	// busyNanoseconds is the time that all workers have spent on cells. countedNanoseconds is that as of the last tick.
	busyNanoseconds    atomic.Int64
	countedNanoseconds int64
}

func newCellDriver(host *cellhost.Host, socket *udpSocket, readClock func() clock.Now, advanceRoot func()) *cellDriver {
	return &cellDriver{
		host: host, socket: socket, readClock: readClock, advanceRoot: advanceRoot,
		wakeups: make(chan struct{}, runtime.GOMAXPROCS(0)-1), rootWakeups: make(chan struct{}, 1),
	}
}

// prepareForPolling enlarges the buffers of an unused socket, and takes it out of the runtime's poller, which would
// wake a thread for each datagram. receiveBatches does not work afterwards.
func (s *udpSocket) prepareForPolling() error {
	err := errors.Join(s.connection.SetReadBuffer(relayBufferBytes), s.connection.SetWriteBuffer(relayBufferBytes))
	doubledBytes, bufferErr := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	// The runtime does not poll a blocking file, and every call on it has MSG_DONTWAIT.
	if err = errors.Join(err, bufferErr, unix.SetNonblock(s.descriptor, false)); err != nil {
		return fmt.Errorf("configure the socket for polling: %w", err)
	}
	descriptor, err := unix.FcntlInt(uintptr(s.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("duplicate the socket: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "udp")
	s.closer, s.descriptor, s.receiveBufferBytes = file, descriptor, doubledBytes/2
	s.raw, err = file.SyscallConn()
	return errors.Join(err, s.connection.Close())
}

// useDescriptor calls use with the socket's current descriptor, which stays open meanwhile. It fails once the socket is closed.
func (s *udpSocket) useDescriptor(use func(descriptor uintptr)) error {
	for {
		binding := s.getBinding()
		if err := binding.raw.Control(use); err == nil || binding == s.getBinding() {
			return err
		}
	}
}

// run polls until the socket closes.
func (d *cellDriver) run() error {
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(d.wakeups)
	defer close(d.rootWakeups)
	for range cap(d.wakeups) {
		workers.Go(func() {
			w := d.newWorker()
			for range d.wakeups {
				w.runCells(clock.Never)
			}
		})
	}
	workers.Go(func() {
		for range d.rootWakeups {
			d.advanceRoot()
		}
	})
	// The poller waits for a tick in the runtime's poller. A goroutine that only ever waits in system calls is preempted
	// every 10 ms, and with a thread of its own each preemption would wait for two threads to get a core.
	timer, err := newWakeTimer()
	if err != nil {
		return err
	}
	poller := d.newWorker()
	timerErr := timer.waitForExpiries(func() (isDone bool) {
		var now, tickAt time.Duration
		now, tickAt, err = d.runTicks(poller)
		timer.markExpired()
		timer.setExpiry(now, tickAt)
		return err != nil
	})
	return errors.Join(err, timerErr, timer.close())
}

// runTicks returns after the first tick that is followed by another at tickAt. Otherwise it waits for a datagram or a timer,
// which spares an idle relay the ticks.
func (d *cellDriver) runTicks(poller *cellWorker) (now, tickAt time.Duration, _ error) {
	for {
		startedAt := d.readClock().Mono
		receivedCount, err := d.receiveDatagrams()
		if err != nil {
			return 0, 0, err
		}
		d.wakeWorkers()
		now = poller.runCells(startedAt + cellTick)
		d.wakeRoot(now)
		wakeAt := min(d.host.GetWakeTime(), d.rootDueAt)
		if tickAt = startedAt.Truncate(cellTick) + cellTick; receivedCount > 0 || wakeAt <= max(tickAt, now) {
			return now, tickAt, nil
		}
		// An early return only costs a tick without work, and receiveDatagrams reports a closed socket.
		_ = d.socket.useDescriptor(func(descriptor uintptr) {
			_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, new(unix.NsecToTimespec(int64(wakeAt-now))), nil)
		})
	}
}

func (d *cellDriver) receiveDatagrams() (totalCount int, failure error) {
	err := d.socket.useDescriptor(func(descriptor uintptr) {
		for count := batchDatagrams; count == batchDatagrams && totalCount < maxDatagramsPerTick; totalCount += count {
			if count, failure = d.socket.incoming.ReceiveBatch(int(descriptor)); count == 0 {
				return
			}
			// The kernel's timestamps are on the system clock, which now may not follow. A step of it falsifies one batch.
			now, systemTime := d.readClock(), time.Now()
			for index := range count {
				datagram := d.socket.getDatagram(index)
				d.host.Receive(now, datagram.Source, datagram.Payload, max(systemTime.Sub(datagram.QueuedAt), 0))
			}
		}
	})
	return totalCount, errors.Join(failure, err)
}

func (d *cellDriver) wakeWorkers() {
	total := d.busyNanoseconds.Load()
	neededCount := int((total - d.countedNanoseconds) / int64(workerTimePerTick))
	if d.countedNanoseconds = total; neededCount == 0 {
		return
	}
	for range min(neededCount, d.host.CountReady(d.readClock())-1, cap(d.wakeups)) - len(d.wakeups) {
		d.wakeups <- struct{}{}
	}
}

func (d *cellDriver) wakeRoot(now time.Duration) {
	if len(d.rootWakeups) == 0 && (now >= d.rootDueAt || d.host.HasRootInput()) {
		d.rootDueAt = now + rootInterval
		d.rootWakeups <- struct{}{}
	}
}

// cellWorker is the state of one goroutine that runs cells.
type cellWorker struct {
	driver   *cellDriver
	worker   *cellhost.Worker
	outgoing udpbatch.Sender
}

func (d *cellDriver) newWorker() *cellWorker {
	return &cellWorker{driver: d, worker: d.host.NewWorker()}
}

// runCells returns once no cell is ready, or at the monotonic time until. The result is the time of its return.
func (w *cellWorker) runCells(until time.Duration) time.Duration {
	d := w.driver
	now := d.readClock()
	for hasRun := true; hasRun; {
		startedAt := now.Mono
		hasRun = w.worker.RunCell(now)
		now = d.readClock()
		if hasRun = hasRun && now.Mono < until; !hasRun || w.worker.CountDatagrams() >= batchDatagrams {
			if w.sendDatagrams(now.Mono) {
				now = d.readClock()
			}
		}
		d.busyNanoseconds.Add(int64(now.Mono - startedAt))
	}
	return now.Mono
}

func (w *cellWorker) sendDatagrams(now time.Duration) (hasSent bool) {
	datagrams, socket := w.worker.TakeDatagrams(now), w.driver.socket
	// It fails only on a closed socket, which also ends the poller.
	return len(datagrams) > 0 && nil == socket.useDescriptor(func(descriptor uintptr) {
		w.outgoing.IsIPv6 = socket.isIPv6()
		socket.sendThrough(&w.outgoing, int(descriptor), datagrams)
	})
}

func (s *udpSocket) isIPv6() bool {
	s.bindingMutex.Lock()
	defer s.bindingMutex.Unlock()
	return s.outgoing.IsIPv6
}

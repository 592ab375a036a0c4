package proxy

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/udpbatch"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
)

const (
	// maxQueuedPackets bounds a worker's queue and its inbox.
	maxQueuedPackets = 1 << 19
	// maxBatchesPerIteration keeps a flood of arrivals from starving deliveries, and the reverse.
	maxBatchesPerIteration = 32
	// maxSocketAge bounds the use of a receive timestamp, which a step of the wall clock falsifies.
	maxSocketAge = time.Second
)

// worker owns one socket and some of the model's shards. It polls on a timer and is never woken:
// a datagram has a link delay ahead of it, and a wakeup costs more than forwarding it.
type worker struct {
	proxy      *Proxy
	index      int
	descriptor int

	inboxMutex    sync.Mutex
	inbox         []*packet
	overflowCount atomic.Uint64

	// mutex guards the fields below and the worker's shards. Only readCounters contends for it.
	mutex      sync.Mutex
	queue      clock.Queue[*packet]
	incoming   *udpbatch.Receiver
	outgoing   udpbatch.Sender
	spareInbox []*packet
	// handoffs holds, by worker index, the packets for that worker's inbox.
	handoffs [maxWorkers][]*packet
	outbox   outbox
	counters Counters
}

func newWorker(p *Proxy, index, descriptor int) *worker {
	return &worker{proxy: p, index: index, descriptor: descriptor, incoming: udpbatch.NewReceiver(linkmodel.MaxPayloadBytes)}
}

// run keeps a thread and a Go processor to itself. After an ordinary sleep it would wait for a processor behind the
// controllers' goroutines, and the stations would take that lateness for a queue on their links.
func (w *worker) run() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	addProcessors(1)
	defer addProcessors(-1)
	for !w.proxy.isClosing.Load() {
		if interval := w.runIteration() - w.proxy.readClock(); interval > 0 {
			// The signal that preempts a goroutine also ends this call.
			timespec := unix.NsecToTimespec(interval.Nanoseconds())
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
		}
	}
}

// processorMutex serializes the changes of GOMAXPROCS by the proxies of one process.
var processorMutex sync.Mutex

// addProcessors adds count to GOMAXPROCS, so that the workers take no processor from the other goroutines.
func addProcessors(count int) {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
}

// runIteration returns when the next iteration is due.
func (w *worker) runIteration() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	p := w.proxy
	startedAt := p.readClock()
	isSocketEmpty := w.receiveDatagrams()
	w.drainInbox()
	isQueueCurrent := w.runDuePackets()
	for index, other := range p.workers {
		other.postPackets(w.handoffs[index])
		w.handoffs[index] = w.handoffs[index][:0]
	}
	if p.mesh != nil {
		p.mesh.flushDue(&w.outbox, &w.counters)
	}
	if !isSocketEmpty || !isQueueCurrent {
		return startedAt
	}
	return min(max(w.queue.GetNextTime(), startedAt+p.tickInterval), startedAt+p.sleepInterval)
}

func (w *worker) receiveDatagrams() (isSocketEmpty bool) {
	for range maxBatchesPerIteration {
		// After an error the datagrams stay in the socket, and an overflow counts as a kernel drop.
		count, _ := w.incoming.ReceiveBatch(w.descriptor)
		wallTime := time.Now()
		now := w.proxy.ToModelTime(wallTime)
		for index := range count {
			message := w.incoming.GetDatagram(index)
			sender, receiver, ok := w.proxy.findLinks(message.Source, message.Destination)
			if !ok || w.proxy.linkWorkers[sender] != w {
				w.counters.Foreign++
				continue
			}
			sentAt := now - min(max(wallTime.Sub(message.QueuedAt), 0), maxSocketAge)
			if message.ByteCount > len(message.Payload) {
				w.getShard(sender).Send(sentAt, linkmodel.Datagram{From: sender, To: receiver, PayloadBytes: message.ByteCount})
				continue
			}
			received := packet{stage: stageSend, time: sentAt, sender: sender, receiver: receiver, payload: message.Payload}
			w.routePacket(received.clone())
		}
		if count < udpbatch.Capacity {
			return true
		}
	}
	return false
}

// postPackets moves packets into the inbox. Any goroutine may call it.
func (w *worker) postPackets(packets []*packet) {
	if len(packets) == 0 {
		return
	}
	w.inboxMutex.Lock()
	defer w.inboxMutex.Unlock()
	if len(w.inbox)+len(packets) > maxQueuedPackets {
		w.overflowCount.Add(uint64(len(packets)))
		return
	}
	w.inbox = append(w.inbox, packets...)
}

func (w *worker) drainInbox() {
	w.inboxMutex.Lock()
	w.inbox, w.spareInbox = w.spareInbox[:0], w.inbox
	w.inboxMutex.Unlock()
	for _, pending := range w.spareInbox {
		w.routePacket(pending)
	}
}

// routePacket passes a packet to the host and the worker that run its next stage.
func (w *worker) routePacket(pending *packet) {
	p := w.proxy
	owner := p.linkWorkers[pending.getOwner()]
	switch host := p.getHost(pending); {
	case host != p.hostIndex:
		p.mesh.enqueue(&w.outbox, host, pending, &w.counters)
	case owner != w:
		w.handoffs[owner.index] = append(w.handoffs[owner.index], pending)
	case pending.stage == stageSend:
		w.runModelStage(pending)
	case w.queue.Len() >= maxQueuedPackets:
		w.counters.ProxyDrops++
	case pending.stage == stageCrossDown:
		w.queue.Push(pending.time+p.reorderDelay, pending)
	default:
		w.queue.Push(pending.time, pending)
	}
}

// getHost returns the host that runs the packet's next stage.
func (p *Proxy) getHost(pending *packet) int {
	if pending.stage == stageDeliver {
		return p.getStationHost(pending.receiver)
	}
	return p.placement.LinkHosts[pending.getOwner()]
}

func (w *worker) runDuePackets() (isQueueCurrent bool) {
	p := w.proxy
	for range maxBatchesPerIteration {
		now := p.readClock()
		for !w.outgoing.IsFull() && w.queue.GetNextTime() <= now {
			_, due := w.queue.Pop()
			if due.stage != stageDeliver {
				w.runModelStage(due)
				continue
			}
			w.outgoing.AddDatagram(p.GetPublicAddress(due.sender).Addr(), p.GetPrivateAddress(due.receiver), due.payload)
			w.counters.addLateness(now - due.time)
			due.release()
		}
		isQueueCurrent = !w.outgoing.IsFull()
		w.counters.ProxyDrops += uint64(w.outgoing.SendBatch(w.descriptor))
		if isQueueCurrent {
			break
		}
	}
	return isQueueCurrent
}

func (w *worker) runModelStage(current *packet) {
	shard := w.getShard(current.getOwner())
	datagram := linkmodel.Datagram{From: current.sender, To: current.receiver, PayloadBytes: len(current.payload)}
	var next linkmodel.Delivery
	var drop linkmodel.Drop
	switch current.stage {
	case stageSend:
		next.At, drop = shard.Send(current.time, datagram)
	case stageCrossUp:
		next.At, drop = shard.CrossUp(current.time, datagram)
	default:
		next, drop = shard.CrossDown(current.time, datagram)
	}
	if drop != linkmodel.NotDropped {
		current.release()
		return
	}
	current.stage, current.time = current.stage+1, next.At
	if next.DuplicateAt != 0 {
		duplicate := current.clone()
		duplicate.time = next.DuplicateAt
		w.routePacket(duplicate)
	}
	w.routePacket(current)
}

func (w *worker) getShard(link int) *linkmodel.Shard {
	return w.proxy.network.Shards()[w.proxy.network.GetShardIndex(link)]
}

func (w *worker) readCounters() Counters {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	shards := w.proxy.network.Shards()
	for index := w.index; index < len(shards); index += len(w.proxy.workers) {
		w.counters.Model.Add(shards[index].TakeCounters())
	}
	w.counters.ProxyDrops += w.overflowCount.Swap(0)
	counters := w.counters
	w.counters.MaxLateness = 0
	return counters
}

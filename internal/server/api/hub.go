package api

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// defaultRingSize covers about 100 s of a station's events in a storm.
	defaultRingSize = 1024
	// maxBurstSize bounds the ring while it holds a burst, such as the outcomes and executes of all live decisions.
	maxBurstSize = 1 << 16
	maxListeners = 64
)

// Hub passes the engine's events to listeners and waiting requests. It is safe for concurrent use.
type Hub struct {
	now func() time.Time
	// startedAt identifies the process to clients. A server can be replaced, as on a token reload.
	startedAt time.Time
	// uptimeOrigin is the same moment on the monotonic clock.
	uptimeOrigin time.Time
	// epoch distinguishes this process's cursors from those of earlier ones. It is never zero.
	epoch  uint64
	closed chan struct{}
	// approvalsVoidedAt is the uptime at the last change of approvalGeneration.
	approvalsVoidedAt atomic.Int64

	mutex sync.Mutex
	// approvalGeneration counts the times that a controller with rechecks has started to count as connected.
	approvalGeneration uint64
	// ring ends with the entry of lastSequence. It holds the last ringSize entries, and older ones until their retainedUntil.
	ring         []*entry
	ringSize     uint64
	lastSequence uint64
	// actionable holds each live decision's proposed or execute event, even after the ring drops it.
	// The engine's limit on live decisions bounds it.
	actionable map[decision.ID]*entry
	// listeners is in order of connection.
	listeners []*listener
	waiters   map[decision.ID][]chan struct{}
}

// entry is an immutable published event.
type entry struct {
	decision.Event
	sequence    uint64
	publishedAt time.Time
	// expiresAt is on the monotonic clock, and no earlier than the end of the execution window.
	expiresAt time.Time
	// retainedUntil is on the monotonic clock too. A listener that keeps up has read the entry by then.
	retainedUntil time.Time
}

func (e *entry) isActionable() bool {
	return e.Type == decision.EventProposed || e.Type == decision.EventExecute
}

type listener struct {
	id         string
	role       client.Role
	wake       chan struct{}
	disconnect func()
	// startedAt is the origin of the elapsed times, from which a client learns the age of an execute.
	startedAt time.Time
	// socket is nil if the connection has none.
	socket syscall.RawConn
	// hasInterlock means that the controller must approve every YES.
	hasInterlock atomic.Bool
	// hasRechecks means that it keeps approving a pending decision while that is safe.
	hasRechecks bool
	// lastAnswered is the elapsed time of the newest heartbeat that the controller has answered.
	lastAnswered atomic.Int64
}

// NewHub returns an empty hub. now is the station's wall clock, and must be safe for concurrent use.
func NewHub(now func() time.Time) *Hub {
	return &Hub{
		now: now, startedAt: now().UTC(), uptimeOrigin: time.Now(), epoch: rand.Uint64() | 1, closed: make(chan struct{}), ringSize: defaultRingSize,
		actionable: map[decision.ID]*entry{}, waiters: map[decision.ID][]chan struct{}{},
	}
}

// SetRingSize sets how many events a listener may lag behind for any time. Call it before any other method.
func (h *Hub) SetRingSize(eventCount uint64) { h.ringSize = eventCount }

// Publish copies events and wakes their readers. It never waits for I/O or for a reader, so the engine
// loop calls it directly.
func (h *Hub) Publish(events []decision.Event) {
	if len(events) == 0 {
		return
	}
	now, monotonicNow := h.now(), time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, event := range events {
		view := &event.View
		for _, stations := range []*[]fleet.StationID{&view.Spec.Members, &view.HeldUpBy, &view.MissedBy, &view.TimeUnverifiedBy, &view.MissingVotes, &view.Unreachable, &view.FailedBy, &view.Unreported} {
			*stations = slices.Clone(*stations)
		}
		h.lastSequence++
		h.addEntry(&entry{
			Event: event, sequence: h.lastSequence, publishedAt: now,
			expiresAt: monotonicNow.Add(view.Spec.Deadline + decision.ExecuteWindow), retainedUntil: monotonicNow.Add(streamWriteTimeout),
		})
		for _, waiter := range h.waiters[view.Spec.ID] {
			notify(waiter)
		}
	}
	for _, listener := range h.listeners {
		notify(listener.wake)
	}
}

// Close ends event streams, after their pending events, and waits.
func (h *Hub) Close() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isClosed() {
		close(h.closed)
	}
}

func (h *Hub) countSubscriptionsLocked(role client.Role) int {
	count := 0
	for _, listener := range h.listeners {
		if listener.role == role {
			count++
		}
	}
	return count
}

func (h *Hub) isClosed() bool {
	select {
	case <-h.closed:
		return true
	default:
		return false
	}
}

func (h *Hub) addEntry(added *entry) {
	h.ring = append(h.ring, added)
	for uint64(len(h.ring)) > h.ringSize && (len(h.listeners) == 0 || len(h.ring) > maxBurstSize || h.ring[0].retainedUntil.Before(time.Now())) {
		h.ring[0], h.ring = nil, h.ring[1:]
	}
	id := added.View.Spec.ID
	if added.isActionable() {
		h.actionable[id] = added
	} else if previous := h.actionable[id]; previous != nil && previous.Type == decision.EventProposed {
		delete(h.actionable, id)
	}
	if added.sequence%128 == 0 {
		now := time.Now()
		maps.DeleteFunc(h.actionable, func(_ decision.ID, e *entry) bool { return e.expiresAt.Before(now) })
	}
}

// subscription is the starting point of one event stream.
type subscription struct {
	*listener
	// position is the cursor after which the ring is read.
	position cursor
	// resumed means that the ring holds everything after the requested cursor.
	resumed bool
	// backlog is set unless resumed: the actionable events, then those other events since the requested
	// cursor that the ring still holds.
	backlog []*entry
}

// subscribe registers a listener. Each role has its own limit, so observers cannot lock a controller out.
// Nor can abandoned controller streams: at the limit, the oldest one is disconnected.
func (h *Hub) subscribe(added *listener, from cursor) (subscription, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed() {
		return subscription{}, ErrStopping
	}
	if role := added.role; h.countSubscriptionsLocked(role) == maxListeners {
		if role != client.RoleController {
			return subscription{}, decision.NewRetryError(decision.CodeBusy, "the limit of %d event listeners with role %s is reached", maxListeners, role)
		}
		oldest := slices.IndexFunc(h.listeners, func(l *listener) bool { return l.role == role })
		h.listeners[oldest].disconnect()
		h.listeners = slices.Delete(h.listeners, oldest, oldest+1)
	}
	result := subscription{listener: added, position: from}
	if added.hasRechecks {
		h.voidApprovals()
	}
	h.listeners = append(h.listeners, added)
	if result.resumed = from.epoch == h.epoch && h.holdsSuccessorsLocked(from.sequence); !result.resumed {
		result.position = cursor{epoch: h.epoch, sequence: h.lastSequence, time: h.now()}
		result.backlog = h.collectBacklogLocked(from.time)
	}
	return result, nil
}

func (h *Hub) collectBacklogLocked(since time.Time) []*entry {
	backlog := slices.SortedFunc(maps.Values(h.actionable), func(a, b *entry) int { return cmp.Compare(a.sequence, b.sequence) })
	if since.IsZero() {
		return backlog
	}
	for _, e := range h.ring {
		if !e.isActionable() && !e.publishedAt.Before(since.Add(-clockMargin)) {
			backlog = append(backlog, e)
		}
	}
	return backlog
}

func (h *Hub) unsubscribe(removed *listener) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.listeners = slices.DeleteFunc(h.listeners, func(l *listener) bool { return l == removed })
}

// appendEntries appends the entries after sequence. ok is false if the ring has overwritten any of them.
func (h *Hub) appendEntries(entries []*entry, sequence uint64) (_ []*entry, ok bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.holdsSuccessorsLocked(sequence) {
		return entries, false
	}
	return append(entries, h.ring[len(h.ring)-int(h.lastSequence-sequence):]...), true
}

func (h *Hub) holdsSuccessorsLocked(sequence uint64) bool {
	return sequence <= h.lastSequence && h.lastSequence-sequence <= uint64(len(h.ring))
}

// watchDecision returns a channel that is signalled by each event of the decision.
func (h *Hub) watchDecision(id decision.ID) (changed <-chan struct{}, stop func()) {
	waiter := make(chan struct{}, 1)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.waiters[id] = append(h.waiters[id], waiter)
	return waiter, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.waiters[id] = slices.DeleteFunc(h.waiters[id], func(other chan struct{}) bool { return other == waiter })
		if len(h.waiters[id]) == 0 {
			delete(h.waiters, id)
		}
	}
}

func notify(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

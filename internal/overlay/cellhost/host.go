// Package cellhost runs the cell nodes of a wired relay. Each is a network.Network with its own links, scheduler, ledger
// and link state. They share only the process's sessions and its clock estimator.
//
// A Host does no I/O and starts no goroutine. Datagrams go into the inboxes of their nodes, and a Worker runs one node at a
// time until none is ready. One Worker gives a deterministic result, as the simulator needs, and the daemon has one for each core.
// The station itself, the root node, is the engine's: the Host only holds its inbox and routes its output.
package cellhost

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/dissemination"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// Config is everything that a Host starts from. Self must be in Fleet.
type Config struct {
	Self          *fleet.Station
	Fleet         *fleet.Fleet
	Sessions      *mux.Mux
	Clocks        *clockoffset.Estimator
	Seed          uint64
	MaxClockError time.Duration
	// ToMono is that of network.Config, and must be safe for concurrent use.
	ToMono func(now clock.Now, wall time.Time) time.Duration
}

// cell is one cell node.
type cell struct {
	id       fleet.StationID
	endpoint *mux.Endpoint
	// network is nil until the first run. It belongs to the Worker that runs the cell, or to the holder of Host.exclusion.
	network *network.Network

	// Host.mutex guards the fields below.
	inbox inbox
	timer clock.Timer
	// next is the following cell in Host.ready.
	next *cell
	// isScheduled means that the cell is in Host.ready, or running. needsRun means that it has had input since its run began.
	isScheduled, needsRun bool
	// sendDelay is how long after the start of its last run the cell's datagrams were sent.
	sendDelay time.Duration
	// neededUntil is clock.Never while the fleet file assigns the cell, and otherwise idleCellLifetime after its last input.
	neededUntil time.Duration
}

// Host is the cell nodes of one process. It is safe for concurrent use, except where a method says otherwise.
type Host struct {
	sessions *mux.Mux

	// exclusion is held for reading while a cell runs, and for writing while the engine uses a cell or changes the fields below.
	exclusion  sync.RWMutex
	config     Config
	drainStage dissemination.DrainStage

	mutex sync.Mutex
	// now is the latest time of any call, so that no node sees time go back, or gets a datagram before its arrival.
	now clock.Now
	// cells is in order of creation, and is replaced on a removal.
	cells []*cell
	byID  map[fleet.StationID]*cell
	// endpoints has those of removed cells too, since their peers' links outlive them.
	endpoints map[fleet.StationID]*mux.Endpoint
	// startedBy counts the cells that each node's frames have started since the last fleet change.
	startedBy map[fleet.StationID]int
	ready     readyQueue
	timers    clock.Timers
	// stalls counts the seconds by which the timers have been late.
	stalls    clock.Rate
	rootInbox inbox
	// bundles has one element for each other wired relay that has been sent to.
	bundles      map[fleet.StationID]*bundle
	bundleTimers clock.Timers
	dueBundles   []*bundle
	counters     Counters

	// These belong to the engine.
	spareRootInbox inbox
	rootOutput     output
}

// New creates the cell nodes that the fleet assigns to the process. No Endpoint of config.Sessions may be in use.
func New(now clock.Now, config Config) *Host {
	config.Sessions.EnableCells()
	config.Clocks.CountByDomain(config.Fleet)
	h := &Host{
		sessions: config.Sessions, config: config, now: now, stalls: clock.Rate{Window: stallWindow},
		byID: map[fleet.StationID]*cell{}, endpoints: map[fleet.StationID]*mux.Endpoint{}, bundles: map[fleet.StationID]*bundle{},
	}
	h.assignCells(listAssignedCells(config.Self, config.Fleet))
	return h
}

func listAssignedCells(self *fleet.Station, f *fleet.Fleet) []*fleet.Station {
	return placement.Get(f).ListCellRelays(self.ID)
}

// assignCells starts nodes, and lets every other cell end once it is idle.
func (h *Host) assignCells(nodes []*fleet.Station) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.startedBy = map[fleet.StationID]int{}
	for _, c := range h.cells {
		c.neededUntil = min(c.neededUntil, h.now.Mono+idleCellLifetime)
	}
	for _, node := range nodes {
		h.ensureCell(node.ID).neededUntil = clock.Never
	}
}

// admitCell reports whether a frame of sender may start a cell, and counts it. A peer with another fleet file addresses cells that
// the own file does not assign, and a cell node does so on behalf of all its members.
func (h *Host) admitCell(sender fleet.StationID) bool {
	if len(h.endpoints) >= maxCellCount || !sender.IsCell() && h.startedBy[sender] >= maxCellsPerStation {
		return false
	}
	h.startedBy[sender]++
	return true
}

func (h *Host) ensureCell(id fleet.StationID) *cell {
	c := h.byID[id]
	if c == nil {
		if h.endpoints[id] == nil {
			h.endpoints[id] = h.sessions.NewEndpoint(id)
		}
		c = &cell{id: id, endpoint: h.endpoints[id]}
		c.endpoint.Reopen()
		c.timer.Fire = func(clock.Now) { h.schedule(c) }
		h.byID[id], h.cells = c, append(h.cells, c)
		h.schedule(c)
	}
	return c
}

func (h *Host) removeCell(c *cell) {
	h.cells = slices.DeleteFunc(slices.Clone(h.cells), func(other *cell) bool { return other == c })
	h.timers.Set(&c.timer, clock.Never)
	delete(h.byID, c.id)
}

func (h *Host) schedule(c *cell) {
	if c.needsRun = true; !c.isScheduled {
		c.isScheduled = true
		h.ready.push(c)
	}
}

// startCell requires h.exclusion.
func (h *Host) startCell(now clock.Now, c *cell) {
	config := &h.config
	c.network = network.New(now, network.Config{
		Self: config.Fleet.FindByID(c.id), Fleet: config.Fleet, Sessions: c.endpoint, Clocks: config.Clocks,
		Random: rand.New(rand.NewPCG(config.Seed, uint64(c.id))), RPCRandom: rand.New(rand.NewPCG(^config.Seed, uint64(c.id))),
		MaxClockError: config.MaxClockError, ToMono: config.ToMono, MayLackOpenDecisions: func() bool { return false },
		GetStalledShare: h.getStalledShare,
	})
	c.network.AdvanceDrain(now, h.drainStage)
}

// advanceTime requires h.mutex, and returns the later of now and the time of every earlier call.
func (h *Host) advanceTime(now clock.Now) clock.Now {
	if now.Mono >= h.now.Mono {
		h.now = now
	}
	return h.now
}

// Receive puts a datagram's deliveries into the inboxes of their nodes. hostDelay is how long it has waited in this host. It does
// not retain payload. Calls must not overlap.
func (h *Host) Receive(now clock.Now, from netip.AddrPort, payload []byte, hostDelay time.Duration) {
	deliveries := h.sessions.Receive(now.Mono, from, payload)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.advanceTime(now)
	h.counters.DatagramsReceived++
	h.counters.BytesReceived += uint64(len(payload) + transport.HeaderBytes)
	for index := range deliveries {
		h.post(&deliveries[index], hostDelay)
	}
}

// post requires h.mutex.
func (h *Host) post(d *mux.Delivery, hostDelay time.Duration) {
	target := &h.rootInbox
	if d.Node.IsCell() {
		c := h.byID[d.Node]
		switch {
		case c != nil:
		case d.IsRestart():
			return
		case h.endpoints[d.Node] == nil && !h.admitCell(d.Peer):
			h.counters.FramesDropped++
			return
		default:
			c = h.ensureCell(d.Node)
		}
		h.schedule(c)
		target, c.neededUntil = &c.inbox, max(c.neededUntil, h.now.Mono+idleCellLifetime)
	}
	if !target.add(d, h.now.Mono, hostDelay) {
		h.counters.FramesDropped++
	}
}

// fireTimers requires h.mutex. A process that is merely busy makes its cells wait in h.ready, which is no stall.
func (h *Host) fireTimers(now clock.Now) {
	if stall := now.Mono - h.timers.GetNext(); stall > minStall {
		h.stalls.Add(now.Mono, min(stall, maxStall).Seconds())
	}
	h.timers.FireDue(now)
}

func (h *Host) getStalledShare(now time.Duration) float64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.stalls.Get(max(now, h.now.Mono))
}

// GetWakeTime returns the monotonic time by which a Worker must run, which is zero if a cell is ready.
func (h *Host) GetWakeTime() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.ready.count() > 0 {
		return 0
	}
	return min(h.timers.GetNext(), h.bundleTimers.GetNext())
}

// CountReady returns the number of cells that wait for a Worker at now.
func (h *Host) CountReady(now clock.Now) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.fireTimers(h.advanceTime(now))
	return h.ready.count()
}

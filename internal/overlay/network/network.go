// Package network is one station's layers below the protocol, wired together: transport, scheduler,
// dissemination, admission and planning. Datagrams, claims and time go in; datagrams and notices come
// out. It never calls back into the engine.
package network

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/overlay/dissemination"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
	"github.com/pelham-grid/gonogo/internal/planning/linkstate"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/planning/planner"
)

// Config is everything that a Network starts from. Self must be in Fleet.
type Config struct {
	Self          *fleet.Station
	Fleet         *fleet.Fleet
	Sessions      *mux.Endpoint
	Clocks        *clockoffset.Estimator
	Random        *rand.Rand
	MaxClockError time.Duration
	// RPCRandom is separate from Random, so that control messages change no other random draw.
	RPCRandom *rand.Rand
	// ToMono converts a time of a spec to the monotonic clock. It must change nothing.
	ToMono func(now clock.Now, wall time.Time) time.Duration
	// MayLackOpenDecisions is that of the reconciler.
	MayLackOpenDecisions func() bool
	// GetStalledShare is that of linkstate.Config.
	GetStalledShare func(now time.Duration) float64
}

// layers is what a Network shares with its controlRouter.
type layers struct {
	config    Config
	placement *placement.Placement
	// home is the node's cell, and cell is the same if the node serves it. Either may be nil.
	home, cell *placement.Cell
	scheduler  *scheduler.Scheduler
	transport  *transport.Transport
	node       *dissemination.Node
	linkState  *linkstate.Monitor
	rpc        *rpc.Endpoint
}

// Network is the lower layers of one station. It is not safe for concurrent use.
type Network struct {
	layers
	timers    clock.Timers
	planner   *planner.Planner
	voteTimes planner.VoteTimes
	gate      *admission.Gate
	// dispatchTimer fires when the next decision in the gate's queue may invite its members.
	dispatchTimer clock.Timer
	control       controlRouter
	predictions   predictionCache
	liveness      livenessReporter
	startedAt     time.Duration
	// hasReplacedKey has the stations whose key a fleet has replaced since the start.
	hasReplacedKey map[fleet.StationID]bool

	// now is the time of the current call, for the transport's questions.
	now          clock.Now
	notices      []dissemination.Notice
	invalidCount uint64
}

// New starts to contact the station's relays.
func New(now clock.Now, config Config) *Network {
	n := &Network{layers: layers{config: config, scheduler: scheduler.New(scheduler.Capacity{Link: config.Self.Link.Rate})}, now: now, startedAt: now.Mono}
	n.control, n.rpc = controlRouter{layers: &n.layers, paths: map[fleet.StationID]*controlPath{}}, rpc.New(config.Self.ID, config.RPCRandom)
	n.transport = transport.New(transport.Config{
		Self: config.Self, Fleet: config.Fleet, Sessions: config.Sessions, Scheduler: n.scheduler,
		Clocks: config.Clocks, Random: config.Random, Host: (*host)(n),
	})
	n.node = dissemination.NewNode(config.Self.ID, n.transport, &n.timers, (*host)(n))
	n.planner = planner.New(config.Self, config.Fleet, config.MaxClockError)
	n.linkState = linkstate.New(now, linkstate.Config{
		Transport: n.transport, Scheduler: n.scheduler, Timers: &n.timers, Random: config.Random,
		AddLoad: n.addLoad, GetStalledShare: config.GetStalledShare,
	})
	n.gate, n.dispatchTimer.Fire = admission.NewGate(n.linkState.GetConditions(), n.scheduler, config.Random.Float64()), n.dispatchInvitations
	n.liveness.timer.Fire, n.liveness.acceptedUntil = n.reportLiveness, map[fleet.StationID]time.Duration{}
	n.hasReplacedKey = map[fleet.StationID]bool{}
	n.applyPlacement(now, placement.Get(config.Fleet))
	return n
}

// SetFleet replaces the fleet. Measurements and reservations stay. rekeyed lists the peers whose
// sessions were dropped.
func (n *Network) SetFleet(now clock.Now, self *fleet.Station, f *fleet.Fleet, rekeyed []fleet.StationID) {
	n.recordReplacedKeys(f)
	n.now, n.config.Self, n.config.Fleet = now, self, f
	n.transport.SetFleet(self, f, rekeyed)
	n.planner.SetFleet(self, f)
	// A wired relay that the fleet gains may not run yet, so it counts as lost until it serves.
	lost := slices.DeleteFunc(slices.Clone(placement.Get(f).ListWiredRelays()), func(relay fleet.StationID) bool {
		return relay == self.ID.GetProcess() || slices.Contains(n.placement.ListWiredRelays(), relay) && !n.placement.IsLost(relay)
	})
	if n.home == nil {
		lost = nil // Nothing would tell the node of its return.
	}
	n.applyPlacement(now, placement.Get(f).WithLostRelays(lost))
	n.node.RefreshLinks(now)
}

func (n *Network) addLoad(now time.Duration, advert *wire.Advert) {
	n.gate.AddLoad(now, advert)
	advert.IsDroppingControl, advert.ReportsLiveness = now < n.control.budgets.droppingUntil, n.isLivenessAccepted(now)
	if now < n.control.budgets.saturatedUntil {
		advert.SaturatedRelays = []fleet.StationID{n.config.Self.ID}
	}
}

// followLostRelays takes over the placement that the loss or the return of a wired relay has caused, if any.
func (n *Network) followLostRelays(now clock.Now) {
	next := n.linkState.TakePlacement()
	if next == nil {
		return
	}
	n.applyPlacement(now, next)
	n.node.ReviewLostRelays(now)
}

func (n *Network) applyPlacement(now clock.Now, p *placement.Placement) {
	self := n.config.Self
	n.placement, n.home, n.cell = p, p.FindAreaCell(self.ID), p.FindServedCell(self.ID)
	n.scheduler.SetCapacity(p.GetCapacity(self))
	n.gate.SetFleet(now.Mono, self, n.config.Fleet, p.GetCapacity(self))
	n.linkState.SetFleet(now, self, p)
	n.node.SetResigned(now, p.IsLost(self.ID))
	if n.cell != nil && n.cell.IsWired() {
		n.timers.Expedite(&n.liveness.timer, now.Mono+clock.Scale(livenessRetryInterval, n.config.RPCRandom.Float64()))
	}
}

// IsMeasured reports whether plans can rest on measurements, or waiting for them has timed out.
func (n *Network) IsMeasured(now time.Duration) bool { return n.linkState.IsMeasured(now) }

// SetDiskFault takes in whether the station's disk is stalled or failing.
func (n *Network) SetDiskFault(isFaulty bool) { n.linkState.SetDiskFault(isFaulty) }

// RecordSync takes in how long a sync of the station's disk took.
func (n *Network) RecordSync(elapsed time.Duration) { n.linkState.RecordSync(elapsed) }

// GetSyncProbeDelay returns how long after a sync plans need the time of another, if they do.
func (n *Network) GetSyncProbeDelay() (delay time.Duration, isNeeded bool) {
	return n.linkState.GetSyncProbeDelay()
}

// ReceiveOn takes one datagram that has arrived on a local link. Call Poll until it is empty before the next.
func (n *Network) ReceiveOn(now clock.Now, uplink fleet.UplinkID, from netip.AddrPort, payload []byte) {
	n.now = now
	n.transport.ReceiveOn(now, uplink, from, payload)
}

// Accept is Receive for a node of a wired relay, whose process has authenticated the datagram.
func (n *Network) Accept(now clock.Now, delivery *mux.Delivery) {
	n.now = now
	n.transport.Accept(now, delivery)
}

// RunTimers fires the timers that are due.
func (n *Network) RunTimers(now clock.Now) {
	n.now = now
	n.timers.FireDue(now)
	n.followLostRelays(now)
	n.rpc.Advance(now)
}

// Poll handles what has arrived, and returns the notices for the engine, which are valid until the next call. Call it until
// it returns false, and then take the events of RPC.
func (n *Network) Poll(now clock.Now) (notices []dissemination.Notice, found bool) {
	if !n.transport.HasEvent() && !n.node.HasNotice() {
		return nil, false
	}
	n.now = now
	for event, found := n.transport.TakeEvent(); found; event, found = n.transport.TakeEvent() {
		isValid := true
		switch event.Kind {
		case transport.EventMessage:
			isValid = n.control.receiveEnvelope(now, event.Link, event.Message)
		case transport.EventAdvert:
			isValid = n.linkState.ReceiveAdvert(now, event.Link, event.Message)
			n.followLostRelays(now)
		case transport.EventConnected:
			n.linkState.MeasureLink(now, event.Link)
		case transport.EventUplinks:
			n.linkState.HandleUplinks(now, event.Link)
		case transport.EventReachability:
			n.linkState.HandleReachability(now, event.Link)
			if event.Link.GetRole().Keepalive == 0 {
				n.control.requestContact(now, event.Link)
			}
			isValid = n.node.HandleEvent(now, event)
		default:
			isValid = n.node.HandleEvent(now, event)
		}
		if !isValid {
			n.invalidCount++
		}
		if event.Kind == transport.EventConnected || event.Kind == transport.EventReachability && event.Link.IsReachable() {
			n.rpc.ResetBackoff(now, event.Link.Peer().ID)
		}
	}
	n.notices = n.node.TakeNotices(n.notices[:0])
	for index := range n.notices {
		if notice := &n.notices[index]; notice.Kind == dissemination.NoticeAnswer {
			n.gate.Settle(now.Mono, notice.Offer, notice.Value.Kind == wire.KindRefused)
		}
	}
	return n.notices, true
}

// Transmit returns the datagrams that are due, valid until the next call of Receive or Transmit, and
// the time at which to run the timers and call it again.
func (n *Network) Transmit(now clock.Now) (datagrams []transport.Datagram, wakeAt time.Duration) {
	n.now = now
	budgetAt := n.control.sendPackets(now)
	datagrams, wakeAt = n.transport.Transmit(now)
	if n.transport.HasEvent() || n.rpc.HasEvent() {
		return datagrams, now.Mono
	}
	return datagrams, min(wakeAt, budgetAt, n.timers.GetNext(), n.rpc.GetWakeTime())
}

// AddMember takes part in a decision; see dissemination.Node.AddMember.
func (n *Network) AddMember(now clock.Now, spec *decision.Spec, createdAt time.Duration, owner any) *dissemination.Member {
	return n.node.AddMember(now, spec, createdAt, owner)
}

// AdvanceDrain hands relaying over; see dissemination.Node.AdvanceDrain.
func (n *Network) AdvanceDrain(now clock.Now, stage dissemination.DrainStage) (isNeeded bool) {
	if n.now = now; stage != dissemination.NotDraining {
		n.linkState.Drain(now)
	}
	return n.node.AdvanceDrain(now, stage)
}

// ListNeighbors returns up to count other members that are likely to share decisions with this station.
func (n *Network) ListNeighbors(count int) []fleet.StationID {
	return n.placement.ListNeighbors(n.config.Self, count)
}

// ProbeNeighbors asks count neighbours for their clocks.
func (n *Network) ProbeNeighbors(now clock.Now, count int) {
	for _, neighbor := range n.ListNeighbors(count) {
		n.transport.EnsureLink(neighbor).Measure(now, clockProbeCount)
	}
}

// Status is a snapshot for operators.
type Status struct {
	IsRelay bool
	// BusyShare is the share of new decisions that the station refuses as busy.
	BusyShare        float64
	RelayedDecisions int
	Counters         transport.Counters
	Peers            []transport.PeerStatus
}

// GetStatus returns a snapshot.
func (n *Network) GetStatus(now clock.Now) Status {
	status := Status{
		IsRelay: n.cell != nil, BusyShare: n.getBusyShare(now.Mono), RelayedDecisions: n.node.CountActive(),
		Counters: n.transport.GetCounters(), Peers: n.transport.ListPeers(now),
	}
	status.Counters.DatagramsInvalid += n.invalidCount
	return status
}

// host is the Network as transport.Host and dissemination.Host, which keeps their methods out of its API.
type host Network

func (h *host) ToMono(now clock.Now, wall time.Time) time.Duration { return h.config.ToMono(now, wall) }

func (h *host) SharesTime(now clock.Now, peer fleet.StationID) bool {
	_, distance := h.config.Clocks.GetDistances(now, peer)
	return distance <= 2*h.config.MaxClockError
}

func (h *host) IsClockSkewed(now clock.Now, peer fleet.StationID) bool {
	distance, _ := h.config.Clocks.GetDistances(now, peer)
	return distance > 2*h.config.MaxClockError
}

func (h *host) CheckCreationTime(now clock.Now, peer fleet.StationID, spec *decision.Spec) (isMisdated, isKnown bool) {
	station := h.config.Fleet.FindByID(peer)
	if now.Mono > h.startedAt+spec.Deadline || station == nil || station.Tower == h.config.Self.Tower || !h.config.MayLackOpenDecisions() {
		return false, true
	}
	createdAt := h.ToMono(now, spec.ID.CreatedAt())
	byPeer := now.ToMono(spec.ID.CreatedAt()) + h.config.Clocks.GetPeerOffset(now, peer)
	return byPeer < createdAt-2*h.config.MaxClockError && byPeer <= h.startedAt && createdAt > h.startedAt, h.config.Clocks.HasSampleOf(peer)
}

func (h *host) GetAdvert(l *transport.Link) (advert []byte, version uint32) {
	return h.linkState.GetAdvert(l)
}

func (h *host) RecordRoundTrip(now clock.Now, l *transport.Link, sample transport.RoundTrip) (hasQueued bool) {
	return h.linkState.RecordRoundTrip(now, l, sample)
}

func (h *host) GetBusyShare() float64 { return h.gate.GetBusyShare(h.now.Mono) }

// Package network is one station's layers below the protocol, wired together: transport, scheduler,
// dissemination, admission and planning. Datagrams, claims and time go in; datagrams and notices come
// out. It never calls back into the engine.
package network

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/pelham-grid/gonogo/internal/admission"
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/clockoffset"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/dissemination"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/placement"
	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/session"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// Config is everything that a Network starts from. Self must be in Fleet.
type Config struct {
	Self          *fleet.Station
	Fleet         *fleet.Fleet
	Sessions      *session.Manager
	Clocks        *clockoffset.Estimator
	Random        *rand.Rand
	MaxClockError time.Duration
	// ToMono converts a time of a spec to the monotonic clock. It must change nothing.
	ToMono func(now clock.Now, wall time.Time) time.Duration
}

// Control is a message for the engine's other roles, or with no Message the news that Source is heard again.
type Control struct {
	Source  fleet.StationID
	Message []byte
}

// Inbox is what has arrived for the engine.
type Inbox struct {
	Notices  []dissemination.Notice
	Controls []Control
}

// Network is the lower layers of one station. It is not safe for concurrent use.
type Network struct {
	config    Config
	placement *placement.Placement
	// home is the station's area cell, and cell the one that it serves. Either may be nil.
	home, cell *placement.Cell
	timers     clock.Timers

	scheduler                                  *scheduler.Scheduler
	transport                                  *transport.Transport
	node                                       *dissemination.Node
	planner                                    *planner.Planner
	ledger                                     *admission.Ledger
	lease                                      admission.Lease
	survey                                     survey
	load                                       load
	ownControl, forwardedControl, spareControl ControlBudget

	// now is the time of the current call, for the transport's questions.
	now          clock.Now
	inbox        Inbox
	invalidCount uint64
}

// New starts to contact the station's relays.
func New(now clock.Now, config Config) *Network {
	n := &Network{config: config, now: now, scheduler: scheduler.New(scheduler.Capacity{Link: config.Self.Link.Rate})}
	n.transport = transport.New(transport.Config{
		Self: config.Self, Fleet: config.Fleet, Sessions: config.Sessions, Scheduler: n.scheduler,
		Clocks: config.Clocks, Random: config.Random, Host: (*host)(n),
	})
	n.node = dissemination.NewNode(config.Self.ID, n.transport, &n.timers, (*host)(n))
	n.planner = planner.New(config.Self, config.Fleet, config.MaxClockError)
	n.ledger = admission.NewLedger(admission.Capacity{})
	n.load.turnTimer.Fire = n.runTurns
	n.lease.SetCredit(config.Random.Float64())
	n.startSurvey(now)
	n.applyPlacement(now)
	return n
}

// SetFleet replaces the fleet. Measurements and reservations stay. rekeyed lists the peers whose
// sessions were dropped.
func (n *Network) SetFleet(now clock.Now, self *fleet.Station, f *fleet.Fleet, rekeyed []fleet.StationID) {
	n.now, n.config.Self, n.config.Fleet = now, self, f
	n.transport.SetFleet(self, f, rekeyed)
	n.planner.SetFleet(self, f)
	n.applyPlacement(now)
}

// Receive takes one datagram. Call Poll until it is empty before the next.
func (n *Network) Receive(now clock.Now, from netip.AddrPort, payload []byte) {
	n.now = now
	n.transport.Receive(now, from, payload)
}

// RunTimers fires the timers that are due.
func (n *Network) RunTimers(now clock.Now) {
	n.now = now
	n.timers.FireDue(now)
}

// Poll returns what has arrived, which is valid until the next call, or nil.
func (n *Network) Poll(now clock.Now) *Inbox {
	if !n.transport.HasEvent() && !n.node.HasNotice() {
		return nil
	}
	n.now, n.inbox.Controls = now, n.inbox.Controls[:0]
	for event, found := n.transport.TakeEvent(); found; event, found = n.transport.TakeEvent() {
		isValid := true
		switch event.Kind {
		case transport.EventMessage:
			isValid = n.receiveEnvelope(now, event.Link, event.Message)
		case transport.EventAdvert:
			isValid = n.receiveAdvert(now, event.Link, event.Message)
		case transport.EventConnected:
			n.measureLink(now, event.Link)
		default:
			isValid = n.node.HandleEvent(now, event)
		}
		if !isValid {
			n.invalidCount++
		}
		if event.Kind == transport.EventConnected || event.Kind == transport.EventReachability && event.Link.IsReachable() {
			n.inbox.Controls = append(n.inbox.Controls, Control{Source: event.Link.Peer().ID})
		}
	}
	n.inbox.Notices = n.node.TakeNotices(n.inbox.Notices[:0])
	for index := range n.inbox.Notices {
		if notice := &n.inbox.Notices[index]; notice.Kind == dissemination.NoticeAnswer {
			n.settleLease(now, notice)
		}
	}
	return &n.inbox
}

// Transmit returns the datagrams that are due, valid until the next call of Receive or Transmit, and
// the time at which to run the timers and call it again.
func (n *Network) Transmit(now clock.Now) (datagrams []transport.Datagram, wakeAt time.Duration) {
	n.now = now
	datagrams, wakeAt = n.transport.Transmit(now)
	if n.transport.HasEvent() {
		return datagrams, now.Mono
	}
	return datagrams, min(wakeAt, n.timers.GetNext())
}

// AddMember takes part in a decision; see dissemination.Node.AddMember.
func (n *Network) AddMember(now clock.Now, spec *decision.Spec, createdAt time.Duration, owner any) *dissemination.Member {
	return n.node.AddMember(now, spec, createdAt, owner)
}

// Drain hands relaying over, and reports whether any decision depends on this station as a relay.
func (n *Network) Drain(now clock.Now) (isRelaying bool) {
	n.node.Drain(now)
	return n.node.CountActive() > 0
}

// ListNeighbors returns up to count other members that are likely to share decisions with this station.
func (n *Network) ListNeighbors(count int) []fleet.StationID {
	return n.placement.ListNeighbors(n.config.Self, count)
}

// ProbeNeighbors asks count neighbours for their clocks.
func (n *Network) ProbeNeighbors(now clock.Now, count int) {
	for _, neighbor := range n.ListNeighbors(count) {
		n.transport.EnsureLink(neighbor).Measure(now, peerProbeCount)
	}
}

// Status is a snapshot for operators.
type Status struct {
	IsRelay bool
	// Pressure is the share of new decisions that the station refuses as busy.
	Pressure         float64
	RelayedDecisions int
	Counters         transport.Counters
	Peers            []transport.PeerStatus
}

// GetStatus returns a snapshot.
func (n *Network) GetStatus(now clock.Now) Status {
	status := Status{
		IsRelay: n.cell != nil, Pressure: n.getPressure(now.Mono), RelayedDecisions: n.node.CountActive(),
		Counters: n.transport.GetCounters(), Peers: n.transport.ListPeers(now),
	}
	status.Counters.DatagramsInvalid += n.invalidCount
	return status
}

// host is the Network as transport.Host and dissemination.Host, which keeps their methods out of its API.
type host Network

func (h *host) ToMono(now clock.Now, wall time.Time) time.Duration { return h.config.ToMono(now, wall) }

func (h *host) SharesTime(now clock.Now, peer fleet.StationID) bool {
	return h.config.Clocks.GetReferenceDistance(now, peer) <= 2*h.config.MaxClockError
}

func (h *host) GetAdvert(l *transport.Link) (advert []byte, version uint32) {
	if l.GetRole().IsInCell {
		return h.survey.forMembers, h.survey.version
	}
	return h.survey.forPeers, h.survey.version
}

func (h *host) GetLoad(l *transport.Link) wire.Load {
	n := (*Network)(h)
	load := wire.Load{Stretch: n.scheduler.GetStretch()}
	if n.isAreaRelay() {
		n.refreshPressure(n.now.Mono)
		if load.Pressure = n.load.ownPressure; l.GetRole().IsInCell {
			load.Pressure = n.load.areaPressure
		}
	}
	return load
}

func (n *Network) isAreaRelay() bool { return n.cell != nil && n.cell == n.home }

// Package relay merges the levels of the decisions that are routed through a station.
//
// A wire.Route assigns each member to a relay. A relay collects its members' saved levels, tells the
// route's other relays when all of them have the current one, and creates the next level once it has
// heard that of every member. Flooding, a star and area relays differ only in the route. A relay
// keeps nothing on disk and cannot read a threshold.
package relay

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// maxDecisions bounds memory. Admission refuses far below it; beyond it offers are ignored, and
	// the route's other relays take over.
	maxDecisions = 1 << 16
	// placeholderLifetime is how long streams wait for the offer of their decision. If the offer
	// comes later, a repeated offer makes the sender open its stream again.
	placeholderLifetime = 20 * time.Second
)

// Host is the station that a Relay runs on.
type Host interface {
	// ToMono converts a time of a spec, so that a relay with a wrong clock still settles on time.
	ToMono(now clock.Now, wall time.Time) time.Duration
	// NoteOffer reports a new decision of the given age, in which the relay serves memberCount members.
	NoteOffer(now clock.Now, offer *wire.Offer, memberCount int, age time.Duration)
	// NoteLevelTime reports how long a level took.
	NoteLevelTime(spec *decision.Spec, elapsed time.Duration)
}

// Relay is the relay role of one station.
type Relay struct {
	self      fleet.StationID
	transport *link.Transport
	timers    *clock.Timers
	host      Host
	decisions map[decision.ID]*relayed
	// activeCount counts the decisions that have an offer and no group result.
	activeCount int
}

// New returns a relay with no decisions.
func New(self fleet.StationID, transport *link.Transport, timers *clock.Timers, host Host) *Relay {
	return &Relay{
		self: self, transport: transport, timers: timers, host: host,
		decisions: make(map[decision.ID]*relayed),
	}
}

// Originate starts to distribute a decision that this station opened. The initiator hands the offer
// to its own relay, and serves members itself only if that relay fails.
func (r *Relay) Originate(now clock.Now, offer *wire.Offer) {
	if d := r.getDecision(now, offer.Spec.ID); d != nil {
		d.start(now, offer, r.self)
	}
}

// Bind accepts a stream from a member or from another relay.
func (r *Relay) Bind(now clock.Now, inbound link.Inbound, binding wire.Binding) link.Sink {
	sender := inbound.Link.Peer().ID
	if binding.Direction == wire.MemberToRelay {
		if d := r.decisions[binding.ID]; d != nil && d.offer != nil {
			return d.bindMember(inbound)
		}
		return nil
	}
	d := r.getDecision(now, binding.ID)
	if d == nil {
		return nil
	}
	isRepeatedOffer := d.offer != nil && binding.Offer != nil
	if d.offer == nil && binding.Offer != nil && !d.start(now, binding.Offer, sender) {
		return nil
	}
	return d.bindPeer(now, inbound, isRepeatedOffer)
}

func (r *Relay) getDecision(now clock.Now, id decision.ID) *relayed {
	d := r.decisions[id]
	if d == nil && len(r.decisions) < maxDecisions {
		d = &relayed{relay: r, id: id, endAt: now.Mono + placeholderLifetime}
		d.timer.Fire = d.runTimer
		r.timers.Set(&d.timer, d.endAt)
		r.decisions[id] = d
	}
	return d
}

// CountActive returns the number of decisions whose levels the station is moving.
func (r *Relay) CountActive() int { return r.activeCount }

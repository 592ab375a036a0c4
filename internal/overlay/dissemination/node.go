// Package dissemination decides who tells whom what, for each decision: routes, merging and failover.
//
// A wire.Route assigns each member to a relay. A relay collects its members' saved levels, tells the
// route's other relays when all of them have the current one, and creates the next level once it has
// heard that of every member. Votes and results travel the same way. A relay keeps nothing on disk and
// cannot read a threshold.
//
// Transport events and timers go in; values on channels and notices come out. The package knows
// nothing of bytes or sockets.
package dissemination

import (
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
)

// Host is the station that a Node runs on. Its methods must not call the Node.
type Host interface {
	// ToMono converts a time of a spec, so that a station with a wrong clock still keeps the group's time.
	ToMono(now clock.Now, wall time.Time) time.Duration
	// SharesTime is false if peer's area provably keeps another time than this one.
	SharesTime(now clock.Now, peer fleet.StationID) bool
	// IsClockSkewed reports whether peer's own clock provably differs from this area's time.
	IsClockSkewed(now clock.Now, peer fleet.StationID) bool
	// CheckCreationTime reports whether the station may have lost the decision with its disk, and only peer's clock
	// dates it before that. isKnown is false while that takes a sample of peer's clock.
	CheckCreationTime(now clock.Now, peer fleet.StationID, spec *decision.Spec) (isMisdated, isKnown bool)
	// Reserve debits the relay's part of an offer. With isForced it must accept. If the reservation is
	// waiting, a call of StartInvitations follows.
	Reserve(now clock.Now, offer *wire.Offer, relayIndex int, isForced bool) admission.Grant
	// RecordRefusal takes in that the relay with relayIndex in the route has refused an offer of this one.
	RecordRefusal(now clock.Now, offer *wire.Offer, relayIndex int)
	// GetSyncTime returns how long the peer of a link, which may be nil, usually needs to save a level.
	GetSyncTime(l *transport.Link) time.Duration
	// RecordLevelTime takes the time of a level that waited for no period, and the mean of the last such levels. With
	// isCatchingUp the level had shorter intervals.
	RecordLevelTime(now clock.Now, offer *wire.Offer, last, mean time.Duration, isCatchingUp bool)
	// RecordVoteTime takes the time from this member's invitation to the last vote of its group.
	RecordVoteTime(now clock.Now, voteTime time.Duration)
	// IsQueueing reports whether invitations wait for dispatch at this relay or at one that it hears.
	IsQueueing() bool
	// ListHelpers returns the stations that are likely to take this member of spec over from its relay, in order.
	ListHelpers(spec *decision.Spec) []fleet.StationID
	// FindSecondaryRelay returns the cell node that replaces the cell node relay, or zero.
	FindSecondaryRelay(relay fleet.StationID) fleet.StationID
	// ListCellNodes returns the primary and the secondary cell node that the current fleet file gives the tower of member.
	ListCellNodes(member fleet.StationID) []fleet.StationID
	// ListFieldRelays returns the other stations that would serve member without the wired relays of its tower, in order.
	ListFieldRelays(member fleet.StationID) []fleet.StationID
	// ComputeKeyDigest returns the digest of the public keys that this station's fleet has for members.
	ComputeKeyDigest(members []fleet.StationID) wire.KeyDigest
	// HasWiredTower reports whether this is a field station whose tower has a wired relay, lost or not.
	HasWiredTower() bool
	// IsLost reports whether the wired relay of a cell node has been replaced.
	IsLost(relay fleet.StationID) bool
	// Relax multiplies the frame intervals of a reservation by factor.
	Relax(reservation *admission.Reservation, factor float64)
	Release(offer *wire.Offer, reservation *admission.Reservation)
}

// NoticeKind is the type of a Notice.
type NoticeKind uint8

// Notice kinds.
const (
	// NoticeInvited offers this station a decision. To take part, call AddMember.
	NoticeInvited NoticeKind = iota
	// NoticeValue is what a relay knows of Member's decision.
	NoticeValue
	// NoticeAnswer is the route's answer to Originate: a Value of wire.KindAccepted or wire.KindRefused.
	NoticeAnswer
)

// Notice is something for the station's engine.
type Notice struct {
	Kind   NoticeKind
	Member *Member
	Value  wire.Value
	// Invitation is set for NoticeInvited, and Offer for NoticeAnswer.
	Invitation *wire.Invitation
	Offer      *wire.Offer
	// IsIsolated, in a NoticeAnswer, means that the station has lately heard no other, so it can reach no member.
	IsIsolated bool
	// MayBeMisdated means that Host.CheckCreationTime did not clear Invitation by its relay's clock.
	MayBeMisdated bool
}

// Node is one station's part in all decisions: as a member, a relay and an initiator.
type Node struct {
	self      fleet.StationID
	transport *transport.Transport
	timers    *clock.Timers
	host      Host

	members map[decision.ID]*Member
	relays  map[decision.ID]*relay
	// endpoints holds what must react when a link's peer is lost or returns, in order of creation.
	endpoints   map[*transport.Link][]*transport.Channel
	activeCount int
	// guaranteedCount is the number of members whose plan is guaranteed.
	guaranteedCount int
	drainStage      DrainStage
	// drainKnownAt is when the members of a cell node have learned of its drain.
	drainKnownAt time.Duration
	hasResigned  bool
	isolation    isolation
	notices      []Notice
}

// endpoint is the owner of a channel.
type endpoint interface {
	receiveValue(now clock.Now, c *transport.Channel)
	// handleReset takes in that c is closed, because the peer has lost its state.
	handleReset(now clock.Now, c *transport.Channel)
	handleReachability(now clock.Now)
}

// NewNode returns a node with no decisions.
func NewNode(self fleet.StationID, t *transport.Transport, timers *clock.Timers, host Host) *Node {
	return &Node{
		self: self, transport: t, timers: timers, host: host, endpoints: map[*transport.Link][]*transport.Channel{},
		members: map[decision.ID]*Member{}, relays: map[decision.ID]*relay{},
	}
}

// TakeNotices returns the notices so far, appended to out.
func (n *Node) TakeNotices(out []Notice) []Notice {
	out = append(out, n.notices...)
	clear(n.notices)
	n.notices = n.notices[:0]
	return out
}

// HasNotice reports whether TakeNotices would add any.
func (n *Node) HasNotice() bool { return len(n.notices) > 0 }

// HandleEvent takes an event of a channel, or a change of reachability. It reports whether the
// event's message was valid.
func (n *Node) HandleEvent(now clock.Now, event transport.Event) (isValid bool) {
	c := event.Channel
	// A cell node shares no link with its peers' tower.
	if event.Link.Peer().ID != n.self && !n.self.IsCell() {
		n.isolation.observe(now, event, n.transport.ListLinks())
	}
	switch event.Kind {
	case transport.EventOpened:
		opening, err := wire.DecodeOpening(event.Message)
		if err != nil || !c.IsOpen() || !n.acceptChannel(now, c, &opening) {
			c.Close()
		}
		return err == nil || errors.Is(err, wire.ErrUnknownRole)
	case transport.EventValue:
		if owner, ok := c.Owner.(endpoint); ok && c.IsOpen() {
			owner.receiveValue(now, c)
		}
	case transport.EventReset:
		if owner, ok := c.Owner.(endpoint); ok {
			owner.handleReset(now, c)
		}
		// A reset closes every channel of the link, which may have left the fleet.
		if channels := n.endpoints[event.Link]; len(channels) > 0 && !channels[len(channels)-1].IsOpen() && !slices.ContainsFunc(channels, (*transport.Channel).IsOpen) {
			delete(n.endpoints, event.Link)
		}
	case transport.EventReachability:
		// Owners may open channels on this link, which changes the list.
		for _, c := range slices.Clone(n.endpoints[event.Link]) {
			if owner, ok := c.Owner.(endpoint); ok && c.IsOpen() {
				owner.handleReachability(now)
			}
		}
	}
	return true
}

// watchChannel gives c to owner, and tells owner of changes in the reachability of c's link.
func (n *Node) watchChannel(c *transport.Channel, owner endpoint) *transport.Channel {
	if c == nil {
		return nil
	}
	c.Owner = owner
	channels := n.endpoints[c.Link()]
	if len(channels) == cap(channels) {
		// Closed channels go when the list would grow, which takes amortized constant time.
		channels = slices.DeleteFunc(channels, func(c *transport.Channel) bool { return !c.IsOpen() })
		channels = slices.Grow(channels, len(channels))
	}
	n.endpoints[c.Link()] = append(channels, c)
	return c
}

func (n *Node) acceptChannel(now clock.Now, c *transport.Channel, opening *wire.Opening) (isAccepted bool) {
	if opening.Role == wire.RoleRelay {
		m := n.ensureMember(now, opening.ID)
		return m != nil && m.attach(now, c, opening)
	}
	r := n.ensureRelay(now, opening.ID)
	if opening.Role == wire.RoleInitiator {
		return r != nil && r.acceptInitiator(now, c, opening)
	}
	return r != nil && r.acceptPeer(now, c, opening)
}

// CountActive returns the number of decisions that the station relays and that have not ended.
func (n *Node) CountActive() int { return n.activeCount }

// HasGuaranteedMember reports whether the station is a member of a live decision with a guaranteed plan.
func (n *Node) HasGuaranteedMember() bool { return n.guaranteedCount > 0 }

// finishChannel lets c, which may be nil, deliver its value until expiresAt. To a lost peer it sends
// nothing more, since the values of all ended decisions would crowd out the live ones on its return.
func finishChannel(c *transport.Channel, expiresAt time.Duration) {
	if c.IsOpen() && !c.Link().IsReachable() {
		c.Close()
	}
	c.Finish(expiresAt)
}

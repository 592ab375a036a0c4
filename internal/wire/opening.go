package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// Seal is the threshold, encrypted by the initiator for one member.
type Seal = [8]byte

// Offer is a decision as a relay needs it.
type Offer struct {
	Spec  decision.Spec
	Pace  Pace
	Route Route
	// Hubs is the route of the levels, unless the topology is TopologyArea.
	Hubs Route
	// Seals is indexed like the members, and is valid for those in Sealed.
	Seals  []Seal
	Sealed protocol.MemberSet
}

// Invitation is a decision as a member needs it.
type Invitation struct {
	Pace Pace
	// Slack is added to the member's frame interval, since it is faster than the slowest member.
	Slack time.Duration
	// Hub is the hub of a star.
	Hub fleet.StationID
	// Spec is nil, and Seal unset, if the member is expected to know the decision.
	Spec *decision.Spec
	Seal Seal
}

// Role says what the opener of a channel is to its receiver.
type Role uint8

// Roles.
const (
	// RoleRelay is a relay of the receiving member.
	RoleRelay Role = iota
	// RolePeer is another relay of the route.
	RolePeer
	// RoleInitiator hands its offer to the relay that distributes it.
	RoleInitiator
)

// Coverage is what a relay declares to another when it opens their channel.
type Coverage struct {
	// The opener's values speak for Served, which it reaches itself, and Forwarded, which it hears of
	// from third relays. It asks the receiver for news of Requested.
	Served, Forwarded, Requested protocol.MemberSet
}

// Opening is the message that ties a channel to one decision.
type Opening struct {
	Role Role
	// IsDirect means that the channel belongs to Offer.Hubs and not to Offer.Route.
	IsDirect bool
	// IsConfirmed means that the opening call has succeeded, so the receiver must not refuse the offer.
	IsConfirmed bool
	ID          decision.ID
	// Invitation is set for RoleRelay.
	Invitation Invitation
	// Offer is nil if the receiving relay is expected to know the decision. Only the seals in its
	// Sealed set are sent.
	Offer *Offer
	// Coverage is nil if the sending relay serves exactly its assigned members.
	Coverage *Coverage
}

const (
	openingDirect = 1 << (iota + 2)
	openingSpec
	openingCoverage
	openingConfirmed
	openingLimit
)

var errInvalidOpening = errors.New("opening has an invalid role, seal set or length")

// Encode returns the message.
func (o *Opening) Encode() []byte {
	spec := o.Invitation.Spec
	if o.Offer != nil {
		spec = &o.Offer.Spec
	}
	header := byte(o.Role) | byte(packFlags(o.IsDirect, spec != nil, o.Coverage != nil, o.IsConfirmed))<<2
	out := append(append(make([]byte, 0, 128), header), o.ID[:]...)
	if spec != nil {
		out = spec.AppendBody(out)
	}
	if c := o.Coverage; c != nil {
		for _, set := range [...]protocol.MemberSet{c.Served, c.Forwarded, c.Requested} {
			out = binary.AppendUvarint(out, uint64(set))
		}
	}
	switch {
	case o.Role == RoleRelay:
		return o.Invitation.appendTo(out)
	case o.Offer != nil:
		return o.Offer.appendTo(out)
	default:
		return out
	}
}

// DecodeOpening reads and validates a message. The result does not alias it.
func DecodeOpening(message []byte) (Opening, error) {
	reader := codec.NewReader(message)
	header := reader.ReadUvarint(openingLimit - 1)
	o := Opening{Role: Role(header & 3), IsDirect: header&openingDirect != 0, IsConfirmed: header&openingConfirmed != 0}
	o.ID = decision.ID(reader.ReadFixed(len(o.ID)))
	var spec *decision.Spec
	if header&openingSpec != 0 {
		spec = new(decision.ReadSpec(&reader, o.ID))
	}
	if header&openingCoverage != 0 {
		readSet := func() protocol.MemberSet { return protocol.MemberSet(reader.ReadUvarint(math.MaxUint64)) }
		o.Coverage = &Coverage{Served: readSet(), Forwarded: readSet(), Requested: readSet()}
	}
	switch {
	case o.Role == RoleRelay:
		o.Invitation = readInvitation(&reader, spec)
	case spec != nil:
		o.Offer = readOffer(&reader, spec)
	}
	if reader.Len() != 0 || o.Role > RoleInitiator || o.Role == RoleInitiator && (spec == nil || o.IsDirect) ||
		o.IsDirect && o.Offer != nil && o.Offer.Hubs == nil {
		reader.Fail(errInvalidOpening)
	}
	return o, reader.Err()
}

func (i *Invitation) appendTo(out []byte) []byte {
	out = append(i.Pace.appendTo(out, false), compressDuration(i.Slack))
	if i.Pace.Topology == TopologyStar {
		out = binary.AppendUvarint(out, uint64(i.Hub))
	}
	if i.Spec != nil {
		out = append(out, i.Seal[:]...)
	}
	return out
}

func readInvitation(reader *codec.Reader, spec *decision.Spec) Invitation {
	i := Invitation{Pace: readPace(reader, false), Slack: expandDuration(reader.ReadUint8()), Spec: spec}
	if i.Pace.Topology == TopologyStar {
		i.Hub = fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID)))
	}
	if spec != nil {
		i.Seal = Seal(reader.ReadFixed(len(Seal{})))
	}
	return i
}

func (o *Offer) appendTo(out []byte) []byte {
	memberCount := len(o.Spec.Members)
	out = o.Route.appendTo(o.Pace.appendTo(out, true), memberCount)
	if topology := o.Pace.Topology; topology == TopologyWired || topology == TopologyStar {
		out = o.Hubs.appendTo(out, memberCount)
	}
	out = binary.AppendUvarint(out, uint64(o.Sealed))
	for index := range o.Sealed.Indexes() {
		out = append(out, o.Seals[index][:]...)
	}
	return out
}

func readOffer(reader *codec.Reader, spec *decision.Spec) *Offer {
	memberCount := len(spec.Members)
	o := &Offer{Spec: *spec, Pace: readPace(reader, true), Seals: make([]Seal, memberCount)}
	o.Route = readRoute(reader, memberCount)
	switch o.Pace.Topology {
	case TopologyWired, TopologyStar:
		o.Hubs = readRoute(reader, memberCount)
	case TopologyFlood:
		o.Hubs = NewFloodRoute(spec.Members)
	}
	o.Sealed = protocol.MemberSet(reader.ReadUvarint(uint64(protocol.AllMembers(memberCount))))
	for index := range o.Sealed.Indexes() {
		o.Seals[index] = Seal(reader.ReadFixed(len(Seal{})))
	}
	return o
}

// Envelope is a control message on its way through relays.
type Envelope struct {
	Source, Destination fleet.StationID
	IsUrgent            bool
	Body                []byte
}

// Encode returns the message.
func (e *Envelope) Encode() []byte {
	out := binary.AppendUvarint(make([]byte, 0, 8+len(e.Body)), uint64(e.Source)<<1|packFlags(e.IsUrgent))
	return append(binary.AppendUvarint(out, uint64(e.Destination)), e.Body...)
}

// DecodeEnvelope reads a message. The result's Body aliases it.
func DecodeEnvelope(message []byte) (Envelope, error) {
	reader := codec.NewReader(message)
	source := reader.ReadUvarint(uint64(fleet.MaxStationID)<<1 | 1)
	e := Envelope{Source: fleet.StationID(source >> 1), IsUrgent: source&1 != 0, Destination: fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID)))}
	e.Body = reader.ReadFixed(reader.Len())
	return e, reader.Err()
}

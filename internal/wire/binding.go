package wire

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/session"
)

// Direction gives the roles at the two ends of a stream.
type Direction uint8

// Directions.
const (
	MemberToRelay Direction = iota
	RelayToMember
	RelayToRelay

	directionLimit
)

// Seal is the threshold, encrypted by the initiator for one member.
type Seal = [8]byte

// Assignment gives a relay its members. A relay with none is a standby.
type Assignment struct {
	Relay   fleet.StationID
	Members protocol.MemberSet
}

// Route assigns every member of a decision to exactly one relay, in order of failover priority.
type Route []Assignment

// MaxRelays is the length of the longest route: a relay for each member.
const MaxRelays = protocol.MaxMembers

// MaxBindingBytes is the length of the longest binding that fits one datagram with its first entry.
const MaxBindingBytes = session.MaxDatagramBytes - session.Overhead - MaxHeaderBytes - MaxMessageOverhead - MaxEntryBytes

// GetOfferBytes returns the length of the binding that offers spec and route to a relay.
func GetOfferBytes(spec *decision.Spec, route Route) int {
	return len(Binding{Direction: RelayToRelay, Offer: &Offer{Spec: *spec, Route: route}}.Encode()) + len(spec.Members)*len(Seal{})
}

// Offer is a decision as its receiver needs it. A member gets its own seal and no route. A relay
// gets the route and every member's seal, so that it can serve any member.
type Offer struct {
	Spec  decision.Spec
	Seals []Seal
	Route Route
}

// Binding ties a handle to one decision and direction.
type Binding struct {
	Direction Direction
	ID        decision.ID
	// Offer is nil if the receiver is expected to know the decision.
	Offer *Offer
}

var errInvalidBinding = errors.New("binding has an invalid route or trailing bytes")

// Encode returns the body of the binding's Message.
func (b Binding) Encode() []byte {
	header := byte(b.Direction) << 1
	if b.Offer == nil {
		return append(append(make([]byte, 0, 1+len(b.ID)), header), b.ID[:]...)
	}
	out := append(make([]byte, 0, 128), header|1)
	out = b.Offer.Spec.AppendBody(append(out, b.ID[:]...))
	for _, seal := range b.Offer.Seals {
		out = append(out, seal[:]...)
	}
	if b.Direction == RelayToRelay {
		out = b.Offer.Route.appendTo(out, len(b.Offer.Spec.Members))
	}
	return out
}

// DecodeBinding reads and validates the body of a Message. The result does not alias body.
func DecodeBinding(body []byte) (Binding, error) {
	reader := codec.NewReader(body)
	header := reader.ReadUvarint(uint64(directionLimit)<<1 - 1)
	binding := Binding{Direction: Direction(header >> 1), ID: decision.ID(reader.ReadFixed(len(decision.ID{})))}
	if header&1 != 0 && binding.Direction != MemberToRelay {
		offer := &Offer{Spec: decision.ReadSpec(&reader, binding.ID)}
		sealCount := 1
		if binding.Direction == RelayToRelay {
			sealCount = len(offer.Spec.Members)
		}
		offer.Seals = make([]Seal, sealCount)
		for i := range offer.Seals {
			offer.Seals[i] = Seal(reader.ReadFixed(len(Seal{})))
		}
		if binding.Direction == RelayToRelay {
			offer.Route = readRoute(&reader, sealCount)
		}
		binding.Offer = offer
	}
	if reader.Len() != 0 {
		reader.Fail(errInvalidBinding)
	}
	return binding, reader.Err()
}

// appendTo writes the relays, then the index of each member's relay.
func (r Route) appendTo(out []byte, memberCount int) []byte {
	out = append(out, byte(len(r)))
	for _, assignment := range r {
		out = binary.AppendUvarint(out, uint64(assignment.Relay))
	}
	for member := range memberCount {
		out = append(out, byte(r.FindAssignment(member)))
	}
	return out
}

func readRoute(reader *codec.Reader, memberCount int) Route {
	var route Route
	for range reader.ReadUvarint(MaxRelays) {
		relay := fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID)))
		if route.FindRelay(relay) >= 0 {
			reader.Fail(errInvalidBinding)
		}
		route = append(route, Assignment{Relay: relay})
	}
	for member, index := range reader.ReadFixed(memberCount) {
		if int(index) >= len(route) {
			reader.Fail(errInvalidBinding)
			break
		}
		route[index].Members |= protocol.OnlyMember(member)
	}
	return route
}

// FindRelay returns the index of relay, or -1.
func (r Route) FindRelay(relay fleet.StationID) int {
	return slices.IndexFunc(r, func(a Assignment) bool { return a.Relay == relay })
}

// FindAssignment returns the index of the relay that is assigned the member with the given index.
func (r Route) FindAssignment(member int) int {
	return slices.IndexFunc(r, func(a Assignment) bool { return a.Members.Has(member) })
}

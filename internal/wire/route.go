package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// Assignment gives a relay its members. A relay with none is a standby.
type Assignment struct {
	Relay   fleet.StationID
	Members protocol.MemberSet
}

// Route assigns every member of a decision to exactly one relay, in order of failover priority.
type Route []Assignment

// MaxRelays is the length of the longest route: a relay for each member.
const MaxRelays = protocol.MaxMembers

var errInvalidRoute = errors.New("route has a repeated relay or an unassigned member")

// FindRelay returns the index of relay, or -1.
func (r Route) FindRelay(relay fleet.StationID) int {
	return slices.IndexFunc(r, func(a Assignment) bool { return a.Relay == relay })
}

// FindAssignment returns the index of the relay that is assigned the member with the given index.
func (r Route) FindAssignment(member int) int {
	return slices.IndexFunc(r, func(a Assignment) bool { return a.Members.Has(member) })
}

// NewFloodRoute makes every member its own relay.
func NewFloodRoute(members []fleet.StationID) Route {
	route := make(Route, len(members))
	for index, member := range members {
		route[index] = Assignment{Relay: member, Members: protocol.OnlyMember(index)}
	}
	return route
}

// appendTo writes the relays, then the index of each member's relay.
func (r Route) appendTo(out []byte, memberCount int) []byte {
	out = append(out, byte(len(r)))
	for _, assignment := range r {
		out = binary.AppendUvarint(out, uint64(assignment.Relay))
	}
	writer := bitWriter{out: out}
	for member := range memberCount {
		writer.writeBits(uint64(r.FindAssignment(member)), bits.Len(uint(len(r)-1)))
	}
	return writer.finish()
}

func readRoute(reader *codec.Reader, memberCount int) Route {
	route := make(Route, reader.ReadUvarint(MaxRelays))
	for index := range route {
		relay := fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID)))
		if route.FindRelay(relay) >= 0 {
			reader.Fail(errInvalidRoute)
		}
		route[index].Relay = relay
	}
	width := bits.Len(uint(max(len(route), 1) - 1))
	indexes := bitReader{rest: reader.ReadFixed((memberCount*width + 7) / 8)}
	for member := range memberCount {
		index := int(indexes.readBits(width))
		if index >= len(route) {
			reader.Fail(errInvalidRoute)
			break
		}
		route[index].Members |= protocol.OnlyMember(member)
	}
	return route
}

package peer

import (
	"encoding/binary"
	"math"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/session"
)

// Message is what a Participant sends. The meaning of Kind and Values is the protocol's.
type Message struct {
	Kind   uint8
	Values [3]uint64
	Route  Route
	// HasSpec adds the spec, which creates the decision at a receiver that does not have it.
	HasSpec bool
}

// packet is one datagram. Without HasSpec, only the ID of spec travels.
type packet struct {
	source, destination fleet.StationID
	spec                decision.Spec
	Message
}

func (p *packet) encode() []byte {
	out := append(make([]byte, session.Overhead, 64), p.spec.ID[:]...)
	out = binary.AppendUvarint(out, uint64(p.source))
	out = binary.AppendUvarint(out, uint64(p.destination))
	out = append(out, p.Kind, uint8(p.Route))
	for _, value := range p.Values {
		out = binary.AppendUvarint(out, value)
	}
	if p.HasSpec {
		out = p.spec.AppendBody(out)
	}
	return out
}

func decodePacket(payload []byte) (p packet, isValid bool) {
	reader := codec.NewReader(payload)
	reader.ReadFixed(session.Overhead)
	p.spec.ID = decision.ID(reader.ReadFixed(len(decision.ID{})))
	p.source = fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID)))
	p.destination = fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID)))
	p.Kind, p.Route = reader.ReadUint8(), Route(reader.ReadUint8())
	for i := range p.Values {
		p.Values[i] = reader.ReadUvarint(math.MaxUint64)
	}
	if p.HasSpec = reader.Len() > 0; p.HasSpec {
		p.spec = decision.ReadSpec(&reader, p.spec.ID)
	}
	return p, reader.Err() == nil
}

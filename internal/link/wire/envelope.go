package wire

import (
	"encoding/binary"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Class selects the budget in which a relay forwards an envelope.
type Class uint8

// Classes. A relay treats the fourth value as ClassNormal.
const (
	ClassNormal Class = iota
	ClassUrgent
	ClassCritical
)

// Envelope is a control message on its way through relays.
type Envelope struct {
	Source, Destination fleet.StationID
	Class               Class
	// HopCount relays have forwarded it, up to MaxHopCount.
	HopCount uint8
	// Extensions travel from Source to Destination. A node ignores the ones that it does not know.
	Extensions codec.Fields
	Body       []byte
}

// MaxHopCount exceeds the relays of the longest route: the source's, a renamed cell node, and all four of the destination.
const MaxHopCount = 7

// The first byte of an envelope.
const (
	envelopeClassMask   = 0x03
	envelopeSource      = 0x04
	envelopeDestination = 0x08
	envelopeExtensions  = 0x10
	envelopeHopShift    = 5
)

// Encode returns the message for the hop from sender to receiver, which omits a station that the hop implies.
func (e *Envelope) Encode(sender, receiver fleet.StationID) []byte {
	flags := byte(packFlags(e.Source != sender, e.Destination != receiver, e.Extensions != "")) * envelopeSource
	out := append(make([]byte, 0, 8+len(e.Body)), byte(e.Class)|flags|e.HopCount<<envelopeHopShift)
	if e.Source != sender {
		out = binary.AppendUvarint(out, uint64(e.Source))
	}
	if e.Destination != receiver {
		out = binary.AppendUvarint(out, uint64(e.Destination))
	}
	if e.Extensions != "" {
		out = e.Extensions.Append(out)
	}
	return append(out, e.Body...)
}

// DecodeEnvelope reads a message of the hop from sender to receiver. The result's Body aliases it.
func DecodeEnvelope(message []byte, sender, receiver fleet.StationID) (Envelope, error) {
	reader := codec.NewReader(message)
	flags := reader.ReadUint8()
	e := Envelope{Source: sender, Destination: receiver, Class: Class(flags & envelopeClassMask), HopCount: flags >> envelopeHopShift}
	if flags&envelopeSource != 0 {
		e.Source = fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID)))
	}
	if flags&envelopeDestination != 0 {
		e.Destination = fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID)))
	}
	if flags&envelopeExtensions != 0 {
		e.Extensions = reader.ReadFields(len(message))
	}
	e.Body = reader.ReadFixed(reader.Len())
	return e, reader.Err()
}

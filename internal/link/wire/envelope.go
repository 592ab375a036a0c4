package wire

import (
	"encoding/binary"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Envelope is a control message on its way through relays.
type Envelope struct {
	Source, Destination fleet.StationID
	IsUrgent            bool
	// Extensions travel from Source to Destination. A node ignores the ones that it does not know.
	Extensions codec.Fields
	Body       []byte
}

// Encode returns the message. No station has the ID zero, so a zero byte can precede the extensions.
func (e *Envelope) Encode() []byte {
	out := make([]byte, 0, 8+len(e.Body))
	if e.Extensions != "" {
		out = e.Extensions.Append(append(out, 0))
	}
	out = binary.AppendUvarint(out, uint64(e.Source)<<1|packFlags(e.IsUrgent))
	return append(binary.AppendUvarint(out, uint64(e.Destination)), e.Body...)
}

// DecodeEnvelope reads a message. The result's Body aliases it.
func DecodeEnvelope(message []byte) (e Envelope, err error) {
	const maxSource = uint64(fleet.MaxStationID)<<1 | 1
	reader := codec.NewReader(message)
	source := reader.ReadUvarint(maxSource)
	if source == 0 {
		e.Extensions, source = reader.ReadFields(len(message)), reader.ReadUvarint(maxSource)
	}
	e.Source, e.IsUrgent, e.Destination = fleet.StationID(source>>1), source&1 != 0, fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID)))
	if e.Body = reader.ReadFixed(reader.Len()); e.Source == 0 {
		reader.Fail(codec.ErrOutOfRange)
	}
	return e, reader.Err()
}

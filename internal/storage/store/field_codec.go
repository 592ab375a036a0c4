package store

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// maxTextBytes is above every limit on text, so that lowering one leaves stored records readable.
const maxTextBytes = 4 << 10

// fieldCodec adds the disk format's kinds of field to a codec.Coder.
type fieldCodec struct{ *codec.Coder }

func (c fieldCodec) codeLevel(field *protocol.Level) {
	var encoded [2]byte
	if c.Fixed(appendLevel(encoded[:0], *field)); c.IsDecoding() {
		*field = protocol.Level(binary.LittleEndian.Uint16(encoded[:]))
	}
}

func (c fieldCodec) codeText(field *string) { c.Text(field, maxTextBytes) }

func (c fieldCodec) codeStationID(field *fleet.StationID) {
	codec.Unsigned(c.Coder, field, uint64(fleet.MaxStationID))
}

func (c fieldCodec) codeMemberSet(field *protocol.MemberSet) {
	codec.Unsigned(c.Coder, field, math.MaxUint64)
}

func (c fieldCodec) codeDuration(field *time.Duration) {
	c.Milliseconds(field, math.MaxUint32*time.Millisecond)
}

// codeProbability stores a multiple of 1/stepCount.
func (c fieldCodec) codeProbability(field *float64, stepCount uint64) {
	steps := uint64(math.Round(*field * float64(stepCount)))
	if codec.Unsigned(c.Coder, &steps, stepCount); c.IsDecoding() {
		*field = float64(steps) / float64(stepCount)
	}
}

// codePresence codes whether an optional field follows, and returns that.
func (c fieldCodec) codePresence(isPresent bool) bool {
	c.Flags(&isPresent)
	return isPresent
}

// codeOptionalTime stores whole milliseconds relative to origin, which keeps a time short.
func (c fieldCodec) codeOptionalTime(field *time.Time, origin time.Time) {
	if c.codePresence(!field.IsZero()) {
		offset := field.UnixMilli() - origin.UnixMilli()
		if codec.Signed(c.Coder, &offset); c.IsDecoding() {
			*field = time.UnixMilli(origin.UnixMilli() + offset).UTC()
		}
	}
}

func (c fieldCodec) codeOptionalID(field *decision.ID) {
	if c.codePresence(!field.IsZero()) {
		c.Fixed(field[:])
	}
}

func appendBool(out []byte, value bool) []byte {
	if value {
		return append(out, 1)
	}
	return append(out, 0)
}

func readBool(reader *codec.Reader) bool { return reader.ReadUvarint(1) == 1 }

// Levels have a fixed width, so that the size of a write never depends on the threshold.
func appendLevel(out []byte, level protocol.Level) []byte {
	return binary.LittleEndian.AppendUint16(out, uint16(level))
}

func readLevel(reader *codec.Reader) protocol.Level {
	return protocol.Level(binary.LittleEndian.Uint16(reader.ReadFixed(2)))
}

func readID(reader *codec.Reader) decision.ID {
	return decision.ID(reader.ReadFixed(len(decision.ID{})))
}

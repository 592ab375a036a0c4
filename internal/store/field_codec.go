package store

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const (
	// literalCode precedes an enumeration value that has no code of its own.
	literalCode     = 0xff
	maxLiteralBytes = 64
	// maxTextBytes is above every limit on text, so that lowering one leaves stored records readable.
	maxTextBytes = 4 << 10
)

// fieldCodec either encodes or decodes the fields that it is given, so that a format lists each field once.
// Encoding never modifies a field.
type fieldCodec struct {
	isDecoding bool
	// reader holds the input and the first error of decoding.
	reader codec.Reader
	output []byte
}

func newDecoder(input []byte) fieldCodec {
	return fieldCodec{isDecoding: true, reader: codec.NewReader(input)}
}

func codeUvarint[T ~int | ~uint32 | ~uint64](c *fieldCodec, field *T, limit uint64) {
	if c.isDecoding {
		*field = T(c.reader.ReadUvarint(limit))
	} else {
		c.output = binary.AppendUvarint(c.output, uint64(*field))
	}
}

// codeEnumeration stores a value as its index in table.
func codeEnumeration[T ~string](c *fieldCodec, field *T, table []T) {
	if !c.isDecoding {
		if code := slices.Index(table, *field); code >= 0 {
			c.output = append(c.output, byte(code))
		} else {
			c.output = codec.AppendBytes(append(c.output, literalCode), []byte(*field))
		}
		return
	}
	switch code := int(c.reader.ReadUint8()); {
	case code < len(table):
		*field = table[code]
	case code == literalCode:
		*field = T(c.reader.ReadBytes(maxLiteralBytes))
	default:
		c.reader.Fail(codec.ErrOutOfRange)
	}
}

// codeLength codes the length of a list with at most one element per member. The caller codes the elements.
func codeLength[T any](c *fieldCodec, list *[]T) {
	length := len(*list)
	if codeUvarint(c, &length, protocol.MaxMembers); c.isDecoding && length > 0 {
		*list = make([]T, length)
	}
}

func (c *fieldCodec) codeBool(field *bool) {
	if c.isDecoding {
		*field = readBool(&c.reader)
	} else {
		c.output = appendBool(c.output, *field)
	}
}

func (c *fieldCodec) codeLevel(field *protocol.Level) {
	if c.isDecoding {
		*field = readLevel(&c.reader)
	} else {
		c.output = appendLevel(c.output, *field)
	}
}

func (c *fieldCodec) codeText(field *string) {
	if c.isDecoding {
		*field = string(c.reader.ReadBytes(maxTextBytes))
	} else {
		c.output = codec.AppendBytes(c.output, []byte(*field))
	}
}

func (c *fieldCodec) codeMemberSet(field *protocol.MemberSet) { codeUvarint(c, field, math.MaxUint64) }

// codeDuration stores whole milliseconds.
func (c *fieldCodec) codeDuration(field *time.Duration) {
	milliseconds := uint64(field.Milliseconds())
	if codeUvarint(c, &milliseconds, math.MaxUint32); c.isDecoding {
		*field = time.Duration(milliseconds) * time.Millisecond
	}
}

// codeProbability stores a multiple of 1/stepCount.
func (c *fieldCodec) codeProbability(field *float64, stepCount uint64) {
	steps := uint64(math.Round(*field * float64(stepCount)))
	if codeUvarint(c, &steps, stepCount); c.isDecoding {
		*field = float64(steps) / float64(stepCount)
	}
}

// codePresence codes whether an optional field follows, and returns that.
func (c *fieldCodec) codePresence(isPresent bool) bool {
	c.codeBool(&isPresent)
	return isPresent
}

// codeOptionalTime stores whole milliseconds relative to origin, which keeps a time short.
func (c *fieldCodec) codeOptionalTime(field *time.Time, origin time.Time) {
	switch {
	case !c.codePresence(!field.IsZero()):
	case c.isDecoding:
		*field = time.UnixMilli(origin.UnixMilli() + c.reader.ReadVarint()).UTC()
	default:
		c.output = binary.AppendVarint(c.output, field.UnixMilli()-origin.UnixMilli())
	}
}

func (c *fieldCodec) codeOptionalID(field *decision.ID) {
	switch {
	case !c.codePresence(!field.IsZero()):
	case c.isDecoding:
		*field = readID(&c.reader)
	default:
		c.output = append(c.output, field[:]...)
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

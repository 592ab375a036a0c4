package codec

import (
	"encoding/binary"
	"math"
	"slices"
	"time"
)

const (
	// literalIndex precedes an enumeration value that its table lacks.
	literalIndex    = 0xff
	maxLiteralBytes = 64
)

// Coder encodes or decodes, so that one function describes a format in both directions. Encoding
// only reads the fields that it is given.
type Coder struct {
	// Output is what has been encoded.
	Output     []byte
	reader     Reader
	isDecoding bool
}

// NewDecoder returns a Coder that fills fields from input. The zero Coder encodes.
func NewDecoder(input []byte) *Coder { return &Coder{reader: NewReader(input), isDecoding: true} }

// Encode returns the encoding of the fields that codeFields codes.
func Encode(codeFields func(*Coder)) []byte {
	var encoder Coder
	codeFields(&encoder)
	return encoder.Output
}

// DecodePrefix fills the fields that codeFields codes from input. It ignores the rest of input, so later versions can append fields.
func DecodePrefix(input []byte, codeFields func(*Coder)) error {
	decoder := NewDecoder(input)
	codeFields(decoder)
	return decoder.FinishPrefix()
}

// IsDecoding reports the direction.
func (c *Coder) IsDecoding() bool { return c.isDecoding }

// HasInput reports whether a decoder has unread bytes and no error.
func (c *Coder) HasInput() bool { return c.reader.Len() > 0 }

// Require makes decoding fail unless isValid.
func (c *Coder) Require(isValid bool) {
	if !isValid {
		c.reader.Fail(ErrOutOfRange)
	}
}

// Finish returns the first decoding error. Unread input is one.
func (c *Coder) Finish() error {
	c.Require(!c.HasInput())
	return c.reader.Err()
}

// FinishPrefix is Finish for a format that later versions extend by appending fields. It ignores unread input.
func (c *Coder) FinishPrefix() error { return c.reader.Err() }

// Delimited codes a length and then the fields of codeFields, which uses its own Coder. A decoder skips the
// fields that a later version has appended.
func (c *Coder) Delimited(codeFields func(c *Coder)) {
	if c.isDecoding {
		inner := NewDecoder(c.reader.ReadBytes(c.reader.Len()))
		if codeFields(inner); inner.reader.Err() != nil {
			c.reader.Fail(inner.reader.Err())
		}
		return
	}
	var inner Coder
	codeFields(&inner)
	c.Output = AppendBytes(c.Output, inner.Output)
}

// Flags codes up to 8 booleans in one byte. A decoder rejects any other bit, so a later version cannot add a flag for an earlier one to skip.
func (c *Coder) Flags(flags ...*bool) {
	var bits uint8
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	if !c.isDecoding {
		c.Output = append(c.Output, bits)
		return
	}
	bits = c.reader.ReadUint8()
	c.Require(int(bits)>>len(flags) == 0)
	for index, flag := range flags {
		*flag = bits&(1<<index) != 0
	}
}

// Fixed codes the bytes of value, with no length.
func (c *Coder) Fixed(value []byte) {
	if c.isDecoding {
		copy(value, c.reader.ReadFixed(len(value)))
	} else {
		c.Output = append(c.Output, value...)
	}
}

// Embed codes a format that has a function for each direction.
func (c *Coder) Embed(appendTo func([]byte) []byte, read func(*Reader)) {
	if c.isDecoding {
		read(&c.reader)
	} else {
		c.Output = appendTo(c.Output)
	}
}

// Text codes a string of at most limit bytes.
func (c *Coder) Text(value *string, limit int) {
	if c.isDecoding {
		*value = string(c.reader.ReadBytes(limit))
	} else {
		c.Output = append(binary.AppendUvarint(c.Output, uint64(len(*value))), *value...)
	}
}

// Float codes value exactly. Zero takes one byte.
func (c *Coder) Float(value *float64) {
	bits := math.Float64bits(*value)
	if Unsigned(c, &bits, math.MaxUint64); c.isDecoding {
		*value = math.Float64frombits(bits)
	}
}

// Milliseconds codes a duration from 0 to limit, in whole milliseconds.
func (c *Coder) Milliseconds(value *time.Duration, limit time.Duration) {
	count := value.Milliseconds()
	if Unsigned(c, &count, uint64(limit.Milliseconds())); c.isDecoding {
		*value = time.Duration(count) * time.Millisecond
	}
}

// Time codes value in whole milliseconds. The zero time means absent and takes one byte, and no other
// time decodes to it.
func (c *Coder) Time(value *time.Time) {
	var count int64
	if !value.IsZero() {
		count = max(value.UnixMilli(), time.Time{}.UnixMilli()+1)
		if count <= 0 {
			count-- // This frees the count 0, which would be the Unix epoch.
		}
	}
	if Signed(c, &count); !c.isDecoding || count == 0 {
		return
	}
	if count < 0 {
		count++
	}
	*value = time.UnixMilli(count).UTC()
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Unsigned codes a value from 0 to limit as a varint.
func Unsigned[T integer](c *Coder, value *T, limit uint64) {
	if c.isDecoding {
		*value = T(c.reader.ReadUvarint(limit))
	} else {
		c.Output = binary.AppendUvarint(c.Output, uint64(*value))
	}
}

// Signed codes a value of either sign as a varint.
func Signed[T ~int | ~int64](c *Coder, value *T) {
	if c.isDecoding {
		*value = T(c.reader.ReadVarint())
	} else {
		c.Output = binary.AppendVarint(c.Output, int64(*value))
	}
}

// Enumeration codes value as its index in table, or as text if table lacks it.
func Enumeration[T ~string](c *Coder, value *T, table []T) {
	if !c.isDecoding {
		if index := slices.Index(table, *value); index >= 0 {
			c.Output = append(c.Output, byte(index))
		} else {
			c.Output = AppendBytes(append(c.Output, literalIndex), []byte(*value))
		}
	} else if index := int(c.reader.ReadUint8()); index < len(table) {
		*value = table[index]
	} else {
		c.Require(index == literalIndex)
		*value = T(c.reader.ReadBytes(maxLiteralBytes))
	}
}

// Slice codes the length of values, at most limit, and then each element with codeElement.
func Slice[T any](c *Coder, values *[]T, limit int, codeElement func(*T)) {
	length := len(*values)
	if Unsigned(c, &length, uint64(limit)); c.isDecoding && length > 0 {
		*values = make([]T, length)
	}
	for index := range *values {
		codeElement(&(*values)[index])
	}
}

// Optional codes whether *value is nil, and its target with codeTarget if it is not.
func Optional[T any](c *Coder, value **T, codeTarget func(*T)) {
	isPresent := *value != nil
	if c.Flags(&isPresent); !isPresent {
		return
	}
	if c.isDecoding {
		*value = new(T)
	}
	codeTarget(*value)
}

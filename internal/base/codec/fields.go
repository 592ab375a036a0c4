package codec

import (
	"encoding/binary"
	"iter"
	"math"
)

// FieldTag identifies a field within one Fields type. A tag is never reused.
type FieldTag uint16

// Fields is the extension point of a format: tagged values that a reader may skip or forward without knowing them.
// It holds their canonical encoding, so equal sets compare equal: for each field, in increasing order of tags, the tag
// and the length as varints, and then the value. The zero value is empty. Build others with With or ReadFields.
type Fields string

// All yields the fields in increasing order of tags.
func (f Fields) All() iter.Seq2[FieldTag, []byte] {
	return func(yield func(FieldTag, []byte) bool) {
		for reader := NewReader([]byte(f)); reader.Len() > 0; {
			tag, value := FieldTag(reader.ReadUvarint(math.MaxUint16)), reader.ReadBytes(reader.Len())
			if reader.Err() != nil || !yield(tag, value) {
				return
			}
		}
	}
}

// Get returns the value of the field tag.
func (f Fields) Get(tag FieldTag) (value []byte, found bool) {
	for other, value := range f.All() {
		if other == tag {
			return value, true
		}
	}
	return nil, false
}

// With returns a copy of f in which the field tag has value.
func (f Fields) With(tag FieldTag, value []byte) Fields {
	var lower, higher []byte
	for other, otherValue := range f.All() {
		if other < tag {
			lower = appendField(lower, other, otherValue)
		} else if other > tag {
			higher = appendField(higher, other, otherValue)
		}
	}
	return Fields(append(appendField(lower, tag, value), higher...))
}

func appendField(out []byte, tag FieldTag, value []byte) []byte {
	return AppendBytes(binary.AppendUvarint(out, uint64(tag)), value)
}

// IsCanonical reports whether f, which may be any string, is a value that With can build.
func (f Fields) IsCanonical() bool {
	var rebuilt []byte
	previous := -1
	for tag, value := range f.All() {
		if int(tag) <= previous {
			return false
		}
		rebuilt, previous = appendField(rebuilt, tag, value), int(tag)
	}
	return Fields(rebuilt) == f
}

// Append appends the length of f and then f.
func (f Fields) Append(out []byte) []byte {
	return append(binary.AppendUvarint(out, uint64(len(f))), f...)
}

// ReadFields returns a copy of what Fields.Append wrote, of at most limit bytes.
func (r *Reader) ReadFields(limit int) Fields {
	fields := Fields(r.ReadBytes(limit))
	if !fields.IsCanonical() {
		r.Fail(ErrOutOfRange)
	}
	return fields
}

// Fields codes value, of at most limit bytes. An empty one takes one byte.
func (c *Coder) Fields(value *Fields, limit int) {
	if c.isDecoding {
		*value = c.reader.ReadFields(limit)
	} else {
		c.Output = value.Append(c.Output)
	}
}

// Package codec reads length-checked binary fields for the wire and disk formats.
package codec

import (
	"encoding/binary"
	"errors"
)

// Decoding errors.
var (
	ErrTruncated  = errors.New("input is truncated")
	ErrOutOfRange = errors.New("field is out of range")
)

// AppendBytes appends value with a varint length prefix.
func AppendBytes(out, value []byte) []byte {
	return append(binary.AppendUvarint(out, uint64(len(value))), value...)
}

// Reader consumes a byte slice. After the first error every read returns a zero value, so a
// decoder checks Err once at its end.
type Reader struct {
	rest []byte
	err  error
}

// NewReader reads from input without copying it.
func NewReader(input []byte) Reader { return Reader{rest: input} }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Fail records err unless there is an earlier error.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.rest, r.err = nil, err
	}
}

// ReadFixed returns the next length bytes, which alias the input.
func (r *Reader) ReadFixed(length int) []byte {
	if length > len(r.rest) {
		r.Fail(ErrTruncated)
		return make([]byte, length)
	}
	value := r.rest[:length:length]
	r.rest = r.rest[length:]
	return value
}

// ReadUint8 returns the next byte.
func (r *Reader) ReadUint8() uint8 { return r.ReadFixed(1)[0] }

// ReadUvarint returns the next varint, which must not exceed limit.
func (r *Reader) ReadUvarint(limit uint64) uint64 {
	value, length := binary.Uvarint(r.rest)
	switch {
	case length == 0:
		r.Fail(ErrTruncated)
	case length < 0 || value > limit:
		r.Fail(ErrOutOfRange)
	default:
		r.rest = r.rest[length:]
		return value
	}
	return 0
}

// ReadVarint returns the next signed varint.
func (r *Reader) ReadVarint() int64 {
	zigzag := r.ReadUvarint(1<<64 - 1)
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadBytes returns a value that AppendBytes wrote, of at most limit bytes. It aliases the input.
func (r *Reader) ReadBytes(limit int) []byte {
	return r.ReadFixed(int(r.ReadUvarint(uint64(limit))))
}

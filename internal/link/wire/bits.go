package wire

import (
	"math/bits"

	"github.com/pelham-grid/gonogo/internal/base/codec"
)

// bitWriter appends bit fields, least significant bit first.
type bitWriter struct {
	out      []byte
	pending  uint64
	bitCount int
}

// writeBits appends the low width bits of value; width is at most 64.
func (w *bitWriter) writeBits(value uint64, width int) {
	if width > 32 {
		w.writeBits(value, 32)
		value, width = value>>32, width-32
	}
	w.pending |= (value & (1<<width - 1)) << w.bitCount
	for w.bitCount += width; w.bitCount >= 8; w.bitCount -= 8 {
		w.out = append(w.out, byte(w.pending))
		w.pending >>= 8
	}
}

func (w *bitWriter) writeBool(isSet bool) {
	if isSet {
		w.writeBits(1, 1)
	} else {
		w.writeBits(0, 1)
	}
}

// writeGolomb appends value, below 1<<31, as an exponential Golomb code of the given order.
func (w *bitWriter) writeGolomb(value uint64, order int) {
	value += 1 << order
	width := bits.Len64(value) - 1
	w.writeBits(1<<(width-order), width-order+1)
	w.writeBits(value, width)
}

// writeSized appends any value as its width and then its bits, which suits large values.
func (w *bitWriter) writeSized(value uint64) {
	width := bits.Len64(value)
	w.writeGolomb(uint64(width), 2)
	w.writeBits(value, max(width-1, 0))
}

// writeRice appends value as a Rice code: its high bits in unary, and then its low order bits.
func (w *bitWriter) writeRice(value uint64, order int) {
	for range value >> order {
		w.writeBool(false)
	}
	w.writeBits(value<<1|1, order+1)
}

// writeIndex appends an index into count elements.
func (w *bitWriter) writeIndex(index, count int) { w.writeBits(uint64(index), bits.Len(uint(count-1))) }

func (w *bitWriter) writeBytes(bytes []byte) {
	for _, value := range bytes {
		w.writeBits(uint64(value), 8)
	}
}

// alignToByte pads the current byte with zero bits.
func (w *bitWriter) alignToByte() { w.writeBits(0, -w.bitCount&7) }

// finish pads the last byte with zero bits, which start no Golomb code.
func (w *bitWriter) finish() []byte {
	w.alignToByte()
	return w.out
}

// bitReader reads what bitWriter wrote. A read past the end sets hasFailed and returns zero.
type bitReader struct {
	rest      []byte
	pending   uint64
	bitCount  int
	hasFailed bool
}

func (r *bitReader) refill() {
	for r.bitCount <= 56 && len(r.rest) > 0 {
		r.pending |= uint64(r.rest[0]) << r.bitCount
		r.rest = r.rest[1:]
		r.bitCount += 8
	}
}

// isExhausted reports whether only padding remains.
func (r *bitReader) isExhausted() bool { return len(r.rest) == 0 && r.bitCount < 8 && r.pending == 0 }

func (r *bitReader) readBits(width int) uint64 {
	if width > 32 {
		low := r.readBits(32)
		return low | r.readBits(width-32)<<32
	}
	r.refill()
	if width > r.bitCount {
		r.hasFailed = true
		return 0
	}
	value := r.pending & (1<<width - 1)
	r.pending >>= width
	r.bitCount -= width
	return value
}

func (r *bitReader) readBool() bool { return r.readBits(1) != 0 }

// readGolomb fails for a value above limit.
func (r *bitReader) readGolomb(order int, limit uint64) uint64 {
	r.refill()
	zeroCount := bits.TrailingZeros64(r.pending)
	if width := zeroCount + order; width <= 31 {
		r.readBits(zeroCount + 1)
		if value := 1<<width + r.readBits(width) - 1<<order; value <= limit && !r.hasFailed {
			return value
		}
	}
	r.hasFailed = true
	return 0
}

func (r *bitReader) readSized() uint64 {
	width := int(r.readGolomb(2, 64))
	if width == 0 {
		return 0
	}
	return 1<<(width-1) | r.readBits(width-1)
}

// readRice fails for a value above limit.
func (r *bitReader) readRice(order int, limit uint64) (value uint64) {
	for !r.readBool() && !r.hasFailed {
		value++
	}
	value = value<<order | r.readBits(order)
	r.require(value <= limit)
	return min(value, limit)
}

// readIndex returns an index below count, which must be positive.
func (r *bitReader) readIndex(count int) int {
	index := int(r.readBits(bits.Len(uint(count - 1))))
	r.require(index < count)
	return min(index, count-1)
}

func (r *bitReader) readByte() byte { return byte(r.readBits(8)) }

func (r *bitReader) readBytes(out []byte) {
	for index := range out {
		out[index] = r.readByte()
	}
}

func (r *bitReader) alignToByte() { r.require(r.readBits(r.bitCount%8) == 0) }

// require fails unless isValid.
func (r *bitReader) require(isValid bool) { r.hasFailed = r.hasFailed || !isValid }

// lengthOrder suits the lengths of extensions.
const lengthOrder = 4

// writeFields appends fields, which must not be empty.
func writeFields(w *bitWriter, fields codec.Fields) {
	w.writeGolomb(uint64(len(fields)), lengthOrder)
	w.writeBytes([]byte(fields))
}

func readFields(r *bitReader, maxBytes uint64) codec.Fields {
	encoded := make([]byte, r.readGolomb(lengthOrder, maxBytes))
	r.readBytes(encoded)
	fields := codec.Fields(encoded)
	r.require(fields != "" && fields.IsCanonical())
	return fields
}

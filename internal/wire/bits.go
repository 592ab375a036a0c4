package wire

import "math/bits"

// bitWriter appends bit fields, least significant bit first.
type bitWriter struct {
	out      []byte
	pending  uint64
	bitCount uint
}

// writeBits appends the low width bits of value; width is at most 32.
func (w *bitWriter) writeBits(value uint64, width uint) {
	w.pending |= (value & (1<<width - 1)) << w.bitCount
	for w.bitCount += width; w.bitCount >= 8; w.bitCount -= 8 {
		w.out = append(w.out, byte(w.pending))
		w.pending >>= 8
	}
}

// writeGolomb appends value, below 1<<31, as an exponential Golomb code of the given order.
func (w *bitWriter) writeGolomb(value uint64, order uint) {
	value += 1 << order
	width := uint(bits.Len64(value)) - 1
	w.writeBits(1<<(width-order), width-order+1)
	w.writeBits(value, width)
}

// finish pads the last byte with zero bits, which start no Golomb code.
func (w *bitWriter) finish() []byte {
	w.writeBits(0, 7)
	return w.out
}

// bitReader reads what bitWriter wrote. A read past the end sets failed and returns zero.
type bitReader struct {
	rest     []byte
	pending  uint64
	bitCount uint
	failed   bool
}

func (r *bitReader) refill() {
	for r.bitCount <= 56 && len(r.rest) > 0 {
		r.pending |= uint64(r.rest[0]) << r.bitCount
		r.rest = r.rest[1:]
		r.bitCount += 8
	}
}

// isExhausted reports whether only padding remains.
func (r *bitReader) isExhausted() bool {
	r.refill()
	return r.bitCount < 8 && r.pending == 0
}

func (r *bitReader) readBits(width uint) uint64 {
	r.refill()
	if width > min(r.bitCount, 32) {
		r.failed = true
		return 0
	}
	value := r.pending & (1<<width - 1)
	r.pending >>= width
	r.bitCount -= width
	return value
}

func (r *bitReader) readGolomb(order uint) uint64 {
	r.refill()
	zeroCount := uint(bits.TrailingZeros64(r.pending))
	r.readBits(zeroCount + 1)
	width := zeroCount + order
	if width > 31 {
		r.failed = true
		return 0
	}
	return 1<<width + r.readBits(width) - 1<<order
}

package transport

import (
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

const (
	maxPlaintextBytes = maxPacketBytes - HeaderBytes - session.Overhead
	maxBodyBytes      = maxPlaintextBytes - wire.MaxHeaderBytes
	// A repeat of a fragment must fit a frame with the longest range of parities.
	maxFragmentBytes = maxBodyBytes - wire.MaxSlots/8 - wire.MaxFragmentOverhead
	// countBytes covers the growth of a frame's entry count, and its padding.
	countBytes = 4
)

// frameSpace tracks the free bytes of a frame that is being filled. It subtracts upper bounds, which
// are several times the usual sizes, and encodes the frame only when those leave too little.
type frameSpace struct {
	frame   *wire.Frame
	scratch []byte
	// overhead is what the frame may grow by on its way into a datagram.
	overhead, freeBytes int
	isExact             bool
}

// getFreeBytes returns a lower bound, which is exact if it is less than neededBytes.
func (s *frameSpace) getFreeBytes(neededBytes int) int {
	if s.freeBytes < neededBytes && !s.isExact {
		s.freeBytes, s.isExact = maxPlaintextBytes-s.overhead-countBytes-len(s.frame.Append(s.scratch[:0])), true
	}
	return s.freeBytes
}

// consume records that at most maxBytes were added to the frame.
func (s *frameSpace) consume(maxBytes int) { s.freeBytes, s.isExact = s.freeBytes-maxBytes, false }

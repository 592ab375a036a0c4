package transport

// carrierSet is the counters of the frames that carried an item.
type carrierSet struct {
	// Bit i of bits is set if frame last-i carried it. Zero means that none has.
	bits, last uint64
	// Every frame from runStart to last carried it. On a link with more than 64 frames in flight,
	// acknowledgements never reach bits.
	runStart uint64
}

func (s *carrierSet) add(counter uint64) {
	if s.bits == 0 || counter != s.last+1 {
		s.runStart = counter
	}
	s.bits, s.last = s.bits<<(counter-s.last)|1, counter
}

func (s *carrierSet) endsWith(counter uint64) bool { return s.bits != 0 && s.last == counter }

// hasArrived takes an acknowledgement. Bit i of arrived is set if frame largest-i arrived.
func (s *carrierSet) hasArrived(largest, arrived uint64) bool {
	if largest > s.last {
		return arrived>>(largest-s.last)&s.bits != 0
	}
	return s.bits != 0 && largest >= s.runStart || arrived<<(s.last-largest)&s.bits != 0
}

// expandAck returns the counter that an acknowledgement names, which lies from ackedEnd-1 to next-1.
// A short one has only the low 8 bits of field, and is ignored if two such counters could have them.
func expandAck(field uint64, isFull bool, ackedEnd, next uint64) (largest uint64, ok bool) {
	if isFull {
		return field, field < next && field+1 >= ackedEnd
	}
	age := uint64(uint8(next-1) - uint8(field))
	return next - 1 - age, next-ackedEnd < 256 && age <= next-ackedEnd && age < next
}

package transport

import (
	"math/rand/v2"
	"testing"
)

func TestShortAckIsExactOrIgnored(t *testing.T) {
	for _, ackedEnd := range []uint64{0, 1, 2, 127, 255, 256, 257, 65_400, 1 << 40} {
		for next := ackedEnd; next < ackedEnd+600; next++ {
			// Acknowledgements are read in order, so the peer's largest counter is in this range.
			for largest := max(ackedEnd, 1) - 1; largest < next; largest++ {
				expanded, ok := expandAck(largest&0xff, false, ackedEnd, next)
				if ok && expanded != largest || ok != (next-ackedEnd < 256) {
					t.Fatalf("ackedEnd %d, next %d: counter %d expands to %d, %t", ackedEnd, next, largest, expanded, ok)
				}
			}
		}
	}
}

func TestFullAckMustNameAFrameOfThisExchange(t *testing.T) {
	for field, expected := range map[uint64]bool{8: false, 9: true, 999: true, 1000: false} {
		if largest, ok := expandAck(field, true, 10, 1000); ok != expected || largest != field {
			t.Errorf("counter %d expands to %d, %t; expected %t", field, largest, ok, expected)
		}
	}
}

func TestCarrierSetAgreesWithAPlainSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		var set carrierSet
		carried := map[uint64]bool{}
		start, count, density := random.Uint64N(3)*100, random.Uint64N(200), []float64{0.02, 0.5, 0.98, 1}[random.IntN(4)]
		for counter := start; counter < start+count; counter++ {
			if random.Float64() < density {
				set.add(counter)
				carried[counter] = true
			}
		}
		largest, arrived := random.Uint64N(start+count+100), random.Uint64()&random.Uint64()>>31|1
		// The set must find a carrier among its last 64 frames, or one in an unbroken run.
		hasCarrier, mustFind := false, density == 1 && carried[largest]
		for age := range min(largest+1, 64) {
			if arrived>>age&1 != 0 && carried[largest-age] {
				hasCarrier, mustFind = true, mustFind || set.last-(largest-age) < 64
			}
		}
		if found := set.hasArrived(largest, arrived); found && !hasCarrier || !found && mustFind {
			t.Fatalf("%+v: hasArrived(%d, %b) is %t", set, largest, arrived, found)
		}
	}
}

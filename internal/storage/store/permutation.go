package store

import "slices"

// permutation holds each of 0 to markerSlotCount-1 once.
type permutation [markerSlotCount]uint8

// decodePermutation returns the permutation that has index in the Steinhaus-Johnson-Trotter order.
// Successive ones differ by one swap, and so do the last and the first.
func decodePermutation(index uint32) (result permutation) {
	var positions [markerSlotCount]int
	for size := markerSlotCount; size > 0; size-- {
		quotient, remainder := index/uint32(size), int(index%uint32(size))
		positions[size-1], index = mirrorIfEven(quotient, remainder, size), quotient
	}
	for value, position := range positions {
		copy(result[position+1:], result[position:value])
		result[position] = uint8(value)
	}
	return result
}

// encodePermutation is the inverse of decodePermutation.
func encodePermutation(values permutation) (index uint32) {
	for size := 1; size <= markerSlotCount; size++ {
		var position int
		for _, value := range values[:slices.Index(values[:], uint8(size-1))] {
			if int(value) < size {
				position++
			}
		}
		index = index*uint32(size) + uint32(mirrorIfEven(index, position, size))
	}
	return index
}

func mirrorIfEven(quotient uint32, position, size int) int {
	if quotient%2 == 0 {
		return size - 1 - position
	}
	return position
}

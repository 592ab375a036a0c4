package store

import "slices"

// decodePermutation returns the permutation of 0 to size-1 that has index in the Steinhaus-Johnson-Trotter order.
// Successive ones differ by one swap, and so do the last and the first.
func decodePermutation(size int, index uint64) []int {
	if size == 0 {
		return nil
	}
	quotient, remainder := index/uint64(size), int(index%uint64(size))
	return slices.Insert(decodePermutation(size-1, quotient), mirrorIfEven(quotient, remainder, size), size-1)
}

// encodePermutation is the inverse of decodePermutation.
func encodePermutation(permutation []int) uint64 {
	size := len(permutation)
	if size == 0 {
		return 0
	}
	position := slices.Index(permutation, size-1)
	quotient := encodePermutation(slices.Concat(permutation[:position], permutation[position+1:]))
	return quotient*uint64(size) + uint64(mirrorIfEven(quotient, position, size))
}

func mirrorIfEven(quotient uint64, position, size int) int {
	if quotient%2 == 0 {
		return size - 1 - position
	}
	return position
}

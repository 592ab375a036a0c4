package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuccessivePermutationsDifferByOneSwap(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for count := range uint32(3000) {
		for _, index := range []uint32{count, markerModulus - 1 - count, random.Uint32N(markerModulus)} {
			current, next := decodePermutation(index), decodePermutation((index+1)%markerModulus)
			require.Equal(t, index, encodePermutation(current), "encoded index")
			var differenceCount int
			for slot := range current {
				if current[slot] != next[slot] {
					differenceCount++
				}
			}
			require.Equal(t, 2, differenceCount, "count of slots that differ")
		}
	}
}

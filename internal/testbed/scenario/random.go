package scenario

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
)

// NewSource returns the random stream of one purpose and index. Streams are independent, so adding
// a fault to a scenario changes neither its fleet nor its decisions.
func NewSource(seed uint64, purpose string, index int) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s/%d", seed, purpose, index)))
}

func newRandom(seed uint64, purpose string, index int) *rand.Rand {
	return rand.New(NewSource(seed, purpose, index))
}

// Hash combines two values with the SplitMix64 finalizer. It serves draws that every shard and
// host must agree on without sharing state.
func Hash(a, b uint64) uint64 {
	x := a + (b+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// ToFraction maps a hash uniformly to [0, 1).
func ToFraction(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

// sampleIndexes draws count distinct integers below limit, in random order.
func sampleIndexes(random *rand.Rand, count, limit int) []int {
	sample := make([]int, count)
	// A sparse Fisher-Yates shuffle: moved holds the entries that differ from the identity.
	moved := make(map[int]int, count)
	get := func(index int) int {
		if entry, found := moved[index]; found {
			return entry
		}
		return index
	}
	for i := range sample {
		j := i + random.IntN(limit-i)
		sample[i], moved[j] = get(j), get(i)
	}
	return sample
}

package check

import (
	"testing"

	"pgregory.net/rapid"

	_ "github.com/pelham-grid/gonogo/internal/testbed/fixedseed"
)

func TestTailBoundsTheExactDistribution(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var count SplitCount
		exact := []float64{1}
		for _, rounds := range rapid.SliceOfN(rapid.IntRange(1, 500), 1, 60).Draw(t, "rounds") {
			bound := 1 / float64(rounds)
			count.trialCount++
			count.mean += bound
			next := make([]float64, len(exact)+1)
			for splits, probability := range exact {
				next[splits] += probability * (1 - bound)
				next[splits+1] += probability * bound
			}
			exact = next
		}
		tail := 0.0
		for splits := len(exact) - 1; splits >= 0; splits-- {
			tail += exact[splits]
			if bound := count.ComputeTail(splits); bound < tail*(1-1e-9) {
				t.Fatalf("the bound for %d splits is %g, below the exact tail of %g", splits, bound, tail)
			}
		}
	})
}

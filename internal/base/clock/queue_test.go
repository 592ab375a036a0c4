package clock

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestQueueIsStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		var expected [][2]int
		for index, at := range rapid.SliceOfN(rapid.IntRange(-5, 10), 50, 300).Draw(t, "operations") {
			if at >= 0 {
				queue.Push(time.Duration(at), index)
				expected = append(expected, [2]int{at, index})
				slices.SortStableFunc(expected, func(a, b [2]int) int { return a[0] - b[0] })
			} else if queue.Len() > 0 {
				if at, item := queue.Pop(); [2]int{int(at), item} != expected[0] {
					t.Fatalf("popped item %d at %d, expected %v", item, at, expected[0])
				}
				expected = expected[1:]
			}
		}
	})
}

package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAGradualRiseIsAQueue(t *testing.T) {
	for isQueue, means := range map[bool][]time.Duration{true: {70, 150, 230, 300}, false: {70, 270, 285, 300}} {
		var shape queueShape
		for _, mean := range means {
			low, high := mean*900*time.Microsecond, mean*1100*time.Microsecond
			shape.addMeasurement([]time.Duration{low, high, low, high, low, high, low, high, low}, 20*time.Millisecond)
		}
		require.Equal(t, isQueue, shape.isQueue(), "mean delays of %d ms", means)
	}
}

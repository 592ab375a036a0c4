package survey

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestLossEstimateOfIdleCellEndsWithinSeconds(t *testing.T) {
	c := newCluster(t)
	member := c.cells[0][2]
	for range 2000 {
		for _, s := range c.stations {
			s.isCut = c.random.Float64() < 0.1
		}
		c.advance(5 * time.Millisecond)
	}
	require.Near(t, "the loss", member.conditions.Loss, 0.19, 0.1)
	for _, s := range c.stations {
		s.isCut = false
	}
	c.advance(detectionTime)
	require.Equal(t, "the loss after its end", member.conditions.Loss, 0)
}

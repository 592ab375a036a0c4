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

// A relay behind a NAT answers only after its own first frame to a peer, which it delays at its start.
func TestRelayIsNotReplacedBeforeItsFirstContactIsDue(t *testing.T) {
	c := newCluster(t)
	relay, observer := c.cells[1][0], c.cells[0][0]
	relay.isCut = true
	for c.now.Mono < measurementTimeout {
		c.advance(surveyPeriod)
		require.Equal(t, "IsReplaced during the start", observer.conditions.GetAnomaly(relay.self.ID).IsReplaced, false)
	}
	c.advance(keepaliveInterval)
	require.Equal(t, "IsReplaced after the start", observer.conditions.GetAnomaly(relay.self.ID).IsReplaced, true)
}

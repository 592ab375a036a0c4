package linkstate

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

// Behind a NAT a relay hears a member only after its own first datagram to it.
func TestRelayBehindNATContactsItsMembersSoonAfterItsStart(t *testing.T) {
	c := newCluster(t)
	relay, member := c.cells[0][0], c.cells[0][2]
	member.config.Transport.FindLink(relay.self.ID).DelayStart(time.Hour)
	c.advance(3 * time.Second)
	require.Equal(t, "HasSession", member.config.Transport.FindLink(relay.self.ID).HasSession(), true)
}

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

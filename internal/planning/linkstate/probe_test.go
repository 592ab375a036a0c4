package linkstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Behind a NAT a relay hears a member only after its own first datagram to it.
func TestRelayBehindNATContactsItsMembersSoonAfterItsStart(t *testing.T) {
	c := newCluster(t)
	relay, member := c.cells[0][0], c.cells[0][2]
	member.config.Transport.FindLink(relay.self.ID).DelayStart(time.Hour)
	c.advance(3 * time.Second)
	require.True(t, member.config.Transport.FindLink(relay.self.ID).HasSession(), "HasSession")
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
	require.InDelta(t, 0.19, member.conditions.Loss, 0.1, "the loss")
	for _, s := range c.stations {
		s.isCut = false
	}
	c.advance(detectionTime)
	require.Zero(t, member.conditions.Loss, "the loss after its end")
}

package dissemination

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOriginOutlivesItsMemberWhenTheDistributorIsLost(t *testing.T) {
	const distributor, initiator = 1, 2
	c := startCluster(t, 1)
	route, members := parseRoute("1:23,4:56")
	trial := c.open(parameters{initiator: initiator, members: members, route: route, threshold: 5})
	// The member leaves before the offer is delivered, so its own invitation creates a placeholder with no spec.
	trial.members[0].handle.Close(c.now)
	trial.members[0].handle = nil
	c.advance(500 * time.Millisecond)
	s := c.stations[initiator]
	placeholder := s.node.members[trial.offer.Spec.ID]
	require.True(t, placeholder != nil && placeholder.spec == nil, "a placeholder exists")

	c.setIsolated(distributor, true)
	link := s.transport.FindLink(distributor)
	for link.IsReachable() {
		require.Equal(t, placeholder, s.node.members[trial.offer.Spec.ID], "the placeholder exists while the distributor counts as reachable")
		link.Probe(c.now)
		c.advance(hopTime)
	}
	c.setIsolated(distributor, false)
	c.advance(2 * time.Minute)
	c.requireEverythingFreed()
}

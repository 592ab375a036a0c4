package dissemination

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Leaf 3 never hears leaf 5, so only the root can know that the clock of 5 is wrong.
func TestRootLetsNoLeafCreateALevelAcrossDifferentTimes(t *testing.T) {
	c := startCluster(t, 1)
	c.stations[1].skewedPeer, c.stations[5].skewedPeer = 5, 1
	p := parameters{initiator: 2, threshold: 1, hasRoot: true}
	p.route, p.members = parseRoute("1:12,3:34,5:56")
	trial := c.open(p)
	c.advance(testDeadline)
	for _, m := range trial.members {
		require.Equal(t, [2]int{1, 0}, [2]int{int(m.claimedEnd), int(m.level)}, "the levels that a member has claimed and learned")
	}
	c.requireEverythingFreed()
}

package dissemination

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestNoLevelExistsWhileTwoRelaysKeepDifferentTimes(t *testing.T) {
	for _, isSkewed := range []bool{false, true} {
		c := startCluster(t, 1)
		if isSkewed {
			c.stations[1].skewedPeer, c.stations[3].skewedPeer = 3, 1
		}
		p := parameters{initiator: 2, threshold: 3}
		p.route, p.members = parseRoute("1:12,3:34")
		c.open(p)
		c.advance(time.Second)
		for _, id := range []fleet.StationID{1, 3} {
			require.Len(t, c.stations[id].node.relays, 1, "the decisions at a relay")
			for _, r := range c.stations[id].node.relays {
				require.Equal(t, isSkewed, r.state.Level == 0, "whether relay %d has no level, if isSkewed is %t", id, isSkewed)
			}
		}
	}
}

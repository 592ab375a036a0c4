package dissemination

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

func TestHubChecksClocksOfItsOwnRoute(t *testing.T) {
	c := startCluster(t, 1)
	s := c.stations[1]
	hubs, _ := parseRoute("1:12,5:3456")
	for _, text := range []string{"2:123456", "2:12,3:34,4:56"} {
		route, _ := parseRoute(text)
		x := exchange{node: s.node, offer: &wire.Offer{Route: route, Hubs: hubs}, route: hubs}
		for _, s.skewedPeer = range []fleet.StationID{3, 5} {
			require.Equal(t, s.skewedPeer != 5, x.doesRouteShareTime(c.now), fmt.Sprintf("area route %s, skewed station %d", text, s.skewedPeer))
		}
	}
}

package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func (s *testStation) resolveDecision(id decision.ID, resolution *decision.Resolution) {
	s.cluster.t.Helper()
	_, err := repeatCall(s, func(now clock.Now) (any, error) { return nil, s.reconciler.Resolve(now, id, resolution) })
	require.NoError(s.cluster.t, err)
}

func TestRestartedMemberRaisesNoUnconfirmedAfterTheResolution(t *testing.T) {
	t.Parallel()
	for _, isResolved := range []bool{false, true} {
		c := newTestCluster(t, 2, 1)
		station := c.stations[0]
		station.reconciler = nil
		id := c.executeDecision(decision.ResultNone, switched)
		c.runFor(time.Minute)
		if station.start(); isResolved {
			station.resolveDecision(id, &decision.Resolution{By: "operator", Switched: 0b01})
		}
		c.runFor(time.Minute)
		station.assertEventCount(id, decision.EventResolved, encodeFlag(isResolved, 1))
		station.assertEventCount(id, decision.EventUnconfirmed, encodeFlag(!isResolved, 1))
	}
}

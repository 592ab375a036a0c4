package dissemination

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestInvitationWaitsForASampleOfTheRelaysClock(t *testing.T) {
	for _, sampleDelay := range []time.Duration{clockCheckTimeout / 2, time.Hour} {
		c := startCluster(t, 1)
		member := c.stations[3]
		member.clockSampleAt = c.now.Mono + sampleDelay
		trial := c.open(parameters{
			initiator: 2, members: []fleet.StationID{2, 3}, route: wire.Route{{Relay: 1, Members: protocol.AllMembers(2)}}, threshold: 3,
		})
		waitTime := min(sampleDelay, clockCheckTimeout)
		c.advance(waitTime - hopTime)
		require.Equal(t, "hasJoined before the sample or the timeout", trial.members[1].hasJoined, false)
		c.advance(10 * hopTime)
		require.Equal(t, "hasJoined after the sample or the timeout", trial.members[1].hasJoined, true)
		require.Equal(t, "MayBeMisdated", member.mayBeMisdated, sampleDelay > clockCheckTimeout)
		c.requireEverythingFreed()
	}
}

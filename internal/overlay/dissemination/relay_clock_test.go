package dissemination

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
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
		require.False(t, trial.members[1].hasJoined, "hasJoined before the sample or the timeout")
		c.advance(10 * hopTime)
		require.True(t, trial.members[1].hasJoined, "hasJoined after the sample or the timeout")
		require.Equal(t, sampleDelay > clockCheckTimeout, member.mayBeMisdated, "MayBeMisdated")
		c.requireEverythingFreed()
	}
}

package dissemination

import (
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

func TestReturningRelayStartsTheNewestOfferFirst(t *testing.T) {
	const decisionCount = 4
	c := startCluster(t, 1)
	c.setIsolated(3, true)
	c.setIsolated(4, true)
	c.stations[1].transport.EnsureLink(3).Announce(c.now)
	c.advance(2 * time.Second)
	p := parameters{initiator: 2, threshold: 2}
	p.route, p.members = parseRoute("1:12,3:34")
	for range decisionCount {
		c.open(p)
		c.advance(time.Second)
	}
	c.advance(2 * time.Second)
	var invited []decision.ID
	c.observe = func(receiver *station, event transport.Event) {
		if event.Kind == transport.EventOpened && receiver.id == 4 && event.Link.Peer().ID == 3 {
			opening, err := wire.DecodeOpening(event.Message)
			require.NoError(t, err)
			invited = append(invited, opening.ID)
		}
	}
	// All four offers arrive while the queue is busy.
	c.stations[3].node.lateQueue.busyUntil = c.now.Mono + 2*time.Second
	c.setIsolated(3, false)
	c.setIsolated(4, false)
	c.advance(4 * time.Second)
	require.Equal(t, "the number of invitations", len(invited), decisionCount)
	if !slices.IsSortedFunc(invited, func(a, b decision.ID) int { return decision.CompareIDs(b, a) }) {
		t.Errorf("station 4 was invited to %v, expected the newest first", invited)
	}
	for _, trial := range c.trials {
		require.Equal(t, "the level of station 4", trial.members[3].level, trial.threshold+1)
	}
	c.requireEverythingFreed()
}

package dissemination

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueingRelayReportsMissingVotesOnlyOnceTheInvitationsAreDue(t *testing.T) {
	for _, isQueueing := range []bool{false, true} {
		c := startCluster(t, 1)
		c.stations[1].isQueueing = isQueueing
		c.setIsolated(3, true)
		p := parameters{initiator: 1, threshold: 2}
		p.route, p.members = parseRoute("1:123")
		trial := c.open(p)
		c.advance(hopTime)
		r := c.stations[1].node.relays[trial.offer.Spec.ID]
		r.pacer.OfferTime = 4 * time.Second
		isReported := func() bool { return r.members.edges[1].channel.GetSent().Members != 0 }
		c.advance(3 * time.Second)
		require.Equal(t, !isQueueing, isReported(), "the votes are reported within OfferTime")
		c.advance(maxPartialInterval + 2*time.Second)
		require.True(t, isReported(), "the votes are reported after it")
	}
}

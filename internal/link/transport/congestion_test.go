package transport

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestLinkThatBypassesTheRelayFollowsItsIntervalScale(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	e, demand := p.ends[0], scheduler.Demand{Slack: time.Second}
	relay := newLink(e.Transport, e.link.peer)
	relay.load.IntervalScale, relay.loadAt = 2*scheduler.CongestedIntervalScale, p.now.Mono
	e.SetHomeRelay(relay)
	require.Equal(t, "the spacing beside a congested relay", e.redundancy.GetSpacing(&demand, 0, e.link.getIntervalScale(p.now.Mono)), 2*time.Second)
	require.Equal(t, "the spacing once its report is outdated", e.redundancy.GetSpacing(&demand, 0, e.link.getIntervalScale(p.now.Mono+time.Minute)), time.Second)
	require.Equal(t, "the interval scale that the relay is told", relay.getOwnIntervalScale(p.now.Mono), scheduler.MinIntervalScale)
}

func TestCongestedPeerGetsNoCopiesOfEntries(t *testing.T) {
	redundancy := scheduler.NewRedundancy(scheduler.Loss{Probability: 0.2, Fade: 40 * time.Millisecond})
	c := newChannel(&Link{}, 1, false)
	c.item.restart(scheduler.Demand{Assurance: 3})
	c.item.copyCount = 1
	require.Equal(t, "a copy to an idle peer", c.item.needsCopy(&redundancy), true)
	c.link.load.IntervalScale = scheduler.CongestedIntervalScale
	require.Equal(t, "a copy to a congested peer", c.item.needsCopy(&redundancy), false)
	c.out.isFlip = true
	require.Equal(t, "a copy of a level's bit to a congested peer", c.item.needsCopy(&redundancy), true)
	c.out.isFlip, c.item.copyCount = false, 0
	require.Equal(t, "the repeat of a lost entry to a congested peer", c.item.needsCopy(&redundancy), true)
}

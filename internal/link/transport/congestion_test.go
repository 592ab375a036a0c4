package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

func TestLinkThatBypassesTheRelayFollowsItsIntervalScale(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	e, demand := p.ends[0], scheduler.Demand{Slack: time.Second}
	relay := newLink(e.Transport, e.link.peer)
	relay.pacer.load.IntervalScale, relay.pacer.loadAt = 2*scheduler.CongestedIntervalScale, p.now.Mono
	e.SetHomeRelay(relay)
	require.Equal(t, 2*time.Second, e.link.pacer.getFirstSpacing(p.now.Mono, &demand), "the spacing beside a congested relay")
	require.Equal(t, time.Second, e.link.pacer.getFirstSpacing(p.now.Mono+time.Minute, &demand), "the spacing once its report is outdated")
	require.Equal(t, scheduler.MinIntervalScale, relay.pacer.getOwnIntervalScale(p.now.Mono), "the interval scale that the relay is told")
}

func TestCongestedPeerGetsNoCopiesOfEntries(t *testing.T) {
	redundancy := scheduler.NewRedundancy(scheduler.Loss{Probability: 0.2, Fade: 40 * time.Millisecond})
	c := newChannel(&Link{}, 1, false)
	c.item.restart(scheduler.Demand{Assurance: 3})
	c.item.copyCount = 1
	require.True(t, c.item.needsCopy(&redundancy), "a copy to an idle peer")
	c.link.pacer.load.IntervalScale = scheduler.CongestedIntervalScale
	require.False(t, c.item.needsCopy(&redundancy), "a copy to a congested peer")
	c.out.isFlip = true
	require.True(t, c.item.needsCopy(&redundancy), "a copy of a level's bit to a congested peer")
	c.out.isFlip, c.item.copyCount = false, 0
	require.True(t, c.item.needsCopy(&redundancy), "the repeat of a lost entry to a congested peer")
}

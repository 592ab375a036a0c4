package transport

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/scheduler"
)

func TestCongestedPeerGetsNoCopiesOfEntries(t *testing.T) {
	redundancy := scheduler.NewRedundancy(scheduler.Loss{Probability: 0.2, Fade: 40 * time.Millisecond})
	c := newChannel(&Link{}, 1, false)
	c.item.restart(scheduler.Demand{Assurance: 3})
	c.item.copyCount = 1
	require.Equal(t, "a copy to an idle peer", c.item.needsCopy(&redundancy), true)
	c.link.load.IntervalScale = congestedIntervalScale
	require.Equal(t, "a copy to a congested peer", c.item.needsCopy(&redundancy), false)
	c.out.isFlip = true
	require.Equal(t, "a copy of a level's bit to a congested peer", c.item.needsCopy(&redundancy), true)
	c.out.isFlip, c.item.copyCount = false, 0
	require.Equal(t, "the repeat of a lost entry to a congested peer", c.item.needsCopy(&redundancy), true)
}

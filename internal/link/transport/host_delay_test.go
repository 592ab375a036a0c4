package transport

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/link/scheduler"
)

func TestRoundTripStatesTheDelayInBothHosts(t *testing.T) {
	p := newPair(t, 1, cellularLink, conditions{})
	p.openChannel()
	p.advance(time.Second)
	p.ends[0].SetReceiveDelay(4 * time.Millisecond)
	p.ends[1].SetReceiveDelay(8 * time.Millisecond)
	p.ends[0].link.Announce(p.now)
	p.transmit(0)
	p.ends[0].RecordSendDelay(16 * time.Millisecond)
	p.advance(time.Second)
	require.InDelta(t, 0.028, p.ends[0].lastSample.HostDelay.Seconds(), 0.001)
}

func TestBusyHostSpacesFramesUpToTheCopiesOfTheReservedInterval(t *testing.T) {
	const interval = 20 * time.Millisecond
	for _, test := range []struct {
		name                       string
		hostDelay, expectedSpacing time.Duration
		loss                       float64
	}{
		{"idle", 0, interval / 5, math.Exp(-2)},
		{"busy", 2 * time.Millisecond, 10 * time.Millisecond, math.Exp(-2)},
		{"saturated, without loss", time.Second, interval / 5, 0},
		{"saturated, with three copies", time.Second, 3 * interval, math.Exp(-2)},
	} {
		p := newPair(t, 1, cellularLink, conditions{})
		p.ends[0].SetLoss(scheduler.Loss{Probability: test.loss})
		p.ends[0].scheduler.SetHostDelay(test.hostDelay)
		spacing := p.ends[0].link.pacer.getFirstSpacing(p.now.Mono, &scheduler.Demand{Interval: interval})
		require.InEpsilon(t, test.expectedSpacing, spacing, 0.01, test.name)
	}
}

package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

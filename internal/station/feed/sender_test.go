package feed

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

func TestOverdueHeartbeatNeedsNoSpareCapacity(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	now, station := clock.Now{Wall: testTime}, &Station{config: Config{Self: 1, Random: random, RPC: rpc.New(1, random)}}
	s := newSender(now, station, 2)
	for _, expected := range []rpc.Priority{rpc.PriorityNormal, rpc.PriorityUrgent} {
		now.Mono += HeartbeatInterval * 3 / 4
		s.sendReport(now)
		_, found := station.config.RPC.TakePacket(now, expected)
		require.True(t, found, "a packet of priority %d", expected)
	}
}

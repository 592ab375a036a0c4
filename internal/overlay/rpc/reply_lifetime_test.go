package rpc_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

func TestQueuedReplyLastsWhileItsRequestIsRepeated(t *testing.T) {
	caller, server := rpc.New(1, rand.New(rand.NewPCG(1, 0))), rpc.New(2, rand.New(rand.NewPCG(2, 0)))
	var now clock.Now
	_, err := caller.Start(now, rpc.Call{Kind: rpc.KindCentreCall, Peers: []fleet.StationID{2}, Priority: rpc.PriorityUrgent, Timeout: time.Minute})
	require.NoError(t, err)
	request, _ := caller.TakePacket(now, rpc.PriorityUrgent)
	for ; now.Mono < 5*time.Second; now.Mono += time.Second {
		require.NoError(t, server.Receive(now, 1, request.Payload))
		event, _ := server.TakeEvent()
		server.Reply(now, event.Request, nil)
	}
	_, found := server.TakePacket(now, rpc.PriorityUrgent)
	require.True(t, found, "the reply, once the budget allows it")
}

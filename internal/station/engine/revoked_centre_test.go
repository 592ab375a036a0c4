package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// openFromCentre returns the decision that the first of members opens for centre.
func (f *testFleet) openFromCentre(centre int, action string, members ...int) decision.ID {
	call := feed.Call{Operation: feed.OperationOpen, Request: f.buildRequest(members...)}
	call.Request.Action, call.Request.Deadline, call.Request.Vote = action, 30*time.Second, protocol.VoteNone
	for _, member := range members {
		call.Members = append(call.Members, f.world.Stations[member].ID)
	}
	call.MemberNames = feed.DigestNames(f.GetFleet(), call.Members)
	var id rpc.CallID
	f.callEngine(centre, func(now clock.Now, e *engine.Engine) {
		var err error
		call.IssuedAt = now.Wall
		id, err = e.RPC().Start(now, rpc.Call{Kind: rpc.KindCentreCall, Peers: call.Members[:1], Priority: rpc.PriorityUrgent, Timeout: time.Minute, Body: call.Encode(), IsAtMostOnce: true})
		require.NoError(f.t, err)
	})
	f.advance(2 * time.Second)
	index := slices.IndexFunc(f.centreEvents[centre], func(event rpc.Event) bool { return event.Call == id && event.Type == rpc.EventReply })
	require.GreaterOrEqual(f.t, index, 0, "index of the reply")
	reply, err := feed.DecodeReply(f.centreEvents[centre][index].Body)
	require.NoError(f.t, err)
	require.Nil(f.t, reply.Refusal)
	return reply.Entry.ID
}

func TestRevokedCentreKeyEndsTheDecisionsThatItHasOpened(t *testing.T) {
	for name, revoke := range revocations {
		t.Run(name, func(t *testing.T) {
			f := startFleetFrom(t, "stations: 6, towers: 1, centres: 2", nil)
			const revokedCentre, otherCentre = 6, 7
			f.advance(5 * time.Second)
			id, unaffectedID := f.openFromCentre(revokedCentre, "close Q1", 1, 2), f.openFromCentre(otherCentre, "close Q2", 1, 3)
			f.setFleet(reviseFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return revoke(stations, revokedCentre) }), 1)
			f.advanceToDeadline(unaffectedID, decision.ExecuteWindow)
			require.Empty(t, f.executeTimes[id], "executions")
			f.requireNoGo(1, id, decision.ReasonKeyRevoked, 1)
			f.requireExecuted(unaffectedID, 1, 3)
		})
	}
}

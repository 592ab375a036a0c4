package engine_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/station/node"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

var revocations = map[string]func(stations []fleet.Station, index int) []fleet.Station{
	"removed": func(stations []fleet.Station, index int) []fleet.Station {
		return slices.Delete(stations, index, index+1)
	},
	"re-keyed": func(stations []fleet.Station, index int) []fleet.Station {
		stations[index].PublicKey = fleet.PrivateKey{8: 1}.DerivePublicKey()
		return stations
	},
}

// Only one member has the revision, so the relay still carries the claims of the revoked key.
func TestRevokedKeyEndsItsDecisionsThroughALaggingRelay(t *testing.T) {
	for name, revoke := range revocations {
		for _, hasClaimed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", has claimed: ", hasClaimed), func(t *testing.T) {
				f := startFleet(t, 6, fixThreshold(10))
				_, others := f.splitByRole()
				revoked, updated := others[0], others[1]
				openDecision := func(members ...int) decision.ID {
					request := f.buildRequest(members...)
					request.Action, request.Deadline = fmt.Sprint(members), 30*time.Second
					id := f.open(members[0], request)
					require.NoError(t, f.waitForAnswer(id))
					return id
				}
				id, unaffectedID := openDecision(revoked, updated), openDecision(others[2], updated)
				if f.advance(2 * time.Second); hasClaimed {
					f.advanceToCommit(id, 100*time.Millisecond)
				}
				f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return revoke(stations, revoked) }), updated)
				f.advance(time.Second)
				require.Equal(t, hasClaimed, f.getView(updated, id).Status == decision.StatusPending, "is pending")
				f.advanceToDeadline(unaffectedID, decision.ExecuteWindow)
				f.requireNoGo(updated, id, decision.ReasonKeyRevoked, updated)
				f.requireExecuted(unaffectedID, others[2], updated)
			})
		}
	}
}

// The centre reaches the member only through a relay, which has the previous fleet.
func TestRevokedCentreKeyGivesNoOrderThroughALaggingRelay(t *testing.T) {
	for name, revoke := range revocations {
		for _, wiredCount := range []int{0, 2} {
			t.Run(fmt.Sprint(name, ", wired relays: ", wiredCount), func(t *testing.T) {
				f := startFleetFrom(t, fmt.Sprint("stations: 6, towers: 1, centres: 1, wired_relays: ", wiredCount), nil)
				_, others := f.splitByRole()
				member, centre := others[2], len(f.world.Stations)-1
				f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
					return sim.Verdict{Drop: datagram.From == centre && datagram.To == member || datagram.From == member && datagram.To == centre}
				}
				isCallServed := func() bool {
					f.centreEvents[centre] = nil
					f.callEngine(centre, func(now clock.Now, e *engine.Engine) {
						_, err := e.RPC().Start(now, rpc.Call{
							Kind: rpc.KindCentreCall, Peers: []fleet.StationID{f.world.Stations[member].ID}, Priority: rpc.PriorityUrgent, Timeout: 20 * time.Second,
							Body: (&feed.Call{Operation: feed.OperationOpen, IssuedAt: now.Wall}).Encode(), IsAtMostOnce: true,
						})
						require.NoError(t, err)
					})
					f.advance(21 * time.Second)
					return slices.ContainsFunc(f.centreEvents[centre], func(event rpc.Event) bool { return event.Type == rpc.EventReply })
				}
				require.True(t, isCallServed(), "before the revision")
				f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return revoke(stations, centre) }), member)
				require.False(t, isCallServed(), "after the revision")
			})
		}
	}
}

// The initiator and the relay have the previous fleet, so the holder of the revoked key gets a valid seal, and its vote counts.
func TestMemberWithTheRevisionHasNoGoOnTheVoteOfARevokedKey(t *testing.T) {
	for name, revoke := range revocations {
		for _, wiredCount := range []int{0, 2} {
			t.Run(fmt.Sprint(name, ", wired relays: ", wiredCount), func(t *testing.T) {
				f := startFleetFrom(t, fmt.Sprint("stations: 6, towers: 1, wired_relays: ", wiredCount), nil)
				_, others := f.splitByRole()
				initiator, revoked, updated := others[0], others[1], others[2]
				f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return revoke(stations, revoked) }), updated)
				id := f.decide(initiator, revoked, updated)
				require.Empty(t, f.executeTimes[id], "executions")
				f.requireNoGo(initiator, id, decision.ReasonVotesMissing, updated)
				f.requireExecuted(f.decide(initiator, updated), initiator, updated)
			})
		}
	}
}

// All honest members have the new key, so the holder of the old one cannot open its seal, and the unchanged program stays out.
// A valid seal stands for a modified program that votes without the threshold.
func TestLaggingRelayCountsNoVoteOfARevokedKeyThatIgnoresItsSeal(t *testing.T) {
	f := startFleet(t, 6, nil)
	_, others := f.splitByRole()
	initiator, revoked, updated := others[0], others[1], others[2]
	f.setFleet(editFleet(t, f.GetFleet(), func(stations []fleet.Station) []fleet.Station { return revocations["re-keyed"](stations, revoked) }), initiator, updated)
	require.Empty(t, f.executeTimes[f.decide(initiator, revoked, updated)], "executions with the unchanged program")

	sessions, err := session.New(f.world.Stations[initiator].ID, f.world.Stations[initiator].Key, f.GetFleet(), rand.Reader)
	require.NoError(t, err)
	var id decision.ID
	f.callEngine(initiator, func(now clock.Now, e *engine.Engine) {
		id = e.Open(now, f.buildRequest(initiator, revoked, updated)).ID
		require.NoError(t, e.ResealUnsentOffer(id, 1, &node.Node{Fleet: f.GetFleet(), Sessions: mux.New(sessions)}))
	})
	f.advance(testDeadline + decision.ExecuteWindow)
	require.Empty(t, f.executeTimes[id], "executions with a modified program")
}

package actionsync

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc/rpctest"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

const (
	operatorID, observerID fleet.StationID = 4, 5
	stepTime                               = 10 * time.Millisecond
)

var (
	testSpec = decision.Spec{
		ID: decision.NewID(time.Unix(1_800_000_000, 0), 1, [decision.IDRandomBytes]byte{1}), Members: []fleet.StationID{1, 2, 3}, Rounds: 10,
	}
	cancelled = action.State{Cancellations: []decision.ActionCancellation{{ID: decision.CancellationID{1}}}}
)

// testNode is a Table with a disk that holds one action.
type testNode struct {
	*Table
	stored    action.State
	syncError error
	syncCount int
}

// testFleet has three members, a centre that operates and one that observes. Every node has saved a void first attempt.
type testFleet struct {
	*rpctest.Network
	nodes map[fleet.StationID]*testNode
}

func startFleet(t testing.TB) *testFleet {
	var stations []fleet.Station
	for id := range observerID {
		stations = append(stations, fleet.Station{
			ID: id + 1, Name: fmt.Sprint("s", id), PublicKey: fleet.PrivateKey{1: byte(id + 1)}.DerivePublicKey(), Link: fleet.Link{Rate: 1_000_000, Delay: time.Millisecond},
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id+1)), IsCentre: id+1 >= operatorID, CanOperate: id+1 == operatorID,
		})
	}
	nodes, err := fleet.New(stations)
	require.NoError(t, err)
	f := &testFleet{Network: rpctest.NewNetwork(1), nodes: map[fleet.StationID]*testNode{}}
	for _, station := range stations {
		node := &testNode{stored: action.FromSpec(&testSpec)}
		node.stored.Veto(testSpec.ID, decision.ReasonVetoed)
		node.Table = NewTable(station.ID, nodes, f.StartEndpoint(station.ID, func(now clock.Now, event rpc.Event) { node.HandleEvent(now, &event) }))
		f.nodes[station.ID] = node
	}
	return f
}

// advance stands in for the engine.
func (n *testNode) advance(now clock.Now) {
	for _, a := range n.TakeUnreviewed() {
		if a.GetLoadID() != 0 {
			n.CompleteLoad(a, n.stored, nil)
		}
	}
	n.Advance(now, decision.DiskLoss{})
	var batch decision.Batch
	if n.AppendWrites(&batch); len(batch.Actions) > 0 {
		if n.syncCount++; n.syncError == nil {
			n.stored, _ = action.DecodeState(batch.Actions[0].State)
		}
		n.CompleteSync(&batch, n.syncError)
	}
}

func (f *testFleet) run(duration time.Duration) {
	for range duration / stepTime {
		for id := range observerID {
			f.nodes[id+1].advance(f.Now)
		}
		f.RunFor(stepTime)
	}
}

func (f *testFleet) startRound(id fleet.StationID, change action.State) *Round {
	node := f.nodes[id]
	a := node.Acquire(testSpec.GetActionID())
	defer node.Release(a)
	return node.StartRound(f.Now, a, Question{Change: change, Priority: rpc.PriorityUrgent})
}

func TestNodeRepliesOnlyOnceItHasSaved(t *testing.T) {
	f := startFleet(t)
	f.nodes[1].syncError, f.nodes[2].syncError = errors.New("disk full"), errors.New("disk full")
	change := cancelled
	change.Merge(action.FromSpec(&testSpec))
	round := f.startRound(1, change)
	f.run(2 * time.Second)
	require.Equal(t, []fleet.StationID{1, 2}, round.ListSilent(), "silent members while two disks fail")
	f.nodes[1].syncError, f.nodes[2].syncError = nil, nil
	f.run(time.Second)
	require.Empty(t, round.ListSilent(), "silent members")
	require.True(t, f.nodes[2].stored.Covers(cancelled), "the member has saved the cancellation")
}

func TestRoundWithoutNewsWritesNothingAndLeavesNothingInMemory(t *testing.T) {
	f := startFleet(t)
	round := f.startRound(1, action.FromSpec(&testSpec))
	f.run(time.Second)
	require.True(t, round.IsComplete(action.State{}), "the round is complete")
	f.nodes[1].EndRound(round)
	f.run(time.Second)
	for id, node := range f.nodes {
		require.Equal(t, []int{0, 0}, []int{node.syncCount, len(node.actions)}, "syncs and actions in memory at node %d", id)
	}
}

func TestObserverOnlyClosesTheNumberOfAVoidAttempt(t *testing.T) {
	for closed, expected := range map[int]int{1: 1, 2: 0} {
		f, change := startFleet(t), cancelled
		change.Closed = closed
		round := f.startRound(observerID, change)
		f.run(time.Second)
		require.Empty(t, round.ListSilent(), "silent members")
		require.Equal(t, []int{expected, 0}, []int{f.nodes[2].stored.Closed, len(f.nodes[2].stored.Cancellations)}, "Closed and the number of cancellations")
	}
}

func TestMemberForwardsACancellationThatItsCentreCannotComplete(t *testing.T) {
	f := startFleet(t)
	f.Filter = func(from fleet.StationID, packet rpc.Packet) bool { return from != operatorID || packet.Peer == 3 }
	round := f.startRound(operatorID, cancelled)
	f.run(time.Second)
	f.nodes[operatorID].ContinueRound(f.Now, round, SpreadTime, &cancelled)
	f.run(10 * time.Second)
	for _, member := range testSpec.Members {
		require.True(t, f.nodes[member].stored.Covers(cancelled), "member %d has saved the cancellation", member)
	}
}

func TestSavedActionIsReadAgainAlthoughItsIDIsNew(t *testing.T) {
	f := startFleet(t)
	node := f.nodes[2]
	node.Release(node.AcquireNew(testSpec.GetActionID()))
	f.run(stepTime)
	f.startRound(1, cancelled)
	f.run(time.Second)
	require.Empty(t, node.actions, "actions in memory")
	require.ErrorIs(t, node.AcquireNew(testSpec.GetActionID()).CheckLoaded(), decision.ErrPending)
	require.NoError(t, node.AcquireNew(decision.ActionID{1}).CheckLoaded())
}

func FuzzHandleEvent(f *testing.F) {
	var encoder codec.Coder
	body := requestBody{id: testSpec.GetActionID(), needsForwarding: true, state: action.FromSpec(&testSpec)}
	body.code(&encoder)
	f.Add(encoder.Output)
	f.Add(append(encoder.Output, "a field of a later version"...))
	f.Fuzz(func(t *testing.T, body []byte) {
		nodes := startFleet(t)
		nodes.nodes[2].HandleEvent(nodes.Now, &rpc.Event{Type: rpc.EventRequest, Kind: rpc.KindActionState, Peer: 1, Body: body, Request: rpc.Request{Peer: 1}})
		nodes.run(time.Second)
	})
}

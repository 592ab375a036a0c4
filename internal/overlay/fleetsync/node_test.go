package fleetsync

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc/rpctest"
)

const relayID, secondaryID, memberID fleet.StationID = 1, 2, 3

// member is a Node and its host, in a network whose other nodes only answer.
type member struct {
	*rpctest.Network
	node     *Node
	timer    clock.Timer
	refusals []Reason
	// pageCounts has the pages that each server has sent.
	pageCounts map[fleet.StationID]int
	servers    map[fleet.StationID]*Node
}

func startMember(t testing.TB, snapshot *Snapshot) *member {
	m := &member{Network: rpctest.NewNetwork(1), pageCounts: map[fleet.StationID]int{}, servers: map[fleet.StationID]*Node{}}
	endpoint := m.StartEndpoint(memberID, func(now clock.Now, event rpc.Event) {
		m.node.HandleEvent(now, &event)
		m.advanceNode(now)
	})
	m.node, m.timer.Fire = New(m.Now, Config{Self: memberID, Snapshot: snapshot, RPC: endpoint, Random: rand.New(rand.NewPCG(1, 1)),
		ListHeardPeers: func(time.Duration) []fleet.StationID { return nil }}), m.advanceNode
	require.Equal(t, []fleet.StationID{relayID, secondaryID}, m.node.listSources())
	m.advanceNode(m.Now)
	return m
}

func (m *member) advanceNode(now clock.Now) {
	output := m.node.Advance(now)
	for ; output.Update != nil; output = m.node.Advance(now) {
		if snapshot, err := output.Update.Apply(); err != nil {
			m.refusals = append(m.refusals, GetReason(err))
			m.node.RefuseUpdate(now, output.Update)
		} else {
			m.node.SetSnapshot(now, snapshot)
		}
	}
	m.Timers.Set(&m.timer, output.WakeAt)
}

// startServer answers each request with the reply of an honest node that has snapshot, after alter, unless that is nil.
func (m *member) startServer(id fleet.StationID, snapshot *Snapshot, alter func(*reply)) {
	var endpoint *rpc.Endpoint
	server := &Node{config: Config{Self: id}, snapshot: snapshot, downloads: map[fleet.StationID]download{}, start: startState{isComplete: true}}
	m.servers[id] = server
	endpoint = m.StartEndpoint(id, func(now clock.Now, event rpc.Event) {
		var asked request
		_ = codec.DecodePrefix(event.Body, asked.codeFields)
		answer := server.buildReply(now, event.Peer, &asked)
		if answer.page = append([]byte(nil), answer.page...); asked.pageBytes > 0 {
			if m.pageCounts[id]++; alter != nil {
				alter(&answer)
			}
		}
		endpoint.Reply(now, event.Request, codec.Encode(answer.codeFields))
	})
}

func TestPollOfTheSecondaryRelayFindsAWithheldRevision(t *testing.T) {
	base := newSnapshot(t, 12)
	m := startMember(t, base)
	m.startServer(relayID, base, nil)
	m.startServer(secondaryID, base, nil)
	m.RunFor(time.Second)
	require.True(t, m.node.HasCaughtUp())
	next := acceptRevision(t, base, 0)
	m.startServer(secondaryID, next, nil)
	m.RunFor(pollInterval + time.Second)
	require.Equal(t, next.digest, m.node.snapshot.digest)
}

func TestAnnouncedUpdateNeedsNoFetchAndAFalseOneBlocksNone(t *testing.T) {
	base := newSnapshot(t, 12)
	next := acceptRevision(t, base, 0)
	for update, expectedPageCount := range map[string]int{string(next.findUpdate(base.digest)): 0, "forged": 1} {
		m := startMember(t, base)
		m.startServer(secondaryID, base, nil)
		m.startServer(relayID, base, nil)
		m.RunFor(time.Second)
		m.startServer(relayID, next, nil)
		announcement := request{serial: next.Fleet.GetSerial(), base: base.digest, update: []byte(update)}
		for range 2 {
			m.node.HandleEvent(m.Now, &rpc.Event{Type: rpc.EventRequest, Peer: relayID, Body: codec.Encode(announcement.codeFields)})
			m.advanceNode(m.Now)
		}
		m.RunFor(refusalDelay + time.Second)
		require.Equal(t, []any{next.digest, expectedPageCount}, []any{m.node.snapshot.digest, m.pageCounts[relayID]})
	}
}

func TestStartWaitsForBothSourcesOrForOneAndATimeout(t *testing.T) {
	base := newSnapshot(t, 12)
	m := startMember(t, base)
	m.startServer(relayID, base, nil)
	m.RunFor(startTimeout - time.Millisecond)
	require.False(t, m.node.HasCaughtUp())
	m.RunFor(2 * time.Millisecond)
	require.True(t, m.node.HasCaughtUp())

	m = startMember(t, base)
	m.RunFor(time.Hour)
	require.False(t, m.node.HasCaughtUp())
	m.startServer(memberID+1, base, nil)
	m.RunFor(12 * time.Hour)
	require.True(t, m.node.HasCaughtUp(), "an answer of any other station")
}

func TestFalseUpdateIsRefusedAndDoesNotBlockTheTrueOne(t *testing.T) {
	base := newSnapshot(t, 200)
	next := acceptRevision(t, base, 150)
	pageCount := len(next.findUpdate(base.digest))/stationPageBytes + 1
	require.Greater(t, pageCount, 4)
	for name, test := range map[string]struct {
		alter    func(*reply)
		expected Reason
	}{
		"forged": {func(r *reply) {
			if len(r.page) < stationPageBytes {
				r.page[len(r.page)-1] ^= 1
			}
		}, ReasonSignature},
		"truncated": {func(r *reply) { r.page = r.page[:len(r.page)-1] }, ReasonMalformed},
		"oversized": {func(r *reply) { r.update.length = maxUpdateBytes + 1 }, ReasonOversized},
		"replayed":  {func(r *reply) { r.page = encodeUpdate(base, base.Fleet); r.update.length = len(r.page) }, ReasonOutdated},
	} {
		t.Run(name, func(t *testing.T) {
			m := startMember(t, base)
			m.startServer(relayID, next, test.alter)
			m.RunFor(time.Hour)
			require.Equal(t, test.expected, m.refusals[0])
			require.Same(t, base, m.node.snapshot)
			require.LessOrEqual(t, m.pageCounts[relayID], pageCount+int(2*time.Hour/pollInterval), "later polls fetch only the first page")

			m.startServer(secondaryID, next, nil)
			m.RunFor(pollInterval + time.Minute)
			require.Equal(t, next.digest, m.node.snapshot.digest)
		})
	}
}

func TestPeerCannotKeepANodeVerifying(t *testing.T) {
	base := newSnapshot(t, 12)
	m := startMember(t, base)
	m.startServer(relayID, acceptRevision(t, base, 0), func(r *reply) { r.page[len(r.page)-1] ^= 1 })
	for range 600 {
		m.node.compareSerial(relayID, 9)
		m.advanceNode(m.Now)
		m.RunFor(time.Second)
	}
	require.InDelta(t, 15, len(m.refusals), 5)
}

func TestLongUpdateIsFetchedOnceAndSurvivesTheLossOfItsServer(t *testing.T) {
	base := newSnapshot(t, 200)
	next := acceptRevision(t, base, 150)
	pageCount := len(next.findUpdate(base.digest))/stationPageBytes + 1
	for _, isServerLost := range []bool{false, true} {
		m := startMember(t, base)
		m.startServer(relayID, next, nil)
		m.startServer(secondaryID, next, nil)
		for max(m.pageCounts[relayID], m.pageCounts[secondaryID]) < 3 {
			m.RunFor(10 * time.Millisecond)
		}
		if isServerLost && m.pageCounts[relayID] == 3 {
			m.StopEndpoint(relayID)
		} else if isServerLost {
			m.StopEndpoint(secondaryID)
		}
		require.False(t, m.node.HasCaughtUp())
		m.RunFor(pageTimeout + 5*time.Second)
		require.Equal(t, next.digest, m.node.snapshot.digest)
		require.LessOrEqual(t, m.pageCounts[relayID]+m.pageCounts[secondaryID], pageCount+3)
	}
}

func TestRevisionsThatFollowFasterThanATransferDoNotRestartIt(t *testing.T) {
	base := newSnapshot(t, 200)
	m := startMember(t, base)
	m.startServer(relayID, acceptRevision(t, base, 150), nil)
	for range 10 {
		m.RunFor(400 * time.Millisecond)
		m.servers[relayID].snapshot = acceptRevision(t, m.servers[relayID].snapshot, 0)
	}
	require.NotSame(t, base, m.node.snapshot)
	m.RunFor(pollInterval)
	require.Equal(t, m.servers[relayID].snapshot.digest, m.node.snapshot.digest)
}

func TestRelayedReplyIsNoAnswer(t *testing.T) {
	base := newSnapshot(t, 12)
	m := startMember(t, base)
	m.startServer(relayID, base, nil)
	m.Filter = func(from fleet.StationID, packet rpc.Packet) bool {
		if from == relayID {
			require.True(t, rpc.IsDirectPacket(packet.Payload))
			packet.Payload[0] = byte(packet.Priority)
		}
		return true
	}
	m.RunFor(time.Minute)
	require.False(t, m.node.HasCaughtUp())
}

// FuzzMessages gives body to a node as every reply of its relay, and as a request.
func FuzzMessages(f *testing.F) {
	base := newSnapshot(f, 12)
	next := acceptRevision(f, base, 1)
	update := next.findUpdate(base.digest)
	f.Add(codec.Encode((&reply{serial: 2, update: updateID{len(update), next.digest}, page: update}).codeFields))
	f.Add(codec.Encode((&request{pageBytes: 100, offset: 3, base: base.digest}).codeFields))
	f.Fuzz(func(t *testing.T, body []byte) {
		m := startMember(t, base)
		var relay *rpc.Endpoint
		relay = m.StartEndpoint(relayID, func(now clock.Now, event rpc.Event) {
			if event.Type == rpc.EventRequest {
				relay.Reply(now, event.Request, body)
			}
		})
		_, _ = relay.Start(m.Now, rpc.Call{Kind: rpc.KindFleet, Peers: []fleet.StationID{memberID}, Body: body, IsDirect: true, Timeout: time.Second})
		m.RunFor(3 * time.Second)
		require.Contains(t, []digest{base.digest, next.digest}, m.node.snapshot.digest)
	})
}

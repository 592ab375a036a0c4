package rpc_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc/rpctest"
)

const callerID fleet.StationID = 100

type stationIDs = []fleet.StationID

// fixture has a caller, and servers with IDs from 1. A server's behaviour is 'r' to echo the body, 'd' to decline,
// 'u' to reject, or '-' to stay silent.
type fixture struct {
	*rpctest.Network
	t          *testing.T
	caller     *rpc.Endpoint
	servers    map[fleet.StationID]*rpc.Endpoint
	peers      stationIDs
	behaviours []byte
	// events are those of the caller, requests those of the servers, and packets those that the caller has sent.
	events, requests []rpc.Event
	packets          []rpc.Packet
	doneAt           time.Duration
}

func newFixture(t *testing.T, behaviours string) *fixture {
	f := &fixture{Network: rpctest.NewNetwork(1), t: t, servers: map[fleet.StationID]*rpc.Endpoint{}, behaviours: []byte(behaviours)}
	f.startCaller()
	for index := range behaviours {
		id := fleet.StationID(index + 1)
		f.peers = append(f.peers, id)
		f.servers[id] = f.StartEndpoint(id, func(now clock.Now, event rpc.Event) {
			f.requests = append(f.requests, event)
			switch f.behaviours[index] {
			case 'r':
				f.servers[id].Reply(now, event.Request, event.Body)
			case 'd':
				f.servers[id].Decline(now, event.Request, event.Body)
			case 'u':
				f.servers[id].Reject(now, event.Request)
			}
		})
	}
	f.Filter = func(from fleet.StationID, packet rpc.Packet) bool {
		if from == callerID {
			f.packets = append(f.packets, packet)
		}
		return true
	}
	return f
}

func (f *fixture) startCaller() {
	f.caller = f.StartEndpoint(callerID, func(now clock.Now, event rpc.Event) {
		if event.Type == rpc.EventRequest {
			f.caller.Reply(now, event.Request, event.Body)
			return
		}
		if f.events = append(f.events, event); event.Type == rpc.EventDone {
			f.doneAt = now.Mono
		}
	})
}

// startCall defaults to all servers and a timeout of 5 s.
func (f *fixture) startCall(call rpc.Call) rpc.CallID {
	if call.Peers == nil {
		call.Peers = f.peers
	}
	if call.Timeout == 0 {
		call.Timeout = 5 * time.Second
	}
	id, err := f.caller.Start(f.Now, call)
	require.NoError(f.t, err)
	return id
}

func (f *fixture) listEvents(eventType rpc.EventType) (events []rpc.Event) {
	for _, event := range f.events {
		if event.Type == eventType {
			events = append(events, event)
		}
	}
	return events
}

func TestCallEndsAtItsRepliesOrItsTimeout(t *testing.T) {
	const roundTrip, timeout = 100 * time.Millisecond, 5 * time.Second
	failover := rpc.Call{EndsAtFirstOK: true, Stagger: time.Second}
	for name, test := range map[string]struct {
		behaviours string
		call       rpc.Call
		doneAt     time.Duration
		silent     stationIDs
	}{
		"all reply or decline":     {"rdr", rpc.Call{}, roundTrip, nil},
		"one is silent":            {"r-r", rpc.Call{}, timeout, stationIDs{2}},
		"one lacks the kind":       {"rur", rpc.Call{}, roundTrip, nil},
		"no peer":                  {"", rpc.Call{}, 0, nil},
		"the caller is a peer":     {"r", rpc.Call{Peers: stationIDs{callerID, 1, 1}}, roundTrip, nil},
		"one reply suffices":       {"-r-", rpc.Call{EndsAtFirstOK: true}, roundTrip, stationIDs{1, 3}},
		"a decline does not":       {"du-", rpc.Call{EndsAtFirstOK: true}, timeout, stationIDs{3}},
		"failover after silence":   {"-rr", failover, time.Second + roundTrip, stationIDs{1}},
		"failover after a decline": {"drr", failover, 2 * roundTrip, nil},
		"all decline":              {"dd", failover, 2 * roundTrip, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.behaviours)
			test.call.Kind, test.call.Owner = rpc.KindTime, name
			id := f.startCall(test.call)
			f.RunFor(time.Minute)
			expected := rpc.Event{Type: rpc.EventDone, Kind: rpc.KindTime, Call: id, Owner: name, Silent: test.silent}
			require.Equal(t, []rpc.Event{expected}, f.listEvents(rpc.EventDone))
			require.Equal(t, expected, f.events[len(f.events)-1])
			require.Equal(t, test.doneAt, f.doneAt)
			require.Equal(t, clock.Never, f.caller.GetWakeTime(), "a timer outlives the call")
		})
	}
}

func TestEveryCallGetsItsOwnRepliesUnderLoss(t *testing.T) {
	f := newFixture(t, "rrrrr")
	f.Loss = 0.4
	random := rand.New(rand.NewPCG(1, 2))
	const callCount = 300
	for index := range callCount {
		body := bytes.Repeat(fmt.Append(nil, index, " "), 1+random.IntN(8)*random.IntN(30))
		f.startCall(rpc.Call{
			Kind: rpc.Kind(index), Body: body, Owner: body, Priority: rpc.Priorities[index%len(rpc.Priorities)], Timeout: clock.Never,
			IsTimed: random.IntN(2) == 0, IsAtMostOnce: random.IntN(2) == 0, IsDirect: random.IntN(2) == 0,
		})
		f.RunFor(time.Duration(random.IntN(20)) * time.Millisecond)
	}
	f.RunFor(time.Hour)
	require.Len(t, f.listEvents(rpc.EventDone), callCount)
	require.Len(t, f.listEvents(rpc.EventReply), callCount*len(f.peers))
	for _, reply := range f.listEvents(rpc.EventReply) {
		require.Equal(t, reply.Owner, reply.Body)
	}
	require.Equal(t, clock.Never, f.caller.GetWakeTime())
}

func TestCallsAndRepliesSharePackets(t *testing.T) {
	f := newFixture(t, "r")
	packetCount, byteCount := 0, 0
	f.Filter = func(_ fleet.StationID, packet rpc.Packet) bool {
		require.LessOrEqual(t, len(packet.Payload), 400)
		packetCount, byteCount = packetCount+1, byteCount+len(packet.Payload)
		return true
	}
	for range 30 {
		f.startCall(rpc.Call{Body: make([]byte, 20)})
	}
	f.RunFor(time.Second)
	require.Len(t, f.listEvents(rpc.EventReply), 30)
	require.Equal(t, 4, packetCount)
	require.LessOrEqual(t, byteCount, 2*30*(20+4))
}

func TestDeferredReplyOfRequestThatIsDeliveredOnce(t *testing.T) {
	f := newFixture(t, "-")
	f.startCall(rpc.Call{IsAtMostOnce: true, IsTimed: true, Timeout: 20 * time.Second})
	f.RunFor(3 * time.Second)
	require.Greater(t, len(f.packets), 3)
	f.Loss = 1
	f.servers[1].Reply(f.Now, f.requests[0].Request, []byte("saved"))
	f.RunFor(time.Second)
	require.Empty(t, f.events)
	f.Loss = 0
	f.RunFor(3 * time.Second)
	require.Len(t, f.requests, 1)
	require.Equal(t, "saved", string(f.events[0].Body))

	f.Deliver(callerID, f.packets[0], rpc.ReplyRetention-f.Now.Mono)
	f.RunFor(time.Minute)
	require.Len(t, f.requests, 1, "a late copy within ReplyRetention")
}

func TestReplyMatchesOnlyItsProcessAndPeer(t *testing.T) {
	f := newFixture(t, "--")
	f.startCall(rpc.Call{Peers: stationIDs{1}})
	f.RunFor(100 * time.Millisecond)
	f.servers[2].Reply(f.Now, f.requests[0].Request, nil)
	f.RunFor(100 * time.Millisecond)
	require.Empty(t, f.events, "the reply of another peer")

	f.startCaller()
	f.startCall(rpc.Call{Peers: stationIDs{1}})
	f.RunFor(100 * time.Millisecond)
	f.servers[1].Reply(f.Now, f.requests[0].Request, nil)
	f.RunFor(100 * time.Millisecond)
	require.Empty(t, f.events, "the reply to the previous process")
}

func TestSentAtNamesTheAnsweredTransmission(t *testing.T) {
	for _, isTimed := range []bool{false, true} {
		f := newFixture(t, "-")
		f.startCall(rpc.Call{IsTimed: isTimed})
		f.RunFor(3 * time.Second)
		f.servers[1].Reply(f.Now, f.requests[1].Request, nil)
		f.RunFor(time.Second)
		if isTimed {
			require.InDelta(t, 0.5625, f.events[0].SentAt.Seconds(), 0.0625)
		} else {
			require.Zero(t, f.events[0].SentAt)
		}
	}
}

func TestCancelRemovesRequestsAndPendingEvents(t *testing.T) {
	f := newFixture(t, "r")
	f.caller.Cancel(f.startCall(rpc.Call{}))
	f.caller.Cancel(f.startCall(rpc.Call{Peers: stationIDs{}}))
	f.caller.Cancel(0)
	f.RunFor(time.Minute)
	require.Empty(t, f.packets)
	require.Empty(t, f.events)
}

func TestRetransmissionCanBeChangedAndExpedited(t *testing.T) {
	f := newFixture(t, "-")
	id := f.startCall(rpc.Call{Body: []byte("old"), RetryInterval: time.Minute})
	require.True(t, f.caller.IsQueued(id))
	f.RunFor(time.Second)
	require.False(t, f.caller.IsQueued(id))
	f.behaviours[0] = 'r'
	f.caller.SetBody(id, []byte("new"))
	f.caller.Expedite(id, 2*time.Second)
	f.RunFor(time.Minute)
	require.Equal(t, "new", string(f.events[0].Body))
	require.Equal(t, 2100*time.Millisecond, f.doneAt)
}

func TestDelayHoldsRequestsButNoReplies(t *testing.T) {
	f := newFixture(t, "r")
	f.caller.DelayRequests(f.Now, &rpc.Packet{Peer: 1}, time.Second)
	f.startCall(rpc.Call{})
	_, err := f.servers[1].Start(f.Now, rpc.Call{Peers: stationIDs{callerID}, Timeout: time.Minute})
	require.NoError(t, err)
	f.RunFor(time.Second / 2)
	require.Equal(t, rpc.EventReply, f.requests[0].Type)
	f.RunFor(time.Minute)
	require.Equal(t, 1100*time.Millisecond, f.doneAt)
}

func TestLongRepliesShortenPackets(t *testing.T) {
	f := newFixture(t, "r")
	for range 9 {
		f.startCall(rpc.Call{Priority: rpc.PriorityBulk, ReplyBytes: 100})
	}
	f.RunFor(time.Second)
	require.Len(t, f.packets, 3)
	require.Equal(t, 300, f.packets[0].ReplyBytes)
}

func TestReplyToACancelledRequestOpensTheWindow(t *testing.T) {
	f := newFixture(t, "r")
	id := f.startCall(rpc.Call{Priority: rpc.PriorityBulk})
	f.RunFor(70 * time.Millisecond)
	f.caller.Cancel(id)
	f.startCall(rpc.Call{Priority: rpc.PriorityBulk})
	f.RunFor(time.Minute)
	require.Less(t, f.doneAt, 400*time.Millisecond)
}

func TestSilentPeerGetsOneBulkProbeAtATime(t *testing.T) {
	f := newFixture(t, "-")
	for range 100 {
		f.startCall(rpc.Call{Priority: rpc.PriorityBulk, Body: make([]byte, 30), Timeout: clock.Never})
	}
	f.RunFor(10 * time.Minute)
	require.False(t, f.caller.IsResponsive(1))
	require.Less(t, len(f.packets), 30)
	require.Less(t, len(f.packets[len(f.packets)-1].Payload), 40)

	f.behaviours[0] = 'r'
	f.servers[1].Notify(f.Now, callerID, rpc.KindTime, nil, rpc.PriorityNormal)
	f.RunFor(3 * time.Second)
	require.Len(t, f.listEvents(rpc.EventDone), 100, "after any message of the peer")
}

func TestPeersTakeTurnsAndPrioritiesAreSeparate(t *testing.T) {
	f := newFixture(t, "rr")
	for range 3 {
		f.startCall(rpc.Call{Peers: stationIDs{1}, Body: make([]byte, 300)})
	}
	f.startCall(rpc.Call{Peers: stationIDs{2}})
	f.startCall(rpc.Call{Peers: stationIDs{1}, Priority: rpc.PriorityUrgent})
	takePeers := func(priority rpc.Priority) (peers stationIDs) {
		for packet, found := f.caller.TakePacket(f.Now, priority); found; packet, found = f.caller.TakePacket(f.Now, priority) {
			peers = append(peers, packet.Peer)
		}
		return peers
	}
	require.Equal(t, stationIDs{1}, takePeers(rpc.PriorityUrgent))
	require.Equal(t, stationIDs{1, 2, 1, 1}, takePeers(rpc.PriorityNormal))
}

func TestQueuesAreBounded(t *testing.T) {
	f := newFixture(t, "-")
	_, err := f.caller.Start(f.Now, rpc.Call{Peers: f.peers, Body: make([]byte, rpc.MaxBodyBytes+1)})
	require.ErrorIs(t, err, rpc.ErrBodyTooLong)
	var id, lastID rpc.CallID
	for err = nil; err == nil; id, err = f.caller.Start(f.Now, rpc.Call{Peers: f.peers, Priority: rpc.PriorityBulk}) {
		lastID = id
		require.Less(t, id, rpc.CallID(1<<16))
	}
	require.ErrorIs(t, err, rpc.ErrQueueFull)
	f.startCall(rpc.Call{Priority: rpc.PriorityUrgent})
	f.caller.Cancel(lastID)
	f.startCall(rpc.Call{Priority: rpc.PriorityBulk})

	server := f.servers[1]
	for range 1000 {
		server.Notify(f.Now, callerID, rpc.KindTime, make([]byte, rpc.MaxBodyBytes), rpc.PriorityNormal)
	}
	sentCount := 0
	for ; server.HasPacket(rpc.PriorityNormal); sentCount++ {
		server.TakePacket(f.Now, rpc.PriorityNormal)
	}
	require.InDelta(t, 65, sentCount, 2)
	server.Notify(f.Now, callerID, rpc.KindTime, nil, rpc.PriorityNormal)
	_, found := server.TakePacket(clock.Now{Mono: time.Minute}, rpc.PriorityNormal)
	require.False(t, found, "an expired message")
}

func TestUnknownFlagsAndMessageTypesAreSkipped(t *testing.T) {
	f := newFixture(t, "")
	require.NoError(t, f.caller.Receive(f.Now, 1, []byte{0xf3, 2<<3 | 7, 0xff, 0xff, 3 << 3, 0x81, 0x01, 'x', 6, 0xff}))
	f.RunFor(0)
	require.Equal(t, []rpc.Event{{Type: rpc.EventNotification, Kind: 129, Peer: 1, Body: []byte("x")}}, f.events)
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{0x81, 7<<3 | 1, 1, 2, 3, 4, 5, 1, 'x', 3<<3 | 2, 2, 1, 'y', 3, 1, 2, 3, 4, 5})
	f.Fuzz(func(t *testing.T, payload []byte) {
		endpoint := rpc.New(1, rand.New(rand.NewPCG(1, 1)))
		if endpoint.Receive(clock.Now{}, 2, payload) != nil {
			require.False(t, endpoint.HasEvent())
		}
		for event, found := endpoint.TakeEvent(); found; event, found = endpoint.TakeEvent() {
			if event.Type == rpc.EventRequest {
				endpoint.Reply(clock.Now{}, event.Request, event.Body)
			}
		}
		for _, priority := range rpc.Priorities {
			if packet, found := endpoint.TakePacket(clock.Now{}, priority); found {
				require.NoError(t, endpoint.Receive(clock.Now{}, 2, packet.Payload))
			}
		}
	})
}

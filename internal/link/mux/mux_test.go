package mux

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/session"
	_ "github.com/pelham-grid/gonogo/internal/testbed/fixedseed"
)

const (
	member, firstRelay, secondRelay fleet.StationID = 1, 2, 3
	// farAnchor takes the most bytes.
	farAnchor = fleet.MaxStationID
)

var (
	homeCell, otherCell = fleet.NewCellID(firstRelay, member), fleet.NewCellID(firstRelay, farAnchor)
	secondaryCell       = fleet.NewCellID(secondRelay, member)
	allNodes            = []fleet.StationID{member, firstRelay, homeCell, otherCell, secondaryCell}
)

// linkID names the state of one link between two resets.
type linkID struct {
	From, To                fleet.StationID
	Incarnation, ResetCount int
}

// testFrame is the JSON plaintext of a frame.
type testFrame struct {
	Link    linkID
	Counter uint64
}

type node struct {
	*Endpoint
	inbox       []Delivery
	resetCounts map[fleet.StationID]int
}

type process struct {
	*Mux
	incarnation int
	nodes       map[fleet.StationID]*node
	bundles     map[fleet.StationID]*Bundle
}

type datagram struct {
	from, to fleet.StationID
	payload  []byte
}

// cluster is a member and two wired relays. It fails the test on a frame that reaches the wrong node, arrives twice, or
// joins a link to a second state of its peer.
type cluster struct {
	t         require.TestingT
	fleet     *fleet.Fleet
	random    *rand.ChaCha8
	now       time.Duration
	processes map[fleet.StationID]*process
	inFlight  []datagram
	accepted  map[testFrame]bool
	// receivers and senders pair the two ends of each link.
	receivers, senders map[linkID]linkID
}

func makeKey(id fleet.StationID) fleet.PrivateKey { return fleet.PrivateKey{1: byte(id)} }

func newCluster(t require.TestingT) *cluster {
	var stations []fleet.Station
	for id := member; id <= secondRelay; id++ {
		stations = append(stations, fleet.Station{
			ID: id, Name: string('a' + rune(id)), PublicKey: makeKey(id).DerivePublicKey(), RelayOnly: id != member,
			Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(id)}), 7400), Link: fleet.Link{Rate: fleet.Mbit},
		})
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	c := &cluster{
		t: t, fleet: f, random: rand.NewChaCha8([32]byte{}), processes: map[fleet.StationID]*process{},
		accepted: map[testFrame]bool{}, receivers: map[linkID]linkID{}, senders: map[linkID]linkID{},
	}
	for id := member; id <= secondRelay; id++ {
		c.start(id)
	}
	return c
}

func (c *cluster) start(id fleet.StationID) {
	sessions, err := session.New(id, makeKey(id), c.fleet, c.random)
	require.NoError(c.t, err)
	p := &process{Mux: New(sessions), nodes: map[fleet.StationID]*node{}, bundles: map[fleet.StationID]*Bundle{firstRelay: {}, secondRelay: {}}}
	if previous := c.processes[id]; previous != nil {
		p.incarnation = previous.incarnation + 1
	}
	if c.processes[id] = p; id != member {
		p.EnableCells()
	}
}

func (c *cluster) getNode(id fleet.StationID) *node {
	p := c.processes[id.GetProcess()]
	if p.nodes[id] == nil {
		p.nodes[id] = &node{Endpoint: p.GetRoot(), resetCounts: map[fleet.StationID]int{}}
		if id.IsCell() {
			p.nodes[id].Endpoint = p.NewEndpoint(id)
		}
	}
	return p.nodes[id]
}

// reopen makes a cell node lose its links and its inbox.
func (c *cluster) reopen(id fleet.StationID) {
	n := c.getNode(id)
	n.Reopen()
	n.inbox = nil
	for _, peer := range allNodes {
		n.resetCounts[peer]++
	}
}

func (c *cluster) getLinkID(from, to fleet.StationID) linkID {
	return linkID{from, to, c.processes[from.GetProcess()].incarnation, c.getNode(from).resetCounts[to]}
}

func (c *cluster) transmit(from, to fleet.StationID, payload []byte) {
	if payload != nil {
		c.inFlight = append(c.inFlight, datagram{from.GetProcess(), to.GetProcess(), slices.Clone(payload)})
	}
}

func (c *cluster) initiate(from, to fleet.StationID) {
	c.now += sharedInitiationInterval
	c.transmit(from, to, c.getNode(from).Initiate(c.now, to, nil))
}

// sendFrame returns the bytes that the frame has grown by, besides session.Overhead.
func (c *cluster) sendFrame(from, to fleet.StationID) (overhead int) {
	p, n := c.processes[from.GetProcess()], c.getNode(from)
	frame, err := json.Marshal(testFrame{c.getLinkID(from, to), n.GetNextCounter(to)})
	require.NoError(c.t, err)
	payload := n.Encrypt(to, nil, frame)
	if payload == nil {
		return 0
	}
	switch entry, found := n.FindEntry(to, payload); {
	case !found:
		c.transmit(from, to, payload)
		return len(payload) - len(frame) - session.Overhead
	case entry.IsLocal():
		c.post(p.DeliverLocally(&entry, netip.AddrPort{}))
	case !p.bundles[to.GetProcess()].Add(&entry):
		c.flush(from.GetProcess(), to.GetProcess())
		require.True(c.t, p.bundles[to.GetProcess()].Add(&entry), "entry fits an empty bundle")
	}
	return len(payload) - len(frame)
}

func (c *cluster) flush(from, to fleet.StationID) {
	if p := c.processes[from]; !p.bundles[to].IsEmpty() {
		c.transmit(from, to, p.Flush(p.bundles[to], nil))
	}
}

func (c *cluster) post(d Delivery) {
	d.Payload, d.Reply = slices.Clone(d.Payload), slices.Clone(d.Reply)
	n := c.getNode(d.Node)
	n.inbox = append(n.inbox, d)
}

func (c *cluster) deliver(d datagram) {
	for _, delivery := range c.processes[d.to].Receive(c.now, c.fleet.FindByID(d.from).Address, d.payload) {
		c.post(delivery)
	}
}

func (c *cluster) runNode(id fleet.StationID) {
	n := c.getNode(id)
	for _, delivery := range n.inbox {
		received, err := n.Accept(&delivery)
		if received.PeerRestarted {
			n.resetCounts[received.Peer]++
		}
		switch {
		case errors.Is(err, ErrOldEpoch):
			c.sendFrame(id, received.Peer)
		case err != nil:
		case received.Kind == session.KindReply:
			c.transmit(id, received.Peer, received.Reply)
		case received.Kind == session.KindResponse:
			c.sendFrame(id, received.Peer)
		case received.Kind == session.KindTransport:
			c.checkFrame(id, &received)
		}
	}
	n.inbox = nil
}

func (c *cluster) checkFrame(receiver fleet.StationID, received *session.Received) {
	var frame testFrame
	require.NoError(c.t, json.Unmarshal(received.Payload, &frame))
	require.Equal(c.t, []any{frame.Link.From, frame.Link.To, frame.Counter}, []any{received.Peer, receiver, received.Counter}, "sender, receiver and counter")
	require.False(c.t, c.accepted[frame], "frame %v was accepted before", frame)
	c.accepted[frame] = true
	local := c.getLinkID(receiver, received.Peer)
	if earlier, found := c.receivers[frame.Link]; found {
		require.Equal(c.t, earlier, local, "receiver of link %v", frame.Link)
	}
	if earlier, found := c.senders[local]; found {
		require.Equal(c.t, earlier, frame.Link, "sender of link %v", local)
	}
	c.receivers[frame.Link], c.senders[local] = local, frame.Link
}

// settle delivers everything in order, and runs every node except stalled.
func (c *cluster) settle(stalled ...fleet.StationID) {
	for range 6 {
		c.flush(firstRelay, secondRelay)
		c.flush(secondRelay, firstRelay)
		datagrams := c.inFlight
		c.inFlight = nil
		for _, d := range datagrams {
			c.deliver(d)
		}
		for _, id := range append(allNodes, secondRelay) {
			if !slices.Contains(stalled, id) {
				c.runNode(id)
			}
		}
	}
}

func (c *cluster) connect(from, to fleet.StationID, stalled ...fleet.StationID) {
	c.initiate(from, to)
	c.settle(stalled...)
}

// countAccepted sends one frame, and returns how many frames have been accepted in consequence.
func (c *cluster) countAccepted(from, to fleet.StationID, stalled ...fleet.StationID) int {
	before := len(c.accepted)
	c.sendFrame(from, to)
	c.settle(stalled...)
	return len(c.accepted) - before
}

func TestMemberPaysNoBytesForItsCell(t *testing.T) {
	for name, ends := range map[string][2]fleet.StationID{"member initiates": {member, homeCell}, "cell initiates": {homeCell, member}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			for range 2 {
				c.connect(ends[0], ends[1])
				require.Equal(t, []int{0, 0}, []int{c.sendFrame(member, homeCell), c.sendFrame(homeCell, member)}, "overhead in each direction")
				require.Equal(t, 3, c.countAccepted(member, homeCell), "accepted frames")
				c.start(ends[0].GetProcess())
			}
		})
	}
}

// A duplicate shows its link that a second path works.
func TestDuplicateReachesTheNodeOfItsOriginal(t *testing.T) {
	c := newCluster(t)
	c.connect(member, homeCell)
	for _, ends := range [][2]fleet.StationID{{member, homeCell}, {homeCell, member}} {
		c.sendFrame(ends[0], ends[1])
		sent := c.inFlight[0]
		c.settle()
		deliveries := c.processes[sent.to].Receive(c.now, netip.AddrPort{}, sent.payload)
		require.Len(t, deliveries, 1)
		require.ErrorIs(t, deliveries[0].Err, session.ErrReplay)
		require.Equal(t, ends, [2]fleet.StationID{deliveries[0].Peer, deliveries[0].Node}, "sender and receiver of the duplicate")
	}
}

func TestSecondNodeSharesTheSession(t *testing.T) {
	c := newCluster(t)
	c.connect(member, homeCell)
	c.sendFrame(member, homeCell)
	require.LessOrEqual(t, c.sendFrame(member, otherCell), MaxOverhead, "overhead of another stream")
	require.Equal(t, 2, c.sendFrame(member, homeCell), "overhead of the default stream afterwards")
	require.Equal(t, 4, c.countAccepted(otherCell, member), "accepted frames")
	require.Equal(t, homeCell, c.getNode(member).ChooseNode(firstRelay), "node with the most frames")
}

func TestFramesForAWiredRelayShareADatagram(t *testing.T) {
	c := newCluster(t)
	c.connect(homeCell, secondaryCell)
	for _, from := range []fleet.StationID{homeCell, otherCell, firstRelay} {
		c.sendFrame(from, secondaryCell)
	}
	c.flush(firstRelay, secondRelay)
	require.Len(t, c.inFlight, 1, "datagrams")
	require.Equal(t, 4, c.countAccepted(secondaryCell, otherCell), "accepted frames")
}

// A cell may be running, or waiting for a processor, while another completes a handshake with the peer's next process.
func TestCellSendsNothingToARestartedPeerBeforeItsReset(t *testing.T) {
	for _, peer := range []fleet.StationID{member, secondaryCell} {
		c := newCluster(t)
		c.connect(homeCell, peer)
		require.Equal(t, 1, c.countAccepted(otherCell, peer), "frames before the restart")
		c.start(peer.GetProcess())
		c.connect(homeCell, peer, otherCell)
		require.Zero(t, c.countAccepted(otherCell, peer, otherCell), "frames before the reset")
		c.runNode(otherCell)
		require.Equal(t, 1, c.countAccepted(otherCell, peer), "frames after the reset")
	}
}

func TestPeerOfAReopenedCellStartsANewLink(t *testing.T) {
	for _, peer := range []fleet.StationID{member, otherCell, secondaryCell} {
		c := newCluster(t)
		c.connect(homeCell, peer)
		require.Equal(t, []int{1, 1}, []int{c.countAccepted(homeCell, peer), c.countAccepted(peer, homeCell)}, "frames before Reopen")
		c.reopen(homeCell)
		require.Equal(t, 1, c.countAccepted(peer, homeCell), "frames after one of the old epoch")
		require.Equal(t, 1, c.getNode(peer).resetCounts[homeCell], "resets at the peer")
		require.Equal(t, 1, c.countAccepted(peer, homeCell), "frames of the new epoch")
	}
}

func TestStationCreatesFewStreams(t *testing.T) {
	c := newCluster(t)
	c.connect(member, homeCell)
	relay := c.processes[firstRelay]
	for anchor := range fleet.StationID(1000) {
		relay.Receive(c.now, netip.AddrPort{}, c.getNode(member).Encrypt(fleet.NewCellID(firstRelay, 100+anchor), nil, []byte{0}))
	}
	require.Len(t, relay.peers[member].streams, relay.endpointCount+spareStreamCount)
}

func TestLinksNeverMixUnderLossReorderingAndRestarts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, nodes := newCluster(t), rapid.SampledFrom(allNodes)
		drawPair := func() (from, to fleet.StationID) {
			pair := rapid.SliceOfNDistinct(nodes, 2, 2, rapid.ID).Draw(t, "pair")
			return pair[0], pair[1]
		}
		c.connect(member, homeCell)
		c.connect(homeCell, secondaryCell)
		t.Repeat(map[string]func(*rapid.T){
			"send": func(*rapid.T) { c.sendFrame(drawPair()) },
			"send on every link": func(*rapid.T) {
				for _, from := range allNodes {
					for _, to := range allNodes {
						if from != to {
							c.sendFrame(from, to)
						}
					}
				}
			},
			"initiate": func(*rapid.T) { c.initiate(drawPair()) },
			"deliver a copy": func(t *rapid.T) {
				if len(c.inFlight) > 0 {
					c.deliver(rapid.SampledFrom(c.inFlight).Draw(t, "datagram"))
				}
			},
			"lose":   func(*rapid.T) { c.inFlight = c.inFlight[len(c.inFlight)/2:] },
			"settle": func(t *rapid.T) { c.settle(nodes.Draw(t, "stalled")) },
			"reopen": func(t *rapid.T) {
				c.reopen(rapid.SampledFrom([]fleet.StationID{homeCell, otherCell, secondaryCell}).Draw(t, "cell"))
			},
			"restart and connect": func(t *rapid.T) {
				from, to := drawPair()
				held := c.inFlight
				c.inFlight = nil
				c.start(from.GetProcess())
				c.connect(from, to, nodes.Draw(t, "stalled"))
				c.inFlight = append(c.inFlight, held...)
			},
		})
	})
}

func FuzzPayloadReader(f *testing.F) {
	first := entry{anchors: session.Stream{Local: 1, Remote: farAnchor}, counter: 300, frame: []byte{1, 2}}
	f.Add(first.appendTo(first.appendTo([]byte{entriesPrefix})), uint64(7))
	f.Add([]byte{offsetPrefix, 8, 0}, uint64(7))
	f.Add([]byte{}, uint64(0))
	f.Fuzz(func(t *testing.T, payload []byte, counter uint64) {
		reader, totalBytes := newPayloadReader(&session.Received{Payload: payload, Counter: counter}), 0
		for reader.hasEntry() {
			e, entryBytes, err := reader.readEntry()
			if totalBytes += entryBytes; err != nil {
				return
			}
			require.LessOrEqual(t, max(e.anchors.Local, e.anchors.Remote), fleet.MaxStationID, "anchor")
			require.True(t, reader.prefix == entriesPrefix || e.counter <= counter, "counter %d is above the session's %d", e.counter, counter)
		}
		require.Equal(t, len(payload), totalBytes, "bytes of all entries")
	})
}

func TestWiredRelaysTolerateLongReordering(t *testing.T) {
	c := newCluster(t)
	c.connect(homeCell, secondaryCell)
	for range 5000 {
		c.sendFrame(homeCell, secondaryCell)
		c.flush(firstRelay, secondRelay)
	}
	slices.Reverse(c.inFlight)
	require.Equal(t, 5001, c.countAccepted(homeCell, secondaryCell), "accepted frames")
}

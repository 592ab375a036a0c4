package link

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/session"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	testInterval = 10 * time.Millisecond
	testRate     = 256 * fleet.Kbit
	testDelay    = 20 * time.Millisecond
)

// testNode is one station: its transport, and the Host and Owner that record what the transport reports.
type testNode struct {
	*Transport
	id  fleet.StationID
	key fleet.PrivateKey
	// natAddress, if valid, is the source of the node's datagrams and a second address that reaches it.
	natAddress netip.AddrPort
	wakeAt     time.Duration
	// values holds the highest level of each stream, by the number in its binding.
	values        map[int]protocol.Level
	messages      []string
	restartCount  int
	onPeerChanged func(now clock.Now)
}

type sinkFunc func(update wire.Update)

func (f sinkFunc) Deliver(_ clock.Now, update wire.Update) { f(update) }

func (n *testNode) Bind(_ clock.Now, _ Inbound, binding wire.Binding) Sink {
	number := int(binding.ID[0])<<8 | int(binding.ID[1])
	return sinkFunc(func(update wire.Update) { n.values[number] = max(n.values[number], update.Level) })
}

func (n *testNode) ReceiveControl(_ clock.Now, _ fleet.StationID, message []byte) {
	n.messages = append(n.messages, string(message))
}

func (*testNode) NotePeerReturned(clock.Now, fleet.StationID) {}

func (*testNode) GetAdvert(clock.Now) (wire.Advert, bool) { return wire.Advert{}, false }

func (n *testNode) NotePeerChanged(now clock.Now, restarted bool) {
	if restarted {
		n.restartCount++
	}
	if n.onPeerChanged != nil {
		n.onPeerChanged(now)
	}
}

// testChannel joins two nodes in virtual time. A node runs only after an input and at the time that
// Transmit returned, so a lost wakeup fails a test.
type testChannel struct {
	t                *testing.T
	source           *rand.ChaCha8
	random           *rand.Rand
	fleet            *fleet.Fleet
	sender, receiver *testNode
	mono             time.Duration
	inFlight         clock.Timers

	loss, duplication float64
	jitter            time.Duration
	// shouldDrop, if set, sees every datagram.
	shouldDrop func(from *testNode) bool
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestChannel(t *testing.T, seed byte) *testChannel {
	t.Helper()
	c := &testChannel{t: t, source: rand.NewChaCha8([32]byte{seed}), sender: &testNode{id: 1}, receiver: &testNode{id: 2}}
	c.random = rand.New(c.source)
	var stations []fleet.Station
	var err error
	for _, n := range []*testNode{c.sender, c.receiver} {
		n.key, err = fleet.GeneratePrivateKey(c.source)
		requireNoError(t, err)
		stations = append(stations, fleet.Station{
			ID: n.id, Name: fmt.Sprint("s", n.id), PublicKey: n.key.DerivePublicKey(),
			Address: netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", 7400+n.id)), Link: fleet.Link{Rate: testRate, Delay: testDelay},
		})
	}
	c.fleet, err = fleet.New(stations)
	requireNoError(t, err)
	c.restart(c.sender)
	c.restart(c.receiver)
	return c
}

func (c *testChannel) getNow() clock.Now {
	return clock.Now{Mono: c.mono, Wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(c.mono)}
}

func (c *testChannel) restart(n *testNode) {
	sessions, err := session.New(n.id, n.key, c.fleet, c.source)
	requireNoError(c.t, err)
	n.Transport, n.values = NewTransport(c.fleet.FindByID(n.id), c.fleet, sessions, c.random, n), map[int]protocol.Level{}
}

func (c *testChannel) getLink() *Link { return c.sender.GetLink(c.receiver.id) }

func (c *testChannel) openOn(l *Link, number int, level protocol.Level) *Stream {
	binding := wire.Binding{ID: decision.ID{byte(number >> 8), byte(number)}}
	s := l.Open(c.getNow(), binding.Encode(), testInterval, c.sender)
	c.setLevel(s, level)
	return s
}

// open starts a stream from the sender to the receiver.
func (c *testChannel) open(number int, level protocol.Level) *Stream {
	return c.openOn(c.getLink(), number, level)
}

func (c *testChannel) setLevel(s *Stream, level protocol.Level) {
	s.Set(c.getNow(), wire.Update{Kind: wire.UpdateLevel, Level: level}, testInterval)
}

func (c *testChannel) step(from, to *testNode) {
	from.DeliverLocal(c.getNow())
	var datagrams []Datagram
	datagrams, from.wakeAt = from.Transmit(c.getNow())
	for _, datagram := range datagrams {
		isMisaddressed := datagram.Address != to.self.Address && datagram.Address != to.natAddress
		if c.shouldDrop != nil && c.shouldDrop(from) || isMisaddressed || c.random.Float64() < c.loss {
			continue
		}
		payload, source := bytes.Clone(datagram.Payload), from.self.Address
		if from.natAddress.IsValid() {
			source = from.natAddress
		}
		for isDue := true; isDue; isDue = c.random.Float64() < c.duplication {
			c.inFlight.Set(&clock.Timer{Fire: func(now clock.Now) {
				to.Receive(now, source, payload)
				c.step(to, from)
			}}, c.mono+2*testDelay+clock.Scale(c.jitter, c.random.Float64()))
		}
	}
}

// runUntil reports whether isDone became true within timeout.
func (c *testChannel) runUntil(timeout time.Duration, isDone func() bool) bool {
	c.t.Helper()
	const maxStepsPerInstant = 1000
	end, stepCount := c.mono+timeout, 0
	c.step(c.sender, c.receiver)
	c.step(c.receiver, c.sender)
	for !isDone() {
		next := min(c.inFlight.GetNext(), c.sender.wakeAt, c.receiver.wakeAt)
		if next > end {
			c.mono = end
			return false
		}
		if stepCount++; next > c.mono {
			c.mono, stepCount = next, 0
		} else if stepCount > maxStepsPerInstant {
			c.t.Fatalf("busy loop at %v", c.mono)
		}
		switch next {
		case c.sender.wakeAt:
			c.step(c.sender, c.receiver)
		case c.receiver.wakeAt:
			c.step(c.receiver, c.sender)
		default:
			c.inFlight.FireNext(c.getNow(), c.mono)
		}
	}
	return true
}

func (c *testChannel) run(duration time.Duration) {
	c.t.Helper()
	c.runUntil(duration, func() bool { return false })
}

func (c *testChannel) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	if !c.runUntil(time.Minute, isDone) {
		c.t.Fatalf("timeout at %v: expected %s", c.mono, description)
	}
}

func (c *testChannel) waitForLevel(number int, level protocol.Level) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("level %d on stream %d", level, number), func() bool { return c.receiver.values[number] == level })
}

// sendContinuously changes the value of s for duration, so that every frame slot is used.
func (c *testChannel) sendContinuously(s *Stream, duration time.Duration) {
	c.t.Helper()
	for end := c.mono + duration; c.mono < end; c.run(testInterval) {
		c.setLevel(s, s.update.Level%1000+1)
	}
}

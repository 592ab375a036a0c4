// Package rpctest connects rpc endpoints on a virtual clock, for the tests of their users.
package rpctest

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

// Network has no budgets. Set its fields at any time.
type Network struct {
	Now clock.Now
	// Timers may also hold the test's own timers.
	Timers clock.Timers
	// Delay is the one-way delay, and Loss the probability that a packet is dropped.
	Delay time.Duration
	Loss  float64
	// Filter, unless nil, sees each packet before Loss applies, and drops it by returning false.
	Filter func(from fleet.StationID, packet rpc.Packet) (isDelivered bool)

	random *rand.Rand
	nodes  []*node
}

type node struct {
	id          fleet.StationID
	endpoint    *rpc.Endpoint
	handleEvent func(now clock.Now, event rpc.Event)
}

// NewNetwork returns a network with a delay of 50 ms and no loss.
func NewNetwork(seed uint64) *Network {
	return &Network{Now: clock.Now{Wall: time.Unix(1_800_000_000, 0)}, Delay: 50 * time.Millisecond, random: rand.New(rand.NewPCG(seed, 0))}
}

// StartEndpoint adds a station, or restarts it. handleEvent may call any endpoint.
func (n *Network) StartEndpoint(id fleet.StationID, handleEvent func(now clock.Now, event rpc.Event)) *rpc.Endpoint {
	n.StopEndpoint(id)
	added := &node{id, rpc.New(id, rand.New(rand.NewPCG(n.random.Uint64(), 0))), handleEvent}
	n.nodes = append(n.nodes, added)
	return added.endpoint
}

// StopEndpoint removes a station, if it is present.
func (n *Network) StopEndpoint(id fleet.StationID) {
	n.nodes = slices.DeleteFunc(slices.Clone(n.nodes), func(other *node) bool { return other.id == id })
}

// RunFor advances the clock by duration.
func (n *Network) RunFor(duration time.Duration) {
	for end := n.Now.Mono + duration; ; {
		n.Timers.FireDue(n.Now)
		for _, current := range n.nodes {
			n.advanceNode(current)
		}
		next := n.Timers.GetNext()
		for _, current := range n.nodes {
			next = min(next, current.endpoint.GetWakeTime())
			if current.endpoint.HasEvent() || slices.ContainsFunc(rpc.Priorities[:], current.endpoint.HasPacket) {
				next = n.Now.Mono
			}
		}
		step := max(min(next, end)-n.Now.Mono, 0)
		if n.Now = (clock.Now{Mono: n.Now.Mono + step, Wall: n.Now.Wall.Add(step)}); next > end {
			return
		}
	}
}

func (n *Network) advanceNode(current *node) {
	endpoint := current.endpoint
	endpoint.Advance(n.Now)
	for event, found := endpoint.TakeEvent(); found; event, found = endpoint.TakeEvent() {
		current.handleEvent(n.Now, event)
	}
	for _, priority := range rpc.Priorities {
		for packet, found := endpoint.TakePacket(n.Now, priority); found; packet, found = endpoint.TakePacket(n.Now, priority) {
			if (n.Filter == nil || n.Filter(current.id, packet)) && n.random.Float64() >= n.Loss {
				n.Deliver(current.id, packet, n.Delay)
			}
		}
	}
}

// Deliver passes packet to whichever endpoint its peer has after delay. It panics if packet is malformed.
func (n *Network) Deliver(from fleet.StationID, packet rpc.Packet, delay time.Duration) {
	n.Timers.Set(&clock.Timer{Fire: func(now clock.Now) {
		if index := slices.IndexFunc(n.nodes, func(other *node) bool { return other.id == packet.Peer }); index >= 0 {
			if err := n.nodes[index].endpoint.Receive(now, from, packet.Payload); err != nil {
				panic(err)
			}
		}
	}}, n.Now.Mono+delay)
}

// Package linkmodel decides when each datagram arrives, or why it is dropped. It holds no datagrams
// and reads no clock, so the simulator and the real-time proxy run the same model.
//
// State is split into one Shard for each tower and each wired relay. A datagram passes three
// stages, each of which returns the time of the next:
//
//	sender's shard    Send       link rate, link loss, link delay
//	sender's shard    CrossUp    tower rate (up), cut pairs, partitions
//	receiver's shard  CrossDown  tower rate (down), link rate, link loss, link delay, NAT, duplication
//
// The shard of a sender or receiver is that of the link which it uses.
// Queues must see datagrams in order of arrival, so the caller holds each datagram in a clock.Queue
// until its next stage is due. Times count from any origin that all shards share, and are not negative.
package linkmodel

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// MaxPayloadBytes is the largest payload that the network carries.
	MaxPayloadBytes = 1200
	// HeaderBytes is the IP and UDP header that rates count.
	HeaderBytes = 28
)

// Network is the model of one world. Its methods are safe for concurrent use; those of one Shard are not.
type Network struct {
	world  *scenario.World
	shards []*Shard
	// links is indexed by link index. Only the link's shard touches an element.
	links []link

	faults      atomic.Pointer[faultTable]
	faultMutex  sync.Mutex
	lastFaultID FaultID
}

// New returns the network of world, with no faults scheduled.
func New(world *scenario.World) *Network {
	n := &Network{world: world, links: make([]link, world.CountLinks())}
	n.faults.Store(&faultTable{})
	for tower := range world.Towers {
		n.shards = append(n.shards, &Shard{network: n, tower: tower})
	}
	for index := range n.links {
		if world.HasLink(index) {
			n.addLink(index)
		}
	}
	return n
}

func (n *Network) addLink(index int) {
	l := &n.links[index]
	l.station, l.uplink = n.world.SplitLinkIndex(index)
	class, shard := n.world.Stations[l.station].GetUplink(l.uplink)
	if shard == scenario.NoTower {
		shard = len(n.shards)
		n.shards = append(n.shards, &Shard{network: n, tower: scenario.NoTower})
	}
	l.shard, l.delay, l.jitter, l.nanosPerByte = shard, class.Delay, class.Jitter, toNanosPerByte(class.Rate)
	if l.natTimeout = class.NATTimeout; l.natTimeout > 0 {
		l.natExpiries = map[int]time.Duration{}
	}
	seed := scenario.NewSource(n.world.Scenario.Seed, [...]string{fleet.Primary: "link", fleet.Backup: "backup link"}[l.uplink], l.station)
	l.fadeSeed = seed.Uint64()
	l.up.random, l.down.random = *rand.NewPCG(seed.Uint64(), seed.Uint64()), *rand.NewPCG(seed.Uint64(), seed.Uint64())
}

// Shards returns the shards of the towers, by tower index, and then those of the wired relays.
func (n *Network) Shards() []*Shard { return n.shards }

// GetShardIndex returns the index in Shards of the shard that owns a link.
func (n *Network) GetShardIndex(link int) int { return n.links[link].shard }

// GetLookahead returns a positive lower bound on the time that any link takes to carry a datagram.
func (n *Network) GetLookahead() time.Duration {
	lookahead := time.Duration(math.MaxInt64)
	for index := range n.links {
		if l := &n.links[index]; n.world.HasLink(index) {
			lookahead = min(lookahead, l.delay+getTransmitTime(0, l.nanosPerByte))
		}
	}
	return lookahead
}

package session

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	networkStep = 50 * time.Millisecond
	// A node sends a transport datagram every sendInterval, and initiates after silenceTimeout.
	sendInterval   = 500 * time.Millisecond
	silenceTimeout = 2 * time.Second
)

// node is a process with a minimal transport to one peer.
type node struct {
	*Manager
	peer                 fleet.StationID
	address, peerAddress netip.AddrPort
	isStopped, isIdle    bool
	heardAt              time.Duration
	deliveredCount       int
	restartCount         int
}

type packet struct {
	from, to netip.AddrPort
	payload  []byte
}

// network delivers to the node that was started last at an address, after one step.
type network struct {
	*testbed
	loss              float64
	choice            *rand.Rand
	nodes             []*node
	inFlight, history []packet
}

// newNetwork connects an observer, which is station 1, with the original holder of station 2's key.
func newNetwork(t *testing.T, seed uint64) (n *network, observer, original *node) {
	n = &network{testbed: newTestbed(t, 2), choice: rand.New(rand.NewPCG(seed, 0))}
	observer, original = n.startNode(1, n.getAddress(1)), n.startNode(2, n.getAddress(2))
	n.runFor(3 * time.Second)
	return n, observer, original
}

func (n *network) getAddress(id fleet.StationID) netip.AddrPort { return n.fleet.FindByID(id).Address }

func (n *network) startNode(id fleet.StationID, address netip.AddrPort) *node {
	started := &node{Manager: n.start(id), peer: 3 - id, address: address, peerAddress: n.getAddress(3 - id), heardAt: n.now - silenceTimeout}
	n.nodes = append(n.nodes, started)
	return started
}

func (n *network) sendPacket(from *node, to netip.AddrPort, payload []byte) {
	sent := packet{from.address, to, slices.Clone(payload)}
	if len(payload) > 0 && n.choice.Float64() >= n.loss {
		n.inFlight, n.history = append(n.inFlight, sent), append(n.history, sent)
	}
}

func (n *network) deliverPacket(p packet) {
	for _, receiver := range slices.Backward(n.nodes) {
		if receiver.address != p.to || receiver.isStopped {
			continue
		}
		received, err := receiver.Decrypt(n.now, p.from, p.payload)
		if received.PeerRestarted {
			receiver.restartCount++
		}
		switch {
		case err != nil:
		case received.Kind == KindReply:
			n.sendPacket(receiver, p.from, received.Reply)
		case received.Kind == KindResponse:
			n.sendPacket(receiver, p.from, receiver.Encrypt(receiver.peer, nil, nil))
		default:
			receiver.heardAt, receiver.peerAddress = n.now, p.from
			receiver.deliveredCount++
		}
		return
	}
}

func (n *network) runFor(duration time.Duration) {
	for end := n.now + duration; n.now < end; n.now += networkStep {
		arrived := n.inFlight
		n.inFlight = nil
		for _, p := range arrived {
			n.deliverPacket(p)
		}
		for _, sender := range n.nodes {
			if sender.isStopped {
				continue
			}
			probes, _ := sender.TakeProbes(n.now)
			for _, probe := range probes {
				n.sendPacket(sender, probe.Address, probe.Payload)
			}
			if n.now%sendInterval == 0 && !sender.isIdle {
				n.sendPacket(sender, sender.peerAddress, sender.Encrypt(sender.peer, nil, nil))
				if n.now >= sender.heardAt+silenceTimeout {
					n.sendPacket(sender, sender.peerAddress, sender.Initiate(n.now, sender.peer, nil))
				}
			}
		}
	}
}

func (n *network) expectClones(at *node, expected ...fleet.StationID) {
	n.Helper()
	if actual := at.ListClones(n.now); !slices.Equal(actual, expected) {
		n.Fatalf("station %d at %v, time %v: ListClones = %v, expected %v", at.keys.self, at.address, n.now, actual, expected)
	}
}

// expectConflict checks for a minute that the observer reports station 2 and delivers nothing of it.
func (n *network) expectConflict(observer *node) {
	n.Helper()
	deliveredCount := observer.deliveredCount
	for range time.Minute / networkStep {
		n.expectClones(observer, 2)
		n.runFor(networkStep)
	}
	if observer.deliveredCount != deliveredCount || observer.IsEstablished(2) {
		n.Fatalf("%d datagrams were delivered during the conflict", observer.deliveredCount-deliveredCount)
	}
}

// expectConnected checks that no alarm or probe is left, and that both directions deliver.
func (n *network) expectConnected(first, second *node) {
	n.Helper()
	first.deliveredCount, second.deliveredCount = 0, 0
	n.runFor(5 * time.Second)
	for _, end := range []*node{first, second} {
		n.expectClones(end)
		if end.deliveredCount == 0 || len(end.probes.targets) != 0 {
			n.Fatalf("station %d: %d datagrams delivered, %d addresses probed", end.keys.self, end.deliveredCount, len(end.probes.targets))
		}
	}
}

func TestCloneAtAnotherAddressIsCutOffUntilOneHolderStops(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n, observer, original := newNetwork(t, seed)
			original.isIdle = seed%2 == 0
			clone := n.startNode(2, testAddress)
			n.runFor(time.Second)
			n.expectClones(original, 2)
			n.expectClones(clone, 2)
			n.loss = 0.1
			n.expectConflict(observer)

			survivor, stopped := original, clone
			if seed%4 < 2 {
				survivor, stopped = clone, original
			}
			observerRestarts, survivorRestarts := observer.restartCount, survivor.restartCount
			stopped.isStopped, survivor.isIdle = true, false
			n.runFor(conflictTimeout + probeCount*probeInterval)
			n.expectConnected(observer, survivor)
			if observer.restartCount != observerRestarts+1 || survivor.restartCount != survivorRestarts+1 {
				t.Errorf("%d and %d restarts after the conflict, expected 1 at each end", observer.restartCount-observerRestarts, survivor.restartCount-survivorRestarts)
			}
		})
	}
}

func TestCloneThatTakesOverTheAddressIsDetected(t *testing.T) {
	n, observer, original := newNetwork(t, 1)
	clone := n.startNode(2, original.address)
	n.runFor(maxOvertakeTime + 2*time.Second)
	n.expectConflict(observer)
	n.expectClones(clone, 2)
	clone.isStopped = true
	n.runFor(conflictTimeout + probeCount*probeInterval)
	n.expectConnected(observer, original)
}

func TestIdleHolderBehindNATIsDetectedWhenItSends(t *testing.T) {
	n, observer, original := newNetwork(t, 1)
	original.isStopped = true
	n.startNode(2, testAddress)
	n.runFor(time.Hour / 10)
	n.expectClones(observer)
	original.isStopped, original.address = false, netip.MustParseAddrPort("[::1]:60001")
	n.runFor(time.Second)
	n.expectConflict(observer)
}

func TestCloneIsDetectedByAPeerThatNeverMetTheOriginal(t *testing.T) {
	n, observer, original := newNetwork(t, 1)
	observer.isStopped, original.isIdle = true, true
	observer = n.startNode(1, observer.address)
	observer.isIdle = true
	n.startNode(2, testAddress)
	n.runFor(2 * time.Second)
	n.expectConflict(observer)
	n.expectClones(original, 2)
}

func TestHolderThatOutlivesItsSuccessorSeesARestart(t *testing.T) {
	n, observer, original := newNetwork(t, 1)
	original.isStopped = true
	clone := n.startNode(2, original.address)
	n.runFor(time.Second)
	clone.isStopped = true
	n.runFor(time.Minute)
	original.isStopped = false
	n.runFor(conflictTimeout)
	n.expectConnected(observer, original)
	if original.restartCount != 1 || observer.restartCount != 2 {
		t.Errorf("the original saw %d restarts and the observer %d, expected 1 and 2", original.restartCount, observer.restartCount)
	}
}

func TestRestartsRebindingAndReplaysAreNoConflict(t *testing.T) {
	for seed := range uint64(20) {
		n, observer, holder := newNetwork(t, seed)
		n.loss = 0.2
		for range 30 {
			address := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(2+n.choice.IntN(3)))
			if n.choice.IntN(2) == 0 {
				holder.isStopped = true
				holder = n.startNode(2, address)
			}
			holder.address = address
			for range n.choice.IntN(100) {
				n.runFor(networkStep)
				n.expectClones(observer)
				n.expectClones(holder)
			}
		}
		n.loss = 0
		n.runFor(initiationLifetime + probeCount*probeInterval)
		n.expectConnected(observer, holder)
	}
}

func TestReplayedConflictRaisesNoAlarm(t *testing.T) {
	n, observer, original := newNetwork(t, 1)
	clone := n.startNode(2, testAddress)
	n.runFor(5 * time.Second)
	clone.isStopped = true
	n.runFor(conflictTimeout + probeCount*probeInterval)
	for _, p := range slices.Clone(n.history) {
		n.deliverPacket(p)
		n.expectClones(observer)
		n.expectClones(original)
	}
	n.expectConnected(observer, original)
}

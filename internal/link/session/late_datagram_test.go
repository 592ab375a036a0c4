package session

import (
	"testing"
	"time"
)

// restartWithHeldDatagrams restarts the original holder, and returns its last datagrams undelivered.
func restartWithHeldDatagrams(t *testing.T) (n *network, observer *node, held []packet) {
	n, observer, original := newNetwork(t, 1)
	for range 3 {
		held = append(held, packet{original.address, observer.address, original.Encrypt(original.peer, nil, nil)})
	}
	original.isStopped = true
	n.startNode(2, original.address)
	n.runFor(10 * time.Second)
	return n, observer, held
}

func TestDelayedBurstFromBeforeRestartIsNoConflict(t *testing.T) {
	n, observer, held := restartWithHeldDatagrams(t)
	for _, p := range held {
		n.deliverPacket(p)
	}
	n.expectClones(observer)
}

// The datagrams are the same whether the network has held them, or a holder that has lost its address has
// resumed from a pause. The second case must be a conflict.
func TestSeparateLateDatagramsAreAConflictThatEnds(t *testing.T) {
	n, observer, held := restartWithHeldDatagrams(t)
	for _, p := range held {
		n.deliverPacket(p)
		n.runFor(time.Second)
	}
	n.expectClones(observer, 2)
	n.runFor(conflictTimeout)
	n.expectClones(observer)
}

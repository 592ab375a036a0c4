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

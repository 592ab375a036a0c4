package cellhost

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/link/mux"
)

// input is a delivery that waits for its node.
type input struct {
	mux.Delivery
	// It entered the inbox at postedAt, and had waited in this host for hostDelay by then.
	postedAt, hostDelay time.Duration
}

// getDelay returns for how long the input has waited in this host.
func (in *input) getDelay(now time.Duration) time.Duration { return in.hostDelay + now - in.postedAt }

// inbox holds copies of deliveries, and keeps its memory when it is cleared.
type inbox struct {
	inputs []input
	arena  []byte
}

// add returns false if the inbox is full.
func (b *inbox) add(d *mux.Delivery, postedAt, hostDelay time.Duration) bool {
	if len(b.inputs) >= maxInboxCount && !d.IsRestart() {
		return false
	}
	b.inputs = append(b.inputs, input{*d, postedAt, hostDelay})
	added := &b.inputs[len(b.inputs)-1]
	added.Payload, added.Reply = b.copyBytes(d.Payload), b.copyBytes(d.Reply)
	return true
}

// copyBytes leaves earlier copies in the previous array if the arena grows.
func (b *inbox) copyBytes(source []byte) []byte {
	start := len(b.arena)
	b.arena = append(b.arena, source...)
	return b.arena[start:len(b.arena):len(b.arena)]
}

func (b *inbox) clear() { b.inputs, b.arena = b.inputs[:0], b.arena[:0] }

// readyQueue is first in, first out, and holds a cell at most once.
type readyQueue struct {
	first, last *cell
	length      int
}

func (q *readyQueue) count() int { return q.length }

func (q *readyQueue) push(c *cell) {
	if q.length++; q.first == nil {
		q.first = c
	} else {
		q.last.next = c
	}
	q.last = c
}

// pop returns nil if the queue is empty.
func (q *readyQueue) pop() *cell {
	c := q.first
	if c != nil {
		q.first, c.next, q.length = c.next, nil, q.length-1
	}
	return c
}

package linkmodel

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// heapArity of 4 halves the depth of a binary heap and keeps siblings in adjacent cache lines.
const heapArity = 4

// TimeQueue is a priority queue by time. Unlike container/heap it does not allocate for each item.
// The zero value is empty.
type TimeQueue[T any] struct {
	entries   []timeEntry[T]
	pushCount uint64
}

type timeEntry[T any] struct {
	at    time.Duration
	order uint64
	item  T
}

func (e *timeEntry[T]) precedes(other *timeEntry[T]) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// Len returns the number of items.
func (q *TimeQueue[T]) Len() int { return len(q.entries) }

// GetNextTime returns the time of the earliest item, or clock.Never.
func (q *TimeQueue[T]) GetNextTime() time.Duration {
	if len(q.entries) == 0 {
		return clock.Never
	}
	return q.entries[0].at
}

// Push adds an item. Items with equal times leave in the order of their pushes.
func (q *TimeQueue[T]) Push(at time.Duration, item T) {
	q.pushCount++
	q.PushOrdered(at, q.pushCount, item)
}

// PushOrdered adds an item. Items with equal times leave by increasing order.
func (q *TimeQueue[T]) PushOrdered(at time.Duration, order uint64, item T) {
	entry := timeEntry[T]{at, order, item}
	q.entries = append(q.entries, entry)
	index := len(q.entries) - 1
	for index > 0 {
		parent := (index - 1) / heapArity
		if !entry.precedes(&q.entries[parent]) {
			break
		}
		q.entries[index], index = q.entries[parent], parent
	}
	q.entries[index] = entry
}

// Pop removes the earliest item. The queue must not be empty.
func (q *TimeQueue[T]) Pop() (at time.Duration, item T) {
	entries, length := q.entries, len(q.entries)-1
	first, last := entries[0], entries[length]
	index := 0
	for firstChild := 1; firstChild < length; firstChild = index*heapArity + 1 {
		earliest := firstChild
		for child := firstChild + 1; child < min(firstChild+heapArity, length); child++ {
			if entries[child].precedes(&entries[earliest]) {
				earliest = child
			}
		}
		if !entries[earliest].precedes(&last) {
			break
		}
		entries[index], index = entries[earliest], earliest
	}
	entries[index] = last
	entries[length] = timeEntry[T]{}
	q.entries = entries[:length]
	return first.at, first.item
}

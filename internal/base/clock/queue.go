package clock

import "time"

// heapArity of 4 halves the depth of a binary heap and keeps siblings in adjacent cache lines.
const heapArity = 4

// Queue is a deterministic priority queue by time. It is a hand-written heap because every datagram
// passes through one, and container/heap would allocate for each item. The zero value is empty.
type Queue[T any] struct {
	// onMove, if set, is told each index that an item takes, for remove and replace.
	onMove    func(item T, index int)
	entries   []queueEntry[T]
	pushCount uint64
}

type queueEntry[T any] struct {
	at    time.Duration
	order uint64
	item  T
}

func (e *queueEntry[T]) precedes(other *queueEntry[T]) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return len(q.entries) }

// GetNextTime returns the time of the earliest item, or Never.
func (q *Queue[T]) GetNextTime() time.Duration {
	if len(q.entries) == 0 {
		return Never
	}
	return q.entries[0].at
}

// Push adds an item. Items with equal times leave in the order of their pushes.
func (q *Queue[T]) Push(at time.Duration, item T) { q.insert(q.newEntry(at, item)) }

// PushOrdered adds an item. Items with equal times leave by increasing order.
func (q *Queue[T]) PushOrdered(at time.Duration, order uint64, item T) {
	q.insert(queueEntry[T]{at, order, item})
}

func (q *Queue[T]) newEntry(at time.Duration, item T) queueEntry[T] {
	q.pushCount++
	return queueEntry[T]{at, q.pushCount, item}
}

func (q *Queue[T]) insert(entry queueEntry[T]) {
	q.entries = append(q.entries, entry)
	q.replace(len(q.entries)-1, entry)
}

// Pop removes the earliest item. The queue must not be empty.
func (q *Queue[T]) Pop() (at time.Duration, item T) {
	first := q.entries[0]
	q.remove(0)
	return first.at, first.item
}

func (q *Queue[T]) remove(index int) {
	lastIndex := len(q.entries) - 1
	last := q.entries[lastIndex]
	q.entries[lastIndex] = queueEntry[T]{}
	if q.entries = q.entries[:lastIndex]; index < lastIndex {
		q.replace(index, last)
	}
}

// replace overwrites the entry at index, and restores the heap order.
func (q *Queue[T]) replace(index int, entry queueEntry[T]) {
	entries := q.entries
	for index > 0 && entry.precedes(&entries[(index-1)/heapArity]) {
		parent := (index - 1) / heapArity
		q.store(index, &entries[parent])
		index = parent
	}
	for firstChild := index*heapArity + 1; firstChild < len(entries); firstChild = index*heapArity + 1 {
		earliest := firstChild
		for child := firstChild + 1; child < min(firstChild+heapArity, len(entries)); child++ {
			if entries[child].precedes(&entries[earliest]) {
				earliest = child
			}
		}
		if !entries[earliest].precedes(&entry) {
			break
		}
		q.store(index, &entries[earliest])
		index = earliest
	}
	q.store(index, &entry)
}

func (q *Queue[T]) store(index int, entry *queueEntry[T]) {
	if q.entries[index] = *entry; q.onMove != nil {
		q.onMove(entry.item, index)
	}
}

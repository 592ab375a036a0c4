package clock

import "time"

// Timer is a callback in a Timers queue. The zero value with Fire set is a stopped timer.
type Timer struct {
	Fire func(now Now)
	// position is the index in the heap plus one, or zero when stopped.
	position int
}

type timerEntry struct {
	at    time.Duration
	timer *Timer
}

// Timers is a deterministic priority queue of timers. It is a hand-written binary heap because
// every datagram moves a timer, and container/heap's interface calls dominate that cost.
type Timers struct {
	heap []timerEntry
}

// Set starts timer or moves it to the monotonic time at. Never stops it.
func (q *Timers) Set(timer *Timer, at time.Duration) {
	switch {
	case at != Never && timer.position == 0:
		q.heap = append(q.heap, timerEntry{})
		q.siftEntry(len(q.heap)-1, timerEntry{at, timer})
	case at != Never:
		q.siftEntry(timer.position-1, timerEntry{at, timer})
	case timer.position != 0:
		index, last := timer.position-1, len(q.heap)-1
		moved := q.heap[last]
		q.heap[last] = timerEntry{}
		q.heap = q.heap[:last]
		if index < last {
			q.siftEntry(index, moved)
		}
		timer.position = 0
	}
}

// Expedite makes timer fire no later than at, and starts it if it is stopped.
func (q *Timers) Expedite(timer *Timer, at time.Duration) {
	if timer.position == 0 || at < q.heap[timer.position-1].at {
		q.Set(timer, at)
	}
}

// Len returns the number of running timers.
func (q *Timers) Len() int { return len(q.heap) }

// GetNext returns the time of the earliest timer, or Never.
func (q *Timers) GetNext() time.Duration {
	if len(q.heap) == 0 {
		return Never
	}
	return q.heap[0].at
}

// FireNext stops and fires the earliest timer if it is due by until, and reports whether it was.
func (q *Timers) FireNext(now Now, until time.Duration) bool {
	if len(q.heap) == 0 || q.heap[0].at > until {
		return false
	}
	timer := q.heap[0].timer
	q.Set(timer, Never)
	timer.Fire(now)
	return true
}

// FireDue fires every timer that is due at now, and returns the time of the next one, or Never.
func (q *Timers) FireDue(now Now) time.Duration {
	for q.FireNext(now, now.Mono) {
	}
	return q.GetNext()
}

// siftEntry puts entry into the hole at index and restores the heap order.
func (q *Timers) siftEntry(index int, entry timerEntry) {
	moveFrom := func(source int) {
		q.heap[index] = q.heap[source]
		q.heap[index].timer.position = index + 1
		index = source
	}
	for index > 0 && q.heap[(index-1)/2].at > entry.at {
		moveFrom((index - 1) / 2)
	}
	for child := 2*index + 1; child < len(q.heap); child = 2*index + 1 {
		if child+1 < len(q.heap) && q.heap[child+1].at < q.heap[child].at {
			child++
		}
		if q.heap[child].at >= entry.at {
			break
		}
		moveFrom(child)
	}
	q.heap[index] = entry
	entry.timer.position = index + 1
}

package clock

import "time"

// Timer is a callback in a Timers queue. The zero value with Fire set is a stopped timer.
type Timer struct {
	Fire func(now Now)
	// position is the index in the heap plus one, or zero when stopped.
	position int
	// slack is how long after its time the timer may fire.
	slack time.Duration
}

// Timers is a deterministic priority queue of timers. Of two with equal times, the one set first fires first.
type Timers struct {
	queue Queue[*Timer]
	// While isCached, dueAt is the time of the earliest timer and wakeAt is GetNext. A station looks at several
	// queues in each wake-up, and each heap would be a cache miss.
	isCached      bool
	dueAt, wakeAt time.Duration
}

func setPosition(timer *Timer, index int) { timer.position = index + 1 }

// Set starts timer or moves it to the monotonic time at. Never stops it.
func (q *Timers) Set(timer *Timer, at time.Duration) { q.SetWithSlack(timer, at, 0) }

// SetWithSlack is Set for a timer that may fire up to slack late. It fires once it is due, like any other, but
// GetNext asks for a wake-up only at the end of the slack. In a busy process it thus shares a wake-up.
func (q *Timers) SetWithSlack(timer *Timer, at, slack time.Duration) {
	switch timer.slack, q.isCached = slack, false; {
	case at != Never && timer.position == 0:
		q.queue.onMove = setPosition
		q.queue.Push(at, timer)
	case at != Never:
		q.queue.replace(timer.position-1, q.queue.newEntry(at, timer))
	case timer.position != 0:
		q.queue.remove(timer.position - 1)
		timer.position = 0
	}
}

// Expedite makes timer fire no later than at, and starts it if it is stopped.
func (q *Timers) Expedite(timer *Timer, at time.Duration) {
	if timer.position == 0 || at < q.queue.entries[timer.position-1].at {
		q.Set(timer, at)
	} else if slack := at - q.GetTime(timer); slack < timer.slack {
		timer.slack, q.isCached = slack, false
	}
}

// GetTime returns when timer fires, or Never.
func (q *Timers) GetTime(timer *Timer) time.Duration {
	if timer.position == 0 {
		return Never
	}
	return q.queue.entries[timer.position-1].at
}

// Len returns the number of running timers.
func (q *Timers) Len() int { return q.queue.Len() }

// GetNext returns the earliest time by which a timer must fire, or Never.
func (q *Timers) GetNext() time.Duration {
	if !q.isCached {
		q.dueAt, q.wakeAt, q.isCached = q.queue.GetNextTime(), q.findWakeTime(0, Never), true
	}
	return q.wakeAt
}

// findWakeTime returns the least of limit, and of each time plus slack in the heap's subtree at index.
func (q *Timers) findWakeTime(index int, limit time.Duration) time.Duration {
	entries := q.queue.entries
	if index >= len(entries) || entries[index].at >= limit {
		return limit
	}
	entry := &entries[index]
	if entry.item.slack == 0 {
		return entry.at
	}
	limit = min(limit, entry.at+entry.item.slack)
	for child := range heapArity {
		limit = q.findWakeTime(index*heapArity+1+child, limit)
	}
	return limit
}

// FireNext stops and fires the earliest timer if it is due by until, and reports whether it was.
func (q *Timers) FireNext(now Now, until time.Duration) bool {
	if q.Len() == 0 || q.isCached && q.dueAt > until || q.queue.GetNextTime() > until {
		return false
	}
	_, timer := q.queue.Pop()
	timer.position, q.isCached = 0, false
	timer.Fire(now)
	return true
}

// FireDue fires every timer that is due at now, and returns GetNext.
func (q *Timers) FireDue(now Now) time.Duration {
	for q.FireNext(now, now.Mono) {
	}
	return q.GetNext()
}

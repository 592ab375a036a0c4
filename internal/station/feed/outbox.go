package feed

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// priority orders the entries of an outbox, most important first.
type priority uint8

const (
	// priorityUrgent is for alarms and their end.
	priorityUrgent priority = iota
	// priorityPrompt is for the initiator's entries, by which a centre follows a decision.
	priorityPrompt
	priorityBulk
	// priorityBacklog is for entries that were read from the disk, or have waited for an outage to end.
	priorityBacklog
	priorityCount
)

// item is the newest unacknowledged entry of one decision.
type item struct {
	entry    *Entry
	priority priority
	// isQueued is false while entry is in an outstanding report.
	isQueued bool
	// isOverdue means that the decision has been undelivered since a start or an outage.
	isOverdue bool
	// changedAt is the monotonic time of the oldest unacknowledged change, or unknownChangeTime.
	changedAt time.Duration
}

// unknownChangeTime is the item.changedAt of an entry that was read from the disk.
const unknownChangeTime time.Duration = math.MinInt64

// outbox holds what one centre has not acknowledged.
type outbox struct {
	items map[decision.ID]*item
	// queues may hold items that have since been acknowledged, sent or given another priority.
	queues [priorityCount][]*item
	// queuedBytes estimates each queue's length in a report.
	queuedBytes [priorityCount]int
	scans       [scanKindCount]scan
}

// addEntry replaces the decision's previous entry, and keeps that entry's spec, priority, changedAt and transient alarms.
func (o *outbox) addEntry(entry *Entry, requested priority, changedAt time.Duration) {
	added := o.items[entry.ID]
	switch {
	case added != nil:
		if entry.Spec == nil && added.entry.Spec != nil {
			entry = entry.copyWithSpec(added.entry.Spec)
		}
		if ended := added.entry.GetTransientAlarms() &^ entry.GetTransientAlarms(); ended != 0 {
			entry = new(*entry)
			entry.Raised |= ended
		}
		requested, changedAt = min(requested, added.priority), min(changedAt, added.changedAt)
	case len(o.items) < maxQueuedEntries || requested == priorityUrgent && len(o.items) < 2*maxQueuedEntries || o.evictOldest():
		added = new(item)
		o.items[entry.ID] = added
	default:
		o.requestScan(entry.ID)
		return
	}
	if !added.isQueued || added.priority != requested {
		o.queues[requested] = append(o.queues[requested], added)
	}
	o.markDequeued(added)
	*added = item{entry: entry, priority: requested, isQueued: true, isOverdue: added.isOverdue || changedAt == unknownChangeTime, changedAt: changedAt}
	o.queuedBytes[requested] += entry.estimateBytes()
}

// evictOldest leaves the oldest entry that a change has queued to a later scan, and reports whether there was one.
func (o *outbox) evictOldest() bool {
	oldest := cmp.Or(o.findFirstOf(priorityBulk), o.findFirstOf(priorityPrompt))
	if oldest != nil {
		o.requestScan(oldest.entry.ID)
		o.removeEntries([]*Entry{oldest.entry})
	}
	return oldest != nil
}

func (o *outbox) markDequeued(removed *item) {
	if removed.isQueued {
		removed.isQueued = false
		o.queuedBytes[removed.priority] -= removed.entry.estimateBytes()
	}
}

// findFirst returns the next item to send with a priority up to lowest, or nil.
func (o *outbox) findFirst(lowest priority) *item {
	for level := range lowest + 1 {
		if first := o.findFirstOf(level); first != nil {
			return first
		}
	}
	return nil
}

func (o *outbox) findFirstOf(level priority) *item {
	for queue := &o.queues[level]; len(*queue) > 0; *queue = (*queue)[1:] {
		if first := (*queue)[0]; first.isQueued && first.priority == level {
			return first
		}
		(*queue)[0] = nil
	}
	return nil
}

// countQueuedBytes sums the priorities up to lowest.
func (o *outbox) countQueuedBytes(lowest priority) (byteCount int) {
	for _, queued := range o.queuedBytes[:lowest+1] {
		byteCount += queued
	}
	return byteCount
}

// requeueEntries takes back the entries of a lost report that are still the newest of their decisions.
// They do not wait for the rest of the backlog.
func (o *outbox) requeueEntries(entries []*Entry) {
	for _, entry := range entries {
		if lost := o.items[entry.ID]; lost != nil && lost.entry == entry {
			o.addEntry(entry, min(lost.priority, priorityBulk), lost.changedAt)
		}
	}
}

// removeEntries forgets acknowledged entries, unless they have been replaced.
func (o *outbox) removeEntries(entries []*Entry) {
	for _, entry := range entries {
		if delivered := o.items[entry.ID]; delivered != nil && delivered.entry == entry {
			o.markDequeued(delivered)
			delete(o.items, entry.ID)
		}
	}
}

// demoteQueued moves every entry but the alarms to the front of the backlog, newest first, so that new entries overtake them.
func (o *outbox) demoteQueued() {
	o.markOverdue()
	var demoted []*item
	for _, level := range []priority{priorityPrompt, priorityBulk} {
		for _, queued := range slices.Backward(o.queues[level]) {
			if queued.isQueued && queued.priority == level {
				queued.priority, demoted = priorityBacklog, append(demoted, queued)
			}
		}
		o.queuedBytes[priorityBacklog] += o.queuedBytes[level]
		o.queues[level], o.queuedBytes[level] = nil, 0
	}
	o.queues[priorityBacklog] = append(demoted, o.queues[priorityBacklog]...)
}

func (o *outbox) markOverdue() {
	for _, held := range o.items {
		held.isOverdue = true
	}
}

// hasOverdueEntries includes those that a scan has yet to read.
func (o *outbox) hasOverdueEntries() bool {
	for _, held := range o.items {
		if held.isOverdue {
			return true
		}
	}
	return o.scans[scanFull].isActive || o.scans[scanOld].isActive
}

// findOldestChange returns the earliest item.changedAt outside sent, or limit if that is earlier.
func (o *outbox) findOldestChange(limit time.Duration, sent []*Entry) time.Duration {
	if o.scans[scanFull].isActive {
		return unknownChangeTime
	}
	for _, held := range o.items {
		if held.changedAt < limit && !slices.Contains(sent, held.entry) {
			limit = held.changedAt
		}
	}
	return limit
}

// findOldest returns the earlier of limit and the creation time of the oldest undelivered decision.
func (o *outbox) findOldest(limit time.Time) time.Time {
	if full := &o.scans[scanFull]; full.isActive {
		limit = getEarlier(limit, full.from.CreatedAt())
	}
	// A restart during this scan must repeat it from the same position.
	if old := &o.scans[scanOld]; old.isActive {
		limit = getEarlier(limit, old.before.CreatedAt())
	}
	for id := range o.items {
		limit = getEarlier(limit, id.CreatedAt())
	}
	return limit
}

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

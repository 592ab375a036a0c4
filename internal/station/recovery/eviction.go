package recovery

import (
	"container/list"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// The table's slots are for work in progress. Every unfinished record without a slot has an evictedEntry, which keeps its alarms
// counted, and reloads it when it has work again: at a timer, or when a silent member answers a probe.

// evictedEntry is what stays in memory of an unfinished record that is only on disk.
type evictedEntry struct {
	id      decision.ID
	members []fleet.StationID
	counted alarm.Set
	reconciliation
	// overdueAt is lifecycle.Times.OverdueAt, or zero if the entry was evicted before it had started.
	overdueAt time.Duration
	silent    protocol.MemberSet
	timer     clock.Timer
	// queueElement is the position in eviction.reloadQueue, or nil.
	queueElement *list.Element
}

// eviction is the state of the evicted entries.
type eviction struct {
	evicted map[decision.ID]*evictedEntry
	// reloadQueue has the *evictedEntry values that have work, and wait for a slot.
	reloadQueue list.List
	reloadTimer clock.Timer
	// probed has the silent members with an outstanding probe.
	probed map[fleet.StationID]bool
}

// memberProbe is the rpc.Call.Owner of the one request that stands for all evicted entries which wait for a silent member.
type memberProbe struct{}

// hasDeadline reports whether the controller waits for an outcome or a confirmation of e.
func (e *trackedEntry) hasDeadline() bool {
	return e.Latest.Outcome == protocol.OutcomeNone || e.Latest.Confirmation == decision.ConfirmationPending
}

// getWaitingSince returns when an entry without an outcome has asked for long enough to give up its slot.
func (e *trackedEntry) getWaitingSince() time.Duration {
	return max(e.DueAt, e.OverdueAt) + lifecycle.UnknownTimeout
}

// isWaiting reports whether e has no work before a timer fires or a silent member returns.
func (e *trackedEntry) isWaiting(now clock.Now) bool {
	switch {
	case e.Latest.Finished:
		return false
	case e.isIdle:
		return true
	case e.Latest.Outcome == protocol.OutcomeNone:
		return now.Mono >= e.getWaitingSince()
	default:
		return !e.hasDeadline() && e.findSilentMembers(e.targets) == e.targets
	}
}

func (e *trackedEntry) findSilentMembers(members protocol.MemberSet) (silent protocol.MemberSet) {
	for index := range members.Indexes() {
		silent |= encodeFlag(!e.config.RPC.IsResponsive(e.Latest.Spec.Members[index]), protocol.OnlyMember(index))
	}
	return silent
}

// evictWaitingEntries frees the slots of the waiting entries beyond the limit, least recently used first.
func (r *Reconciler) evictWaitingEntries(now clock.Now) {
	for entry := range r.records.ListExcessWaiting {
		e := r.tracked[entry.GetID()]
		if e.HasPendingWrite() || now.Mono < e.inspectUntil {
			continue
		}
		if r.records.SetWaiting(e.Entry, false); e.isIdle && !e.isRetired && len(r.evicted) >= maxEvictedAlarms {
			e.isRetired = true
			r.timers.Set(&e.timer, now.Mono)
			continue
		}
		evicted, reloadAt := r.addEvictedEntry(now, e), now.Mono+alarmLifetime
		evicted.overdueAt, evicted.silent = e.OverdueAt, e.targets|e.findSilentMembers(e.getAwaitedMembers(now))
		if e.askAt != clock.Never {
			reloadAt = max(e.askAt, now.Mono+min(max(now.Mono-e.askedSince, initiatorTime), maxReloadDelay))
		}
		r.timers.Set(&evicted.timer, min(reloadAt, now.FindNextTime(e.getNextTimeout(now), e.getUncertainAt())))
		for _, member := range e.Latest.Spec.ListMembers(evicted.silent) {
			r.probeMember(now, member, evicted.id)
		}
		r.removeEntry(e)
	}
}

func (r *Reconciler) addEvictedEntry(now clock.Now, e *trackedEntry) *evictedEntry {
	evicted := &evictedEntry{id: e.GetID(), members: e.Latest.Spec.Members, counted: e.getCountedAlarms(now), reconciliation: e.reconciliation}
	evicted.timer.Fire = func(now clock.Now) { r.queueReload(now, evicted) }
	r.evicted[evicted.id] = evicted
	return evicted
}

func (r *Reconciler) removeEvictedEntry(id decision.ID) {
	if evicted := r.evicted[id]; evicted != nil {
		if r.timers.Set(&evicted.timer, clock.Never); evicted.queueElement != nil {
			r.reloadQueue.Remove(evicted.queueElement)
		}
		delete(r.evicted, id)
	}
}

// probeMember sends a request without a state, which changes nothing at member.
func (r *Reconciler) probeMember(now clock.Now, member fleet.StationID, id decision.ID) {
	if !r.probed[member] {
		_, err := r.config.RPC.Start(now, rpc.Call{
			Kind: rpc.KindDecisionState, Peers: []fleet.StationID{member}, Body: encodeStateRequest(&item{id: id, kind: itemForgotten}),
			Priority: rpc.PriorityBulk, Timeout: maxReloadDelay, RetryInterval: minRetryDelay, Owner: memberProbe{},
		})
		r.probed[member] = err == nil
	}
}

// handleProbeEvent reloads the entries that wait for a member which has answered, and repeats a probe that they still need.
func (r *Reconciler) handleProbeEvent(now clock.Now, event *rpc.Event) {
	for _, member := range event.Silent {
		delete(r.probed, member)
		if waiting := r.listEntriesWaitingFor(member); len(waiting) > 0 {
			r.probeMember(now, member, waiting[0].id)
		}
	}
	if event.Type == rpc.EventReply {
		delete(r.probed, event.Peer)
		for _, evicted := range r.listEntriesWaitingFor(event.Peer) {
			evicted.askAt = now.Mono
			r.queueReload(now, evicted)
		}
	}
}

func (r *Reconciler) listEntriesWaitingFor(member fleet.StationID) (waiting []*evictedEntry) {
	for _, evicted := range r.evicted {
		if index := slices.Index(evicted.members, member); index >= 0 && evicted.silent.Has(index) {
			waiting = append(waiting, evicted)
		}
	}
	slices.SortFunc(waiting, func(a, b *evictedEntry) int { return decision.CompareIDs(a.id, b.id) })
	return waiting
}

func (r *Reconciler) queueReload(now clock.Now, evicted *evictedEntry) {
	if evicted.queueElement == nil {
		evicted.queueElement = r.reloadQueue.PushBack(evicted)
	}
	r.timers.Expedite(&r.reloadTimer, now.Mono)
}

// reloadEntries gives free slots to the front of the queue. It repeats until the reads are done.
func (r *Reconciler) reloadEntries(now clock.Now) {
	element := r.reloadQueue.Front()
	for count := 0; element != nil && count < maxScannedRecords && r.records.HasRoom(lifecycle.MaxTrackedEntries); count++ {
		current, id := element, element.Value.(*evictedEntry).id
		element = element.Next()
		switch e, err := r.findEntry(now, id); {
		case e != nil && !e.IsLive():
			r.retainEntry(now, e)
		case err == nil:
			r.removeEvictedEntry(id)
		case !errors.Is(err, decision.ErrPending):
			r.reloadQueue.MoveToBack(current)
		}
	}
	if r.reloadQueue.Len() > 0 {
		r.timers.Set(&r.reloadTimer, now.Mono+reloadInterval)
	}
}

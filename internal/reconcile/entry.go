package reconcile

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const (
	// abstainDelay leaves 500 ms of reportTimeout for the sync.
	abstainDelay = 1500 * time.Millisecond
	// reportTimeout is the time by which an open record on a current disk is ABSTAINED or unsaved.
	reportTimeout = 2 * time.Second
	// unknownTimeout is the time after which a lost outcome without proof is reported as unknown.
	unknownTimeout = 5 * time.Second
	// exchangeTimeout ends the requests for one decision.
	exchangeTimeout = 24 * time.Hour
	// maxAskDelay limits the backoff for a member that answers, but not yet with what is needed.
	maxAskDelay = 5 * time.Minute
	// firstAskCount is the number of members asked first. One answer usually proves the group's outcome.
	firstAskCount = 3
	// initiatorTime is how long uncertain members ask only the initiator, which asks everyone. Every
	// new pair of stations costs a handshake, so all asking all costs ten times the decision itself.
	initiatorTime = 10 * time.Second
)

// entry is a record that the Reconciler holds in memory.
type entry struct {
	// latest is the state to save. saved is the state on disk, and the source of everything that
	// leaves the station. saved is nil for a record that was fetched from a peer and not yet synced.
	latest decision.Record
	saved  *decision.Record
	// isDirty means that latest is in no batch yet; isQueued that the entry is in writeQueue.queued.
	isDirty, isQueued, isWriting bool
	isUnsavedAnnounced           bool

	// others is every member but this station. The sets below are subsets of it.
	others protocol.MemberSet
	// reported members sent any state; final members one whose outcome will not change; lost members one from a lost disk.
	reported, final, lost protocol.MemberSet
	// answered members replied to a request, with or without state.
	answered protocol.MemberSet
	// knowMissed and knowSplit hold the members that have saved the alarm.
	knowMissed, knowSplit protocol.MemberSet

	timer clock.Timer
	// dueAt is the later of the deadline and the time of loading. Nothing is written before it, and
	// nothing is sent before discloseAt.
	dueAt, discloseAt time.Duration
	// unsavedAt is when an outcome that is still not on disk is reported as unsaved.
	unsavedAt time.Duration
	// askAt is the time of the next round of requests; askedSince is the origin of its backoff.
	askAt, askedSince time.Duration
	hasAsked          bool
	inspectUntil      time.Duration
}

// newEntry wraps record without adding it to r.entries.
func (r *Reconciler) newEntry(now clock.Now, record decision.Record) *entry {
	e := &entry{latest: record, saved: &record}
	spec := &record.Spec
	e.others = protocol.AllMembers(len(spec.Members))
	if index, isMember := spec.FindMember(r.config.Self); isMember {
		e.others &^= protocol.OnlyMember(index)
	}
	for _, report := range record.Reports {
		if index, isMember := spec.FindMember(report.Station); isMember && report.Outcome != protocol.OutcomeNone {
			e.final |= protocol.OnlyMember(index)
		}
	}
	if record.Finished {
		e.final = e.others
		if record.Execution == decision.ExecutionMissed {
			e.knowMissed = e.others
		}
		if record.Group == protocol.GroupSplit {
			e.knowSplit = e.others
		}
	}
	// The decision exists, so its deadline is at most Deadline away, even if the wall clock is years behind.
	remaining := min(spec.ExecuteAt().Sub(now.Wall), spec.Deadline+2*r.config.MaxClockError)
	e.dueAt = now.Mono + max(remaining, 0)
	e.discloseAt = now.Mono + max(remaining+r.config.MaxClockError, 0)
	e.askAt, e.askedSince, e.unsavedAt = e.discloseAt, e.discloseAt, e.dueAt+reportTimeout
	e.timer.Fire = func(now clock.Now) { r.advanceEntry(now, e) }
	return e
}

func (e *entry) getID() decision.ID { return e.latest.Spec.ID }

// getAwaitedMembers returns the members whose answer is needed before record can be finished.
func (e *entry) getAwaitedMembers(now clock.Now, record *decision.Record) (awaited protocol.MemberSet) {
	if now.Mono >= e.dueAt+exchangeTimeout {
		return 0
	}
	switch {
	case record.Outcome == protocol.OutcomeNone:
		// A member that is itself recovering learns nothing that the others cannot tell this station.
		awaited = e.others &^ (e.final | e.lost)
	case !isGroupKnown(record.Group):
		awaited = e.others &^ e.final
	case record.Reason == decision.ReasonRestarted && e.reported|e.final == 0:
		// The abstention followed a timeout. One answer shows whether the disk was really current.
		awaited = e.others
	}
	if record.Execution == decision.ExecutionMissed {
		awaited |= e.others &^ e.knowMissed
	}
	if record.Group == protocol.GroupSplit {
		awaited |= e.others &^ e.knowSplit
	}
	return awaited
}

// getMembersToAsk adds the members that an inspection lacks to the awaited ones.
func (e *entry) getMembersToAsk(now clock.Now) protocol.MemberSet {
	members := e.getAwaitedMembers(now, &e.latest)
	if now.Mono < e.inspectUntil {
		for index := range e.others.Indexes() {
			report := findReport(&e.latest, e.latest.Spec.Members[index])
			if report == nil || lacksExecution(&e.latest.Spec, report.Outcome, report.Execution) {
				members |= protocol.OnlyMember(index)
			}
		}
	}
	return members
}

// restartAsking makes the next round of requests due at once.
func (e *entry) restartAsking(now clock.Now) {
	e.askAt = max(now.Mono, e.discloseAt)
	e.askedSince = e.askAt
}

// resetBackoff acts on a member's first answer. A member that returns from a long outage often needs
// a second request, which must not wait for the backoff that grew during the outage.
func (r *Reconciler) resetBackoff(now clock.Now, e *entry, from fleet.StationID) {
	index, isMember := e.latest.Spec.FindMember(from)
	if !isMember || e.answered.Has(index) || now.Mono < e.discloseAt {
		return
	}
	e.answered |= protocol.OnlyMember(index)
	e.askAt, e.askedSince = min(e.askAt, now.Mono+minRetryDelay), now.Mono
	r.timers.Expedite(&e.timer, e.askAt)
}

// advanceEntry draws all conclusions that e allows, then queues its write and its requests.
func (r *Reconciler) advanceEntry(now clock.Now, e *entry) {
	if now.Mono < e.dueAt {
		r.timers.Set(&e.timer, e.dueAt)
		return
	}
	r.settleRecord(now, e)
	r.queueWrite(e)
	if !e.isDirty && !e.isWriting && e.latest.Finished && now.Mono >= e.inspectUntil {
		r.removeEntry(now, e)
		return
	}
	if now.Mono >= e.askAt {
		r.askMembers(now, e)
	}
	if r.isUnsaved(now, e) && !e.isUnsavedAnnounced {
		e.isUnsavedAnnounced = true
		r.host.Emit(decision.Event{Type: decision.EventUnsaved, View: r.describeEntry(now, e)})
	}
	r.timers.Set(&e.timer, findNextTime(now, e.askAt, e.inspectUntil,
		e.dueAt+abstainDelay, e.unsavedAt, e.dueAt+exchangeTimeout))
}

// isUnsaved is false after a disk loss, because unsaved would deny an outcome that was once saved.
func (r *Reconciler) isUnsaved(now clock.Now, e *entry) bool {
	return !r.predatesLoss(e.getID()) && now.Mono >= e.unsavedAt && e.latest.Outcome != protocol.OutcomeNone &&
		(e.saved == nil || getOutcome(e.saved) == protocol.OutcomeNone)
}

func (r *Reconciler) settleRecord(now clock.Now, e *entry) {
	record := &e.latest
	before := *record
	if record.Outcome == protocol.OutcomeNone {
		r.settleOutcome(now, e)
		if record.Outcome != protocol.OutcomeNone {
			// A process that was paused past abstainDelay still gets the planned time for the sync.
			e.unsavedAt = max(e.unsavedAt, now.Mono+reportTimeout-abstainDelay)
		}
	}
	if group := inferGroup(record); record.Outcome != protocol.OutcomeNone || group == protocol.GroupSplit {
		record.Group = group
	}
	if lacksExecution(&record.Spec, record.Outcome, record.Execution) {
		// Only the process whose writes were lost can have executed without a record of it.
		lossFoundAt := r.lostBefore.Add(-2 * r.config.MaxClockError)
		record.Execution = decision.ExecutionMissed
		if r.predatesLoss(e.getID()) && record.Spec.ExecuteAt().Before(lossFoundAt) {
			record.Execution = decision.ExecutionUnknown
		}
	}
	record.Finished = e.getAwaitedMembers(now, record) == 0
	if record.Outcome == protocol.OutcomeNone {
		record.Finished = record.Finished && r.predatesLoss(e.getID())
		if record.Finished {
			record.Reason = decision.ReasonDiskLost
		}
	}
	if record.Durable != before.Durable || record.Group != before.Group || record.Execution != before.Execution || record.Finished != before.Finished {
		e.isDirty = true
	}
}

func (r *Reconciler) settleOutcome(now clock.Now, e *entry) {
	record := &e.latest
	group := inferGroup(record)
	switch {
	case getOutcome(record) == protocol.OutcomeGo:
		record.Outcome, record.Reason = protocol.OutcomeGo, decision.ReasonThresholdReached
	case r.predatesLoss(e.getID()):
		switch group {
		case protocol.GroupAllGo:
			record.Durable = protocol.Durable{Vote: protocol.VoteYes, Level: record.Threshold, Outcome: protocol.OutcomeGo}
			record.Reason = decision.ReasonRecovered
		case protocol.GroupAllNoGo:
			record.Outcome, record.Reason = protocol.OutcomeNoGo, decision.ReasonRecovered
		}
	case !r.predatesStart(e.getID()):
		// The station was running and the proposal never arrived. Saving that rules out a late join.
		record.Outcome, record.Reason = protocol.OutcomeNoGo, decision.ReasonNoLocalVote
	case r.config.Recovered.WasDrained && record.Vote == protocol.VoteNone:
		// The station did not crash: it had declined to vote. Without its YES no member has GO.
		record.Outcome, record.Reason = protocol.OutcomeNoGo, decision.ReasonDraining
	case group == protocol.GroupAllNoGo || e.reported.Covers(e.others) || now.Mono >= e.dueAt+abstainDelay:
		record.Outcome, record.Reason = protocol.OutcomeAbstained, decision.ReasonRestarted
	}
}

func (r *Reconciler) askMembers(now clock.Now, e *entry) {
	members := e.getMembersToAsk(now)
	isBroadcast := e.latest.Execution == decision.ExecutionMissed || e.latest.Group == protocol.GroupSplit || now.Mono < e.inspectUntil
	initiator, _ := e.latest.Spec.FindMember(e.getID().Initiator())
	if e.latest.Outcome != protocol.OutcomeNone && !isBroadcast && members.Has(initiator) && now.Mono < e.discloseAt+initiatorTime {
		members = protocol.OnlyMember(initiator)
	}
	remaining, quota := members.Count(), members.Count()
	if !e.hasAsked && !isBroadcast {
		quota = firstAskCount
	}
	for index := range members.Indexes() {
		// Selection sampling: each subset of quota members is equally likely.
		if quota >= remaining || r.config.Random.IntN(remaining) < quota {
			r.queueRequest(now, e.latest.Spec.Members[index], e.getID())
			quota--
		}
		remaining--
	}
	e.hasAsked = true
	e.askAt = now.Mono + r.getRetryDelay(now.Mono-e.askedSince, maxAskDelay)
}

package recovery

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// All stations that verified the time of an execution may have shared a pause. A member whose result comes later may have
// kept running, so the record stays unfinished until that member has given the decision's age.

const (
	// unheardTargetCount members are asked in a round.
	unheardTargetCount = 2
	// unheardTimeout ends the requests after that long without an answer. A member keeps a finished decision's timers no longer.
	unheardTimeout = time.Hour
)

// ageRounds is the schedule of one entry's requests to Record.UnverifiedTimerMembers.
type ageRounds struct {
	// silentSince is the first request or the last answer, or zero.
	askAt, silentSince time.Duration
	// startedAt is the first request since the engine's own check, or zero. Its requests may have got a wall clock's answer.
	startedAt time.Duration
	// optional is the members that need not answer once another has covered them.
	optional protocol.MemberSet
}

// settleUnverifiedTimerMembers drops the members whose answer could change nothing, or cannot come.
func (r *Reconciler) settleUnverifiedTimerMembers(now clock.Now, e *entry) {
	record := &e.latest
	if record.UnverifiedTimerMembers == 0 {
		e.ageRounds = ageRounds{}
		return
	}
	isComparable := r.hasTimersOfThisBoot(record) && record.Timers.ExecutedAt != 0 && record.Execution != decision.ExecutionMissed
	if silentSince := e.ageRounds.silentSince; !isComparable || silentSince != 0 && now.Mono >= silentSince+unheardTimeout {
		record.UnverifiedTimerMembers, e.isDirty = 0, true
	}
}

// askUnverifiedTimerMembers starts a round if one is due, and returns the time of the next. The engine's own check comes first.
func (r *Reconciler) askUnverifiedTimerMembers(now clock.Now, e *entry) time.Duration {
	record, rounds := &e.latest, &e.ageRounds
	if record.UnverifiedTimerMembers == 0 || record.IsTimeUnverified {
		rounds.startedAt = 0
		return clock.Never
	}
	if now.Mono >= rounds.askAt {
		for _, station := range record.Spec.ListMembers(r.drawMembers(record.UnverifiedTimerMembers, unheardTargetCount)) {
			r.host.RequestAge(station, e.getID())
		}
		rounds.silentSince, rounds.startedAt = cmp.Or(rounds.silentSince, now.Mono), cmp.Or(rounds.startedAt, now.Mono)
		rounds.askAt = now.Mono + r.addJitter(min(max(now.Mono-rounds.silentSince, roundDelay), maxProbeDelay))
	}
	return rounds.askAt
}

// IsAwaitingAge reports whether a record waits for Record.UnverifiedTimerMembers, on disk too, before its confirmation timeout.
func (r *Reconciler) IsAwaitingAge(now clock.Now) bool {
	for _, e := range r.entries {
		if now.Mono < e.overdueAt && (e.latest.UnverifiedTimerMembers != 0 && !e.latest.IsTimeUnverified || e.saved != nil && e.saved.UnverifiedTimerMembers != 0 && e.latest.UnverifiedTimerMembers == 0) {
			return true
		}
	}
	return false
}

// TakeAge takes a member's answer to a request of sentAt. judge gets the record, and returns whether the answer is precise
// enough to count, whether it puts the execution after the window, and which members it covers.
func (r *Reconciler) TakeAge(now clock.Now, id decision.ID, sender fleet.StationID, sentAt time.Duration, judge func(*decision.Record) (isConclusive, isLate bool, covered protocol.MemberSet)) {
	e := r.entries[id]
	if e == nil || e.latest.IsTimeUnverified || e.latest.UnverifiedTimerMembers&getMember(&e.latest.Spec, sender) == 0 {
		return
	}
	record := &e.latest
	switch isConclusive, isLate, covered := judge(record); {
	case isLate:
		// The pause may also have followed the execution, so the alarm is time_unverified.
		record.IsTimeUnverified, record.Timers, e.isDirty = true, decision.SavedTimers{}, true
	case isConclusive && e.ageRounds.startedAt != 0 && sentAt >= e.ageRounds.startedAt:
		record.UnverifiedTimerMembers &^= getMember(&record.Spec, sender) | covered&e.ageRounds.optional
		e.ageRounds.silentSince, e.isDirty = now.Mono, e.isDirty || record.UnverifiedTimerMembers == 0
	}
	r.retainEntry(now, e)
}

// UpdateUnverifiedTimerMembers drops removed from Record.UnverifiedTimerMembers, and adds those of required and optional that have a result.
// Another member's answer can cover the latter. It returns false if it must be repeated.
func (r *Reconciler) UpdateUnverifiedTimerMembers(now clock.Now, id decision.ID, required, optional, removed protocol.MemberSet) bool {
	e, err := r.findEntry(now, id)
	if e == nil {
		return err == nil
	}
	e.latest.UnverifiedTimerMembers &^= removed
	onlyOptional := optional &^ required &^ e.latest.UnverifiedTimerMembers
	r.addUnverifiedTimerMembers(e, (required|optional)&^e.latest.GetUnreported())
	e.ageRounds.optional |= onlyOptional & e.latest.UnverifiedTimerMembers
	e.isDirty = true
	return r.retainEntry(now, e)
}

// RestoreUnverifiedTimerMember adds member to Record.UnverifiedTimerMembers, also of a finished record, which gets timers back. It returns
// false if it must be repeated.
func (r *Reconciler) RestoreUnverifiedTimerMember(now clock.Now, id decision.ID, member fleet.StationID, timers decision.SavedTimers) bool {
	e, err := r.findEntry(now, id)
	if e == nil {
		return err == nil
	}
	record := &e.latest
	// Without timers, IsTimeUnverified is an alarm.
	if !r.hasTimersOfThisBoot(record) && !record.IsTimeUnverified && record.TimeUnverifiedBy&e.self == 0 {
		record.Timers = timers
	}
	r.addUnverifiedTimerMembers(e, getMember(&record.Spec, member))
	e.isDirty = true
	return r.retainEntry(now, e)
}

// addUnverifiedTimerMembers takes the members whose results the record has just gained.
func (r *Reconciler) addUnverifiedTimerMembers(e *entry, reported protocol.MemberSet) {
	if r.hasTimersOfThisBoot(&e.latest) {
		e.latest.UnverifiedTimerMembers |= reported & e.others
		e.ageRounds.optional &^= reported
	}
}

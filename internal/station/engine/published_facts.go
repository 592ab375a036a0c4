package engine

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A live member shows an outcome, a proven group or a final confirmation only once a restart would show the same.

// failedSyncTimeout is how long the failed alarm waits for its write. A faulty disk must not silence it.
const failedSyncTimeout = 500 * time.Millisecond

// groupFacts is what a record says of the whole group.
type groupFacts struct {
	group        protocol.Group
	confirmation decision.Confirmation
}

func getGroupFacts(record *decision.Record) groupFacts {
	return groupFacts{record.Group, record.Confirmation}
}

// factState has the groupFacts on disk, and those that views and events hold.
type factState struct {
	saved, published groupFacts
	// announcedFailures is the members that a failed event has named.
	announcedFailures protocol.MemberSet
	// publishFailedAt, unless zero, is when timer publishes an unsaved failed alarm.
	publishFailedAt time.Duration
	timer           clock.Timer
}

// getPublishedResult is Member.GetResult, except that an early GO waits for its own write. With only level K on disk, a
// restarted member shows GO from the time of execution on.
func (m *liveDecision) getPublishedResult(now clock.Now) (protocol.Outcome, protocol.Group) {
	if saved := m.member.GetSaved(); saved.Outcome == protocol.OutcomeNone && saved.Level <= m.record.Threshold && now.Mono < m.getExecuteAt() && !m.hasDecided {
		return protocol.OutcomeNone, protocol.GroupNone
	}
	return m.member.GetResult()
}

// publishGroup requires an outcome from getPublishedResult.
func (m *liveDecision) publishGroup(now clock.Now) {
	facts := &m.facts
	before := facts.published.group
	if facts.published.group = cmp.Or(facts.saved.group, m.member.GetSaved().InferGroup(m.record.Threshold)); m.hasDecided && facts.published.group != before {
		m.emitEvent(now, decision.EventReconciled)
	}
}

func (m *liveDecision) publishConfirmation(now clock.Now) {
	facts, latest := &m.facts, m.record.Confirmation
	if latest == decision.ConfirmationFailed && facts.publishFailedAt == 0 {
		facts.publishFailedAt = now.Mono + failedSyncTimeout
		facts.timer.Fire = func(now clock.Now) { m.engine.refreshLive(now, m.record.Spec.ID) }
		m.engine.timers.Set(&facts.timer, facts.publishFailedAt)
	}
	needsWrite := latest == decision.ConfirmationCompleted || latest == decision.ConfirmationFailed && now.Mono < facts.publishFailedAt
	if latest == decision.ConfirmationFailed && latest == facts.published.confirmation {
		m.announceFurtherFailures(now)
	}
	if latest == facts.published.confirmation || needsWrite && latest != facts.saved.confirmation {
		return
	}
	if facts.published.confirmation = latest; latest != decision.ConfirmationPending {
		facts.announcedFailures = m.record.GetNotSwitched()
		m.emitEvent(now, decision.EventType(latest))
		if latest == decision.ConfirmationFailed {
			view := m.buildView(now)
			for _, member := range view.ListRenewedFailures() {
				m.engine.events = append(m.engine.events, decision.Event{Type: decision.EventFailed, View: view, Member: member})
			}
		}
	}
}

func (m *liveDecision) announceFurtherFailures(now clock.Now) {
	added := m.record.GetNotSwitched() &^ m.facts.announcedFailures
	m.facts.announcedFailures |= added
	for _, member := range m.record.Spec.ListMembers(added) {
		m.engine.events = append(m.engine.events, decision.Event{Type: decision.EventFailed, View: m.buildView(now), Member: member})
	}
}

func (m *liveDecision) buildPublishedView() decision.View {
	record := m.record
	record.Skew = m.member.GetSkew()
	record.Group = cmp.Or(m.facts.published.group, m.facts.saved.group, protocol.GroupUncertain)
	if record.Confirmation != decision.ConfirmationNone {
		record.Confirmation = cmp.Or(m.facts.published.confirmation, decision.ConfirmationPending)
	}
	return decision.NewView(&record, m.engine.self.ID)
}

package lifecycle

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A station shows an outcome, a proven group or a final confirmation only once a restart would show the same. There is one
// exception: a faulty disk must not silence an alarm. What the group did is on the other members' disks, so it is published
// once its write is late.

// alarmSyncTimeout is how long an alarm waits for its write, far above a healthy sync.
const alarmSyncTimeout = 500 * time.Millisecond

// Publish brings the published state of e up to date, and emits an event for each fact that this adds. The driver calls it
// after its changes, and at Times.UnsavedAt and GetPublishTime.
func (t *Table) Publish(now clock.Now, e *Entry) {
	if t.publishFacts(now, e); t.IsUnsaved(now, e) && !e.Latest.WasUnsaved {
		e.Latest.WasUnsaved = true
		t.Save(e)
		t.Emit(decision.Event{Type: decision.EventUnsaved, View: t.Describe(now, e)})
	}
}

// GetPublishTime returns when an alarm stops waiting for its write. That may be in the past.
func (e *Entry) GetPublishTime() time.Duration { return e.publishAlarmAt }

// IsUnsaved reports whether the outcome is overdue on disk. That is false after a disk loss, because unsaved would deny an
// outcome that was once saved.
func (t *Table) IsUnsaved(now clock.Now, e *Entry) bool {
	switch {
	case now.Mono < e.UnsavedAt || e.Latest.Outcome == protocol.OutcomeNone:
		return false
	case e.IsLive():
		return e.phase == PhaseDeciding
	default:
		return (e.saved == nil || GetOutcome(e.saved) == protocol.OutcomeNone) && !t.Origin.PredatesLoss(e.GetID())
	}
}

func (t *Table) publishFacts(now clock.Now, e *Entry) {
	if e.phase == PhaseDeciding && e.hasReleasedOutcome(now) {
		e.phase = PhaseDecided
	} else if e.phase == PhaseDeciding || e.saved == nil {
		return
	}
	if e.published == nil {
		e.published = &decision.Record{}
	}
	before, record := *e.published, e.published
	*record = *e.saved
	if e.IsLive() {
		if e.addLiveFacts(record); record.Execution == decision.ExecutionExecuted {
			e.phase = PhaseGathering
		}
	}
	if t.isAlarmDue(now, e, &before) && record.Outcome != protocol.OutcomeNone {
		e.addUnsavedAlarms(record)
	}
	if before.Confirmation == decision.ConfirmationUnconfirmed && record.Confirmation == decision.ConfirmationPending {
		record.Confirmation = before.Confirmation // The results that end the alarm are not on disk either.
	}
	t.emitDifferences(now, e, &before)
}

func (e *Entry) hasReleasedOutcome(now clock.Now) bool {
	outcome, _ := e.GetReleasedResult(now)
	return outcome != protocol.OutcomeNone
}

// addLiveFacts publishes what needs no write: the GO that a saved level implies, and the state of the execution.
func (e *Entry) addLiveFacts(record *decision.Record) {
	record.Durable, record.Execution = e.member.GetSaved(), e.Latest.Execution
	if releaseGo(record); e.Latest.Confirmation != decision.ConfirmationNone {
		record.Confirmation = cmp.Or(record.Confirmation, decision.ConfirmationPending)
	}
	record.Skew = e.member.GetSkew()
}

// releaseGo gives record the GO that its level implies, if it has no outcome.
func releaseGo(record *decision.Record) {
	if record.Outcome == protocol.OutcomeNone && GetOutcome(record) == protocol.OutcomeGo {
		record.Outcome, record.Reason, record.Group = protocol.OutcomeGo, decision.ReasonThresholdReached, cmp.Or(record.Group, record.InferGroup(record.Threshold))
	}
}

// isAlarmDue reports whether the alarms of e.Latest are to be published without their write.
func (t *Table) isAlarmDue(now clock.Now, e *Entry, before *decision.Record) bool {
	alarms, hadUnsavedAlarm := GetAlarms(&e.Latest, t.config.Self), e.hasUnsavedAlarm
	if e.hasUnsavedAlarm = alarms != 0 && alarms&^GetAlarms(e.saved, t.config.Self) != 0; e.hasUnsavedAlarm && !hadUnsavedAlarm {
		e.publishAlarmAt = now.Mono + alarmSyncTimeout
	}
	// A live decision's unconfirmed alarm is due at its stated time, and a further failure extends an alarm that is already open.
	isPrompt := e.IsLive() && (e.Latest.Confirmation == decision.ConfirmationUnconfirmed || before.Confirmation == decision.ConfirmationFailed)
	return isPrompt || e.hasUnsavedAlarm && now.Mono >= e.publishAlarmAt
}

func (e *Entry) addUnsavedAlarms(record *decision.Record) {
	latest := &e.Latest
	if latest.Group == protocol.GroupSplit {
		record.Group = latest.Group // A unanimous group is no alarm, and a crash would take it back.
	}
	if latest.Confirmation != decision.ConfirmationCompleted {
		record.Confirmation, record.WasUnconfirmed = latest.Confirmation, latest.WasUnconfirmed // Nor is completed.
	}
	record.SavedNoGo, record.Missed, record.FarBelowThreshold = latest.SavedNoGo, latest.Missed, latest.FarBelowThreshold
	record.Switched, record.Failed = record.Switched|latest.Switched&e.Others, record.Failed|latest.Failed&e.Others
	record.TimeUnverifiedBy = latest.TimeUnverifiedBy
}

func (t *Table) emitDifferences(now clock.Now, e *Entry, before *decision.Record) {
	record, self := e.published, t.config.Self
	emitIf := func(isNew bool, eventType decision.EventType) {
		if isNew {
			t.Emit(decision.Event{Type: eventType, View: t.Describe(now, e)})
		}
	}
	emitForEach := func(members []fleet.StationID, eventType decision.EventType) {
		for _, member := range members {
			t.Emit(decision.Event{Type: eventType, View: t.Describe(now, e), Member: member})
		}
	}
	emitIf(before.Outcome == protocol.OutcomeNone && record.Outcome != protocol.OutcomeNone, decision.EventDecided)
	emitIf(before.Group == protocol.GroupUncertain && IsUnanimous(record.Group), decision.EventReconciled)
	emitIf(before.Group != protocol.GroupSplit && record.Group == protocol.GroupSplit, decision.EventSplit)
	emitIf(before.Execution != decision.ExecutionDue && record.Execution == decision.ExecutionDue, decision.EventExecute)
	emitForEach(record.Spec.ListMembers(record.GetMissed(self)&^before.GetMissed(self)), decision.EventMissed)
	emitForEach(record.Spec.ListMembers(record.TimeUnverifiedBy&^before.TimeUnverifiedBy), decision.EventTimeUnverified)
	switch confirmation := record.Confirmation; {
	case confirmation == decision.ConfirmationFailed && before.Confirmation == confirmation:
		emitForEach(record.Spec.ListMembers(record.GetNotSwitched()&^before.GetNotSwitched()), decision.EventFailed)
	case confirmation == decision.ConfirmationFailed:
		emitIf(true, decision.EventFailed)
		emitForEach(new(decision.NewView(record, self)).ListRenewedFailures(), decision.EventFailed)
	case confirmation == before.Confirmation:
	case confirmation == decision.ConfirmationUnconfirmed:
		// After the event of a resolution, nothing would close this one.
		emitIf(before.Resolution == nil || GetAlarms(record, self).Has(alarm.Unconfirmed), decision.EventUnconfirmed)
	default:
		emitIf(confirmation == decision.ConfirmationCompleted, decision.EventCompleted)
	}
	emitIf(before.Resolution == nil && record.Resolution != nil, decision.EventResolved)
}

// Emit queues an event for the controller.
func (t *Table) Emit(event decision.Event) { t.events = append(t.events, event) }

// TakeEvents returns the queued events, which are valid until the next call of any method.
func (t *Table) TakeEvents() (events []decision.Event) {
	events, t.events = t.events, t.events[:0]
	return events
}

// Describe returns the view of e.
func (t *Table) Describe(now clock.Now, e *Entry) decision.View {
	record := *cmp.Or(e.published, &decision.Record{Spec: e.Latest.Spec})
	if e.phase == PhaseDeciding && e.hasReleasedOutcome(now) {
		record = *e.saved
		e.addLiveFacts(&record) // The event that announces them is about to follow.
	} else if e.phase == PhaseDeciding {
		view := decision.View{Spec: e.Latest.Spec, Vote: e.member.GetSaved().Vote, OpenedBy: e.Latest.OpenedBy, Status: decision.StatusPending}
		if view.Vote != protocol.VoteNone {
			view.VotedAt = e.Latest.VotedAt
		}
		if now.Mono >= e.UnsavedAt {
			view.Status = decision.StatusUnsaved
		}
		return view
	}
	// Before the deadline an open record looks the same at every level up to K.
	if now.Mono >= e.DueAt || record.Level > record.Threshold {
		releaseGo(&record)
	}
	view := decision.NewView(&record, t.config.Self)
	switch {
	case record.Outcome != protocol.OutcomeNone:
	case t.IsUnsaved(now, e):
		view.Status = decision.StatusUnsaved
	case record.Finished || t.Origin.PredatesLoss(e.GetID()) && now.Mono >= e.GetUnknownTime():
		view.Reason = decision.ReasonDiskLost
		if view.Group != protocol.GroupSplit {
			view.Group = protocol.GroupUncertain
		}
	default:
		view.Status, view.Reason, view.HeldUpBy = decision.StatusRecovering, decision.ReasonNone, nil
	}
	return view
}

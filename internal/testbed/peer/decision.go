package peer

import (
	"math/rand/v2"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Decision is one decision at one station. A Participant changes Record and calls Save, and tells
// other members only what is in Saved.
type Decision struct {
	decision.Record
	Saved protocol.Durable
	// Self and Initiator are indexes into Spec.Members.
	Self, Initiator int
	// CreatedAt is on the monotonic clock.
	CreatedAt   time.Duration
	IsRestarted bool
	// IsEarliest means that the request asked for earliest execution. Only the initiator knows it, until a restart.
	IsEarliest bool

	station     *Station
	participant Participant
	wakeAt      time.Duration

	isStored, isQueued, isClosed, isReleased, isReportedUnsaved, isExecuteIssued bool
}

// GetRandom returns the station's source of jitter.
func (d *Decision) GetRandom() *rand.Rand { return d.station.random }

// HasBackups reports whether any station of the fleet has a backup link.
func (d *Decision) HasBackups() bool { return d.station.hasBackups }

// DrawThreshold draws K for the decision's rounds.
func (d *Decision) DrawThreshold() (protocol.Level, error) {
	return protocol.DrawThreshold(d.station.config.ThresholdRandom, d.Spec.Rounds)
}

// Save adds Record to the next batch.
func (d *Decision) Save() {
	if !d.isQueued {
		d.isQueued, d.station.unsaved = true, append(d.station.unsaved, d)
	}
}

// Commit fixes the outcome as GO. It is reported when the member closes.
func (d *Decision) Commit() { d.setOutcome(protocol.OutcomeGo, protocol.GroupUncertain) }

// GetExecuteTime returns the time of execution, as an offset from CreatedAt.
func (d *Decision) GetExecuteTime() time.Duration { return d.Spec.Deadline - d.Skew }

// SetExecuteTime moves the execution before the deadline. It must precede Commit, which saves it.
func (d *Decision) SetExecuteTime(offset time.Duration) {
	d.Skew = d.Spec.Deadline - offset.Truncate(time.Millisecond)
	d.Threshold, d.Level = 1, 1 // A view shows Skew only for a record that has reached a threshold.
}

// Abort fixes the outcome as NO-GO, when no member can have GO. It is reported once it is saved.
func (d *Decision) Abort() { d.setOutcome(protocol.OutcomeNoGo, protocol.GroupAllNoGo) }

func (d *Decision) setOutcome(outcome protocol.Outcome, group protocol.Group) {
	if d.Outcome == protocol.OutcomeNone {
		d.Outcome, d.Group = outcome, group
		d.Save()
	}
}

// Send sends message to the member at index to. It goes through a wired relay if the fleet has any, and
// otherwise through the member at index via.
func (d *Decision) Send(to, via int, message Message) {
	outgoing := packet{source: d.Spec.Members[d.Self], destination: d.Spec.Members[to], spec: d.Spec, Message: message}
	nextHop := d.Spec.Members[via]
	if len(d.station.wiredRelays) > 0 {
		relayOwner := outgoing.destination
		if message.Route&routeReply != 0 {
			relayOwner = outgoing.source
		}
		nextHop = d.station.getWiredRelay(relayOwner, message.Route)
	}
	d.station.sendPacket(nextHop, &outgoing)
}

func (d *Decision) close() {
	d.isClosed = true
	switch {
	case d.Threshold > 0 && d.Level >= d.Threshold:
		d.Commit()
	case d.Vote != protocol.VoteYes:
		d.Abort()
	case d.IsRestarted:
		d.setOutcome(protocol.OutcomeAbstained, protocol.GroupUncertain)
	default:
		d.setOutcome(protocol.OutcomeNoGo, protocol.GroupUncertain)
	}
}

// step returns the time of the next step.
func (d *Decision) step(now time.Duration) time.Duration {
	participantWakeAt := clock.Never
	if now < d.CreatedAt+d.GetExecuteTime()-closeLead {
		participantWakeAt = d.participant.Step(now) // It may call SetExecuteTime.
	}
	deadline := d.CreatedAt + d.GetExecuteTime()
	closeAt, wakeAt := deadline-closeLead, deadline
	if now < closeAt {
		wakeAt = min(participantWakeAt, closeAt)
	} else if !d.isClosed {
		d.close()
	}
	if !d.isReleased && d.Saved.Outcome != protocol.OutcomeNone && (d.isClosed || d.Group == protocol.GroupAllNoGo) {
		d.isReleased = true
		d.emitEvent(decision.EventDecided)
	}
	if now < deadline {
		return wakeAt
	}
	isExecutionPending := d.Outcome == protocol.OutcomeGo && !d.Spec.Test && d.Execution == decision.ExecutionNone
	switch notAfter := deadline + decision.ExecuteWindow; {
	case !d.isReleased:
		if !d.isReportedUnsaved {
			d.isReportedUnsaved = true
			d.emitEvent(decision.EventUnsaved)
		}
	case isExecutionPending && now < notAfter:
		if !d.isExecuteIssued {
			d.isExecuteIssued = true
			d.emitEvent(decision.EventExecute)
		}
		return notAfter
	case !d.Finished:
		if isExecutionPending {
			d.Execution = decision.ExecutionMissed
		}
		d.Finished = true
		d.Save()
	}
	return clock.Never
}

func (d *Decision) getView() decision.View {
	switch {
	case d.isReleased:
		return decision.NewView(&d.Record, d.station.config.Self)
	case d.isReportedUnsaved:
		return decision.View{Spec: d.Spec, Vote: d.Saved.Vote, Status: decision.StatusUnsaved}
	default:
		return decision.View{Spec: d.Spec, Vote: d.Saved.Vote, Status: decision.StatusPending}
	}
}

func (d *Decision) emitEvent(eventType decision.EventType) {
	d.station.output.Events = append(d.station.output.Events, decision.Event{Type: eventType, View: d.getView()})
}

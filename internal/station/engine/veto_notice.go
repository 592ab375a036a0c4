package engine

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A route forgets a decision seconds after its NO, and never carries the cancellation of one that has ended. So
// a member that cancels, or vetoes with a note, also tells each other member directly until that one acknowledges.

const (
	// noticeMessageKind is the first byte of a vetoNotice, among those of the other control messages.
	noticeMessageKind = 0x3e
	// The interval between the rounds of a notice is a quarter of its age, within these limits.
	minNoticeInterval, maxNoticeInterval = time.Second, 30 * time.Second
	// noticeReadDelay is far above a healthy read, and below the lifetime of its result.
	noticeReadDelay = 250 * time.Millisecond
	// noticeLifetime outlasts every decision.
	noticeLifetime = decision.MaxDeadline
	// maxNoticeDeliveries bounds memory, and the traffic to a member that is down. The oldest gives way.
	maxNoticeDeliveries = 64
)

// vetoNotice is a member's veto or cancellation, or the acknowledgement that the receiver needs no further copy.
type vetoNotice struct {
	id                decision.ID
	isAcknowledgement bool
	// isNo means that the sender has the NO of veto on disk. Otherwise veto has only the note of a later cancellation.
	isNo bool
	veto decision.Veto
	// cancelledAt is zero, or the result of getNoticeTime. An acknowledgement repeats it.
	cancelledAt time.Time
}

func (n *vetoNotice) codeFields(c *codec.Coder) {
	c.Fixed(n.id[:])
	c.Time(&n.cancelledAt)
	if c.Flags(&n.isAcknowledgement, &n.isNo); !n.isAcknowledgement {
		codec.Unsigned(c, &n.veto.Kind, uint64(decision.VetoKindCount-1))
		c.Text(&n.veto.Note, decision.MaxNoteBytes)
	}
}

func (e *Engine) sendNotice(now clock.Now, member fleet.StationID, notice *vetoNotice) {
	encoder := codec.Coder{Output: []byte{noticeMessageKind}}
	notice.codeFields(&encoder)
	e.network.SendControl(now, member, encoder.Output, false)
}

type noticeDelivery struct {
	notice vetoNotice
	// unacknowledged starts with the member to send to first.
	unacknowledged []fleet.StationID
	startedAt      time.Duration
	timer          clock.Timer
}

// startVetoNotice follows the member's NO.
func (m *liveDecision) startVetoNotice(now clock.Now) {
	if record := &m.record; record.Note != "" || record.IsCancelled() {
		cancelledAt := m.engine.getNoticeTime(now, decision.Cancellation{At: record.CancelledAt})
		m.engine.startNotice(now, &record.Spec, vetoNotice{isNo: true, veto: record.GetVeto(), cancelledAt: cancelledAt})
	}
}

// startNotice replaces an earlier notice of the same decision, and keeps the NO in that.
func (e *Engine) startNotice(now clock.Now, spec *decision.Spec, notice vetoNotice) {
	if earlier := e.findNoticeDelivery(spec.ID); earlier != nil {
		if e.endNoticeDelivery(earlier); earlier.notice.isNo {
			notice.isNo, notice.veto = true, earlier.notice.veto
		}
	} else if len(e.notices) == maxNoticeDeliveries {
		e.endNoticeDelivery(e.notices[0])
	}
	notice.id = spec.ID
	d := &noticeDelivery{notice: notice, startedAt: now.Mono}
	d.unacknowledged = slices.DeleteFunc(slices.Clone(spec.Members), func(member fleet.StationID) bool { return member == e.self.ID })
	d.timer.Fire = func(now clock.Now) { e.repeatNotice(now, d) }
	e.notices = append(e.notices, d)
	e.timers.Set(&d.timer, now.Mono+minNoticeInterval)
}

func (e *Engine) findNoticeDelivery(id decision.ID) *noticeDelivery {
	if index := slices.IndexFunc(e.notices, func(d *noticeDelivery) bool { return d.notice.id == id }); index >= 0 {
		return e.notices[index]
	}
	return nil
}

func (e *Engine) endNoticeDelivery(d *noticeDelivery) {
	e.timers.Set(&d.timer, clock.Never)
	e.notices = slices.DeleteFunc(e.notices, func(other *noticeDelivery) bool { return other == d })
}

func (e *Engine) repeatNotice(now clock.Now, d *noticeDelivery) {
	age := now.Mono - d.startedAt
	if age >= noticeLifetime {
		e.endNoticeDelivery(d)
		return
	}
	if e.IsSaved(d.notice.id) {
		for _, member := range d.unacknowledged {
			e.sendNotice(now, member, &d.notice)
		}
		// The budget for control messages may drop the end of a round.
		d.unacknowledged = slices.Concat(d.unacknowledged[1:], d.unacknowledged[:1])
	}
	e.timers.Set(&d.timer, now.Mono+min(max(age/4, minNoticeInterval), maxNoticeInterval))
}

func (e *Engine) receiveNotice(now clock.Now, from fleet.StationID, message []byte) {
	var notice vetoNotice
	decoder := codec.NewDecoder(message[1:])
	if notice.codeFields(decoder); decoder.Finish() != nil {
		return
	}
	notice.veto.Note = strings.ToValidUTF8(notice.veto.Note, "")
	if !notice.isAcknowledgement {
		e.answerNotice(now, from, notice, true)
	} else if d := e.findNoticeDelivery(notice.id); d != nil && d.notice.cancelledAt.Equal(notice.cancelledAt) {
		d.unacknowledged = slices.DeleteFunc(d.unacknowledged, func(member fleet.StationID) bool { return member == from })
		if len(d.unacknowledged) == 0 {
			e.endNoticeDelivery(d)
		}
	}
}

// answerNotice waits for a read if mayWait, because its result would expire before the next copy of notice.
func (e *Engine) answerNotice(now clock.Now, from fleet.StationID, notice vetoNotice, mayWait bool) {
	isDone, err := e.applyNotice(now, from, &notice)
	if isDone {
		notice.isAcknowledgement = true
		e.sendNotice(now, from, &notice)
	} else if mayWait && errors.Is(err, decision.ErrPending) {
		e.timers.Set(&clock.Timer{Fire: func(now clock.Now) { e.answerNotice(now, from, notice, false) }}, now.Mono+noticeReadDelay)
	}
}

// applyNotice reports whether the station needs no further copy of notice.
func (e *Engine) applyNotice(now clock.Now, from fleet.StationID, notice *vetoNotice) (isDone bool, err error) {
	amendRecord := func(record *decision.Record) bool { return notice.amendRecord(e.getClockReading(now), from, record) }
	m := e.refreshLive(now, notice.id)
	if m == nil {
		if record, _ := e.reconciler.FindRecord(e.correctClock(now), notice.id); record != nil { // AmendNoGo returns the error.
			e.cancelCoveredAttempts(now, from, &record.Spec, notice)
		}
		return e.reconciler.AmendNoGo(e.correctClock(now), from, notice.id, amendRecord)
	}
	index, isMember := m.record.Spec.FindMember(from)
	if !isMember {
		return true, nil
	}
	if notice.isNo {
		m.learnVeto(now, index, notice.veto)
	}
	e.cancelCoveredAttempts(now, from, &m.record.Spec, notice)
	if !m.isAllNoGo() || e.live[notice.id] == nil {
		return false, nil
	}
	if amendRecord(&m.record) {
		m.markRecordDirty()
	}
	return !m.isQueued && !m.isWriting, nil
}

// cancelCoveredAttempts ends the open attempts that a cancellation of spec covers, and that its member from cannot end itself.
func (e *Engine) cancelCoveredAttempts(now clock.Now, from fleet.StationID, spec *decision.Spec, notice *vetoNotice) {
	if _, isMember := spec.FindMember(from); !isMember || notice.cancelledAt.IsZero() {
		return
	}
	for _, m := range e.listLiveAttempts(spec) {
		_, hasCanceller := m.record.Spec.FindMember(from)
		if !hasCanceller && m.member.CanCancel() && e.coversLiveAttempt(spec, decision.Cancellation{Origin: from, At: notice.cancelledAt}, &m.record.Spec) {
			m.voteNoAsCancelled(now, &decision.Record{Spec: *spec, Reason: decision.ReasonCancelled, Note: notice.veto.Note})
		}
	}
}

// amendRecord adds the notice to a record that has closed as NO-GO for the whole group. The reason stays.
func (n *vetoNotice) amendRecord(now decision.ClockReading, from fleet.StationID, record *decision.Record) (isChanged bool) {
	// A veto's empty note stays empty, since another text would seem to be its reason.
	if record.Note == "" && n.veto.Note != "" && record.Reason != decision.ReasonVetoed {
		record.Note, isChanged = n.veto.Note, true
	}
	// Every member that a centre has asked sends a notice, with an earlier time than the centre's.
	if n.cancelledAt.After(record.CancelledAt) && record.AddCancellation(now, decision.Cancellation{Origin: from, At: n.cancelledAt}) {
		isChanged = true
	}
	return isChanged
}

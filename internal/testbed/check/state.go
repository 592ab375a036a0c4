package check

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// never is later than any entry, and small enough that adding a tolerance cannot overflow.
const never = time.Duration(math.MaxInt64 / 4)

// request is one of the scenario's decisions. Its controller may have called open more than once.
type request struct {
	number    int
	initiator int
	open      history.Open
	// callCount is 0 if the open entry is not in the history. A lost_open entry may still have set open.
	callCount, refusalCount int
	submittedAt, lastCallAt time.Duration
	lastError               decision.ErrorCode
	busyCalls               []interval
	admitted                *decisionState
	predictedGo, ceiling    float64
	// hasUnreachable means that the answer to the opening call named an unreachable member.
	hasUnreachable bool
	// commitAt is after the creation time.
	commitAt time.Duration
	// decisions has more than one element only if a repeated call opened a second decision.
	decisions []*decisionState
}

func (r *request) addOpen(entry *history.Entry) {
	if r.callCount == 0 || entry.Time < r.submittedAt {
		r.setTerms(entry)
		r.submittedAt = entry.Time
	}
	r.callCount++
	r.lastCallAt = entry.Time
}

func (r *request) setTerms(entry *history.Entry) {
	r.initiator, r.open = entry.Station, *entry.Open
	r.open.Members = slices.Clone(r.open.Members)
}

func (r *request) addFailure(entry *history.Entry) {
	r.lastError = entry.Error
	switch entry.Error {
	case decision.CodeBusy:
		r.busyCalls = append(r.busyCalls, interval{r.lastCallAt, entry.Time})
		r.refusalCount++
	case decision.CodeInfeasible, decision.CodeInvalid:
		r.refusalCount++
	default:
		// The call may have taken effect, as when the station died or its sync stalled.
	}
}

func (r *request) getCallInterval() interval { return interval{r.submittedAt, r.lastCallAt} }

func (r *request) hasVeto() bool { return r.open.Vote == protocol.VoteNo }

// isRefused reports whether every call was refused, so that the decision cannot have run.
func (r *request) isRefused() bool { return r.callCount > 0 && r.refusalCount >= r.callCount }

// outcome is a saved outcome in one byte: an index into outcomeStatuses.
type outcome uint8

const (
	outcomeNone outcome = iota
	outcomeGo
	outcomeNoGo
	outcomeAbstained
)

var outcomeStatuses = [...]decision.Status{"", decision.StatusGo, decision.StatusNoGo, decision.StatusAbstained}

func parseOutcome(status decision.Status) outcome {
	return outcome(max(slices.Index(outcomeStatuses[:], status), 0))
}

// groupSet is a set of protocol.Group values.
type groupSet uint8

const (
	groupAllGo groupSet = 1 << iota
	groupAllNoGo
	groupUncertain
	groupSplit
)

func parseGroup(group protocol.Group) groupSet {
	switch group {
	case protocol.GroupAllGo:
		return groupAllGo
	case protocol.GroupAllNoGo:
		return groupAllNoGo
	case protocol.GroupUncertain:
		return groupUncertain
	case protocol.GroupSplit:
		return groupSplit
	default:
		return 0
	}
}

// member is what one controller saw of one decision in the usual course. Anything else is a note.
// Each time is that of the first occurrence, or never.
type member struct {
	knownAt, yesSentAt, acceptedAt, resultAt, executedAt time.Duration
	// switchedAt is when the controller reported switched, and completedAt when it was told that all had.
	switchedAt, completedAt time.Duration
	station                 int32
	executeIDHash           uint32
	// windowMilliseconds is the execute_at of the execute at executedAt, after the creation time.
	windowMilliseconds int32
	// outcome, reason and firstGroup are those of the result at resultAt.
	outcome    outcome
	reason     reasonIndex
	firstGroup groupSet
	groups     groupSet
	// yesCallCount counts the calls with a YES, less those that were refused for good.
	yesCallCount int16
}

func (m *member) hasSentYes() bool { return m.yesCallCount > 0 || m.acceptedAt != never }

type noteKind uint8

const (
	// noteStatus is an answer that differs from the member's first saved outcome, or has none.
	noteStatus noteKind = iota
	noteNotFound
	noteDisk
	noteYesFailed
	noteNoSent
	noteNoAccepted
	noteCancelSent
	noteCancelAccepted
	noteCancelRefused
	noteSwitchFailed
	// noteAlarm is an event that says that a member did not, or may not, switch.
	noteAlarm
	// noteFailureClaim is such an event that leaves no doubt.
	noteFailureClaim
	noteExecuteRepeated
	noteExecuteNewID
	noteExecuteWithoutGo
	noteBoundMissing
	noteBoundWrong
)

// note is an unusual observation by one controller.
type note struct {
	at      time.Duration
	status  decision.Status
	station int32
	kind    noteKind
}

type decisionState struct {
	id      decision.ID
	request *request
	// statements holds each distinct statement once.
	statements []statement
	// voteBy is after the creation time, and zero if no proposal stated it.
	voteBy  time.Duration
	members []member
	notes   []note
}

// isInert reports whether the decision is known only from disks, none of which held GO. That is what
// remains of an opening call whose station died before it answered.
func (d *decisionState) isInert() bool {
	return len(d.members) == 0 && !slices.ContainsFunc(d.notes, func(n note) bool { return n.status == decision.StatusGo })
}

// getOrCreateMember returns a pointer that is valid until the next call.
func (d *decisionState) getOrCreateMember(station int) *member {
	for i := range d.members {
		if int(d.members[i].station) == station {
			return &d.members[i]
		}
	}
	d.members = append(d.members, member{
		station: int32(station), knownAt: never, yesSentAt: never, acceptedAt: never, resultAt: never, executedAt: never,
		switchedAt: never, completedAt: never,
	})
	return &d.members[len(d.members)-1]
}

func (d *decisionState) addNote(entry *history.Entry, kind noteKind) {
	d.notes = append(d.notes, note{at: entry.Time, status: entry.View.Status, station: int32(entry.Station), kind: kind})
}

func (d *decisionState) addVote(entry *history.Entry) {
	m := d.getOrCreateMember(entry.Station)
	isAccepted := entry.Kind == history.KindVoted && entry.Error == ""
	switch {
	case entry.Vote == protocol.VoteYes && isAccepted:
		m.acceptedAt = min(m.acceptedAt, entry.Time)
	case entry.Vote == protocol.VoteYes && entry.Kind == history.KindVote:
		m.yesCallCount++
		m.yesSentAt = min(m.yesSentAt, entry.Time)
	case entry.Vote == protocol.VoteYes:
		d.addNote(entry, noteYesFailed)
		if !mayHaveTakenEffect(entry.Error) {
			m.yesCallCount--
		}
	case isAccepted:
		d.addNote(entry, noteNoAccepted)
	case entry.Kind == history.KindVote:
		d.addNote(entry, noteNoSent)
	}
}

// mayHaveTakenEffect is false for the errors that promise no effect.
func mayHaveTakenEffect(code decision.ErrorCode) bool {
	return code == history.CodeTransport || code == decision.ErrorCode(client.CodeTimeout) || code == decision.ErrorCode(client.CodeInternal)
}

func (d *decisionState) addCancel(entry *history.Entry) {
	d.getOrCreateMember(entry.Station)
	switch {
	case entry.Kind == history.KindCancel:
		d.addNote(entry, noteCancelSent)
	case entry.Error == "":
		d.addNote(entry, noteCancelAccepted)
	case !mayHaveTakenEffect(entry.Error):
		d.addNote(entry, noteCancelRefused)
	}
}

func (d *decisionState) addReport(entry *history.Entry) {
	if m := d.getOrCreateMember(entry.Station); entry.Result == decision.ResultSwitched {
		m.switchedAt = min(m.switchedAt, entry.Time)
	} else {
		d.addNote(entry, noteSwitchFailed)
	}
}

// addAnswer takes in an event, or the answer to an opening call or a query.
func (d *decisionState) addAnswer(entry *history.Entry, reason reasonIndex) {
	m := d.getOrCreateMember(entry.Station)
	if entry.Error != "" {
		if entry.Error == decision.CodeNotFound {
			d.addNote(entry, noteNotFound)
		}
		return
	}
	d.addPlan(entry)
	m.groups |= parseGroup(entry.View.Group)
	isAnnouncement := entry.Kind == history.KindOpened || entry.Event == decision.EventProposed
	if isAnnouncement {
		m.knownAt = min(m.knownAt, entry.Time)
	}
	switch saved := parseOutcome(entry.View.Status); {
	case saved != outcomeNone:
		d.addOutcome(m, entry, saved, reason)
	case !isAnnouncement && entry.View.Status != "":
		d.addNote(entry, noteStatus)
	}
	switch entry.Event {
	case decision.EventExecute:
		d.addExecute(m, entry)
	case decision.EventUnconfirmed, decision.EventFailed, decision.EventMissed, decision.EventSplit:
		d.addNote(entry, noteAlarm)
		if entry.Event == decision.EventFailed || entry.Event == decision.EventMissed {
			d.addNote(entry, noteFailureClaim)
		}
	default:
	}
	if entry.Event == decision.EventCompleted || entry.View.Confirmation == decision.ConfirmationCompleted {
		m.completedAt = min(m.completedAt, entry.Time)
	}
}

func (d *decisionState) addOutcome(m *member, entry *history.Entry, saved outcome, reason reasonIndex) {
	if entry.Time >= m.resultAt {
		if saved != m.outcome {
			d.addNote(entry, noteStatus)
		}
		return
	}
	// A host's later part may have been read first.
	if m.outcome != outcomeNone && m.outcome != saved {
		d.notes = append(d.notes, note{at: m.resultAt, status: outcomeStatuses[m.outcome], station: m.station, kind: noteStatus})
	}
	m.resultAt, m.outcome, m.reason, m.firstGroup = entry.Time, saved, reason, parseGroup(entry.View.Group)
}

func (d *decisionState) addExecute(m *member, entry *history.Entry) {
	if entry.View.Status != decision.StatusGo {
		d.addNote(entry, noteExecuteWithoutGo)
	}
	hash := crc32.ChecksumIEEE([]byte(entry.EventID))
	if entry.Time < m.executedAt {
		m.windowMilliseconds = int32(entry.View.ExecuteAt.Sub(d.id.CreatedAt()).Milliseconds())
	}
	if m.executedAt == never {
		m.executedAt, m.executeIDHash = entry.Time, hash
		return
	}
	repeat := note{at: max(m.executedAt, entry.Time), station: m.station, kind: noteExecuteRepeated}
	if hash != m.executeIDHash {
		repeat.kind = noteExecuteNewID
	}
	m.executedAt = min(m.executedAt, entry.Time)
	d.notes = append(d.notes, repeat)
}

package recovery

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// message is a decoded request or reply. It has an item for rpc.KindDecisionState, and otherwise a list. A decoder
// ignores the bytes after the fields that it knows.
type message struct {
	kind      rpc.Kind
	from      fleet.StationID
	isRequest bool
	request   rpc.Request
	item      item
	list      listing
}

// itemKind says what the sender holds of a decision.
type itemKind uint8

const (
	// itemState carries the sender's saved state.
	itemState itemKind = iota
	// itemLater means that the sender has nothing to disclose yet.
	itemLater
	// itemNotMember means that the receiver is not in the decision's group.
	itemNotMember
	// itemNoRecord means that the sender never saved the decision.
	itemNoRecord
	// itemForgotten means that the sender has no record, but may have lost or pruned one.
	itemForgotten
)

// item is a request or an answer about one decision. Both directions carry the sender's state, so
// one round trip informs both members.
type item struct {
	id   decision.ID
	kind itemKind
	// needsSpec asks for the spec and the threshold, and needsTimes for the times in the report.
	needsSpec, needsTimes bool
	// retryAfter is set for itemLater.
	retryAfter time.Duration
	// state is set for itemState.
	state memberState
}

// memberState is one member's saved state. The reports' Station is implied by the session.
type memberState struct {
	report decision.MemberReport
	// isFinal means that report.Outcome will not change; isLost that the record predates a disk loss.
	isFinal, isLost bool
	// hasAllVotes means that the sender knows every member to have had a YES on disk.
	hasAllVotes bool
	// hasStartedBeforeClose means that the sender has abstained, and that no earlier process of it can have had GO.
	hasStartedBeforeClose bool
	// hasTimes means that report includes its times.
	hasTimes        bool
	memberStateSets memberStateSets
	// echo is the sender's saved copy of the receiver's report. It restores that report after a disk loss.
	echo      *decision.MemberReport
	spec      *decision.Spec
	threshold protocol.Level
	// firstCutoff tells a member that never heard of level 1 when the decision ended.
	firstCutoff time.Duration
	// openedBy is Record.OpenedBy, from a centre to the initiator.
	openedBy string
}

// listing is a request for, or a page of, the IDs of recent decisions that include the requester.
type listing struct {
	// from is the cursor. A page takes it from its request.
	from decision.ID
	// createdUntil is set in a request.
	createdUntil time.Time
	lifecycle.IDPage
	// hasEarlierDisk, in a page, means that the requester has probably had a disk before.
	hasEarlierDisk bool
}

// The first byte of an item holds its itemKind and these flags.
const (
	itemKindMask           byte = 1<<3 - 1
	flagNeedsSpec          byte = 1 << 3
	flagNeedsTimes         byte = 1 << 4
	flagStartedBeforeClose byte = 1 << 5
)

// The last rareSetCount sets of a tally are usually empty, and are sent only with a flag.
const rareSetCount = 2

const (
	idBytes       = len(decision.ID{})
	maxListedIDs  = pageBytes/idBytes - 3
	maxUnixMillis = 1<<48 - 1
)

// The wire code of a value is its index.
var (
	voteCodes      = []protocol.Vote{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}
	outcomeCodes   = []protocol.Outcome{protocol.OutcomeNone, protocol.OutcomeGo, protocol.OutcomeNoGo, protocol.OutcomeAbstained}
	groupCodes     = []protocol.Group{protocol.GroupNone, protocol.GroupAllGo, protocol.GroupAllNoGo, protocol.GroupUncertain, protocol.GroupSplit}
	resultCodes    = []decision.Result{decision.ResultNone, decision.ResultSwitched, decision.ResultFailed}
	executionCodes = []decision.Execution{decision.ExecutionNone, decision.ExecutionExecuted, decision.ExecutionMissed, decision.ExecutionUnknown}
)

var errNoMessage = errors.New("the event has no request and no answer")

func encodeFlag[T ~uint8 | ~uint64 | ~int](isSet bool, flag T) T {
	if isSet {
		return flag
	}
	return 0
}

func encodeStateRequest(request *item) []byte { return codec.Encode(request.codeRequest) }

func (it *item) codeRequest(c *codec.Coder) {
	c.Fixed(it.id[:])
	it.code(c)
}

// code leaves out the ID, which a reply shares with its request.
func (it *item) code(c *codec.Coder) {
	header := []byte{byte(it.kind) | encodeFlag(it.needsSpec, flagNeedsSpec) | encodeFlag(it.needsTimes, flagNeedsTimes) | encodeFlag(it.state.hasStartedBeforeClose, flagStartedBeforeClose)}
	c.Fixed(header)
	it.kind, it.needsSpec, it.needsTimes = itemKind(header[0]&itemKindMask), header[0]&flagNeedsSpec != 0, header[0]&flagNeedsTimes != 0
	switch c.Require(it.kind <= itemForgotten); it.kind {
	case itemLater:
		c.Milliseconds(&it.retryAfter, decision.MaxDeadline)
	case itemState:
		it.state.hasStartedBeforeClose = header[0]&flagStartedBeforeClose != 0
		it.state.code(c, it.id)
	}
}

func (s *memberState) code(c *codec.Coder, id decision.ID) {
	sets := s.memberStateSets.listSets()
	hasRareSets := slices.ContainsFunc(sets[len(sets)-rareSetCount:], func(set *protocol.MemberSet) bool { return *set != 0 })
	hasEcho, hasSpec, hasFirstCutoff := s.echo != nil, s.spec != nil, s.firstCutoff != 0
	c.Flags(&s.isFinal, &s.isLost, &s.hasTimes, &hasEcho, &hasSpec, &hasFirstCutoff, &s.hasAllVotes, &hasRareSets)
	codeReport(c, &s.report)
	for _, set := range sets[:len(sets)-encodeFlag(!hasRareSets, rareSetCount)] {
		codec.Unsigned(c, set, math.MaxUint64)
	}
	if s.hasTimes {
		codeTime(c, &s.report.VotedAt)
		codeTime(c, &s.report.ResultAt)
	}
	if hasEcho {
		s.echo = cmp.Or(s.echo, &decision.MemberReport{})
		codeReport(c, s.echo)
	}
	if hasSpec {
		c.Embed(s.spec.AppendBody, func(reader *codec.Reader) { s.spec = new(decision.ReadSpec(reader, id)) })
		codec.Unsigned(c, &s.threshold, uint64(s.spec.Rounds))
	}
	if hasFirstCutoff {
		c.Milliseconds(&s.firstCutoff, decision.MaxDeadline)
	}
	if hasSpec && isSpecFromCentre(s.spec) && (s.openedBy != "" || c.HasInput()) {
		c.Text(&s.openedBy, decision.MaxCallerBytes)
	}
}

func codeTime(c *codec.Coder, at *time.Time) {
	millis := min(max(at.UnixMilli(), 0), maxUnixMillis)
	if codec.Unsigned(c, &millis, maxUnixMillis); c.IsDecoding() && millis != 0 {
		*at = time.UnixMilli(millis).UTC()
	}
}

func codeReport(c *codec.Coder, report *decision.MemberReport) {
	codeValue(c, &report.Vote, voteCodes)
	codeValue(c, &report.Outcome, outcomeCodes)
	codeValue(c, &report.Group, groupCodes)
	codeValue(c, &report.Execution, executionCodes)
	codeValue(c, &report.Result, resultCodes)
	codec.Unsigned(c, &report.Level, protocol.MaxRounds+1)
}

// codeValue encodes a value that is never stored, such as ExecutionDue, as the empty value.
func codeValue[T comparable](c *codec.Coder, value *T, codes []T) {
	index := max(slices.Index(codes, *value), 0)
	if codec.Unsigned(c, &index, uint64(len(codes)-1)); c.IsDecoding() {
		*value = codes[index]
	}
}

func (l *listing) codeRequest(c *codec.Coder) {
	c.Fixed(l.from[:])
	codeTime(c, &l.createdUntil)
}

func encodePage(page listing) []byte { return codec.Encode(page.codePage) }

func (l *listing) codePage(c *codec.Coder) {
	header := []byte{byte(len(l.IDs)<<1) | encodeFlag(l.hasEarlierDisk, byte(1))}
	if c.Fixed(header); c.IsDecoding() {
		l.hasEarlierDisk, l.IDs = header[0]&1 != 0, append(l.IDs, make([]decision.ID, header[0]>>1)...)
	}
	c.Fixed(l.Next[:])
	for index := range l.IDs {
		c.Fixed(l.IDs[index][:])
	}
}

func decodeMessage(event *rpc.Event) (m message, err error) {
	m = message{kind: event.Kind, from: event.Peer, isRequest: event.Type == rpc.EventRequest, request: event.Request}
	code := m.list.codeRequest
	switch {
	case m.isRequest && m.kind == rpc.KindDecisionState:
		code = m.item.codeRequest
	case m.isRequest:
	case event.Type != rpc.EventReply:
		return m, errNoMessage
	case m.kind == rpc.KindDecisionState:
		m.item.id, code = event.Owner.(stateRequest).id, m.item.code
	default:
		m.list.from, code = event.Owner.(*listing).from, m.list.codePage
	}
	err = codec.DecodePrefix(event.Body, code)
	return m, err
}

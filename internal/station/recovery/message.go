package recovery

import (
	"encoding/binary"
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

// The first byte of a memberState holds these flags.
const (
	flagFinal byte = 1 << iota
	flagLost
	flagTimes
	flagEcho
	flagSpec
	flagFirstCutoff
	flagAllVotes
	flagRareSets
)

// The last rareSetCount sets of a tally are usually empty, and are sent only with flagRareSets.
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

func encodeStateRequest(request *item) []byte {
	return appendItem(slices.Clone(request.id[:]), request)
}

// appendItem leaves out the ID, which a reply shares with its request.
func appendItem(out []byte, it *item) []byte {
	out = append(out, byte(it.kind)|encodeFlag(it.needsSpec, flagNeedsSpec)|encodeFlag(it.needsTimes, flagNeedsTimes)|
		encodeFlag(it.state.hasStartedBeforeClose, flagStartedBeforeClose))
	switch it.kind {
	case itemLater:
		return appendDuration(out, it.retryAfter)
	case itemState:
		return appendState(out, &it.state)
	default:
		return out
	}
}

func appendState(out []byte, state *memberState) []byte {
	sets := state.memberStateSets.listSets()
	hasRareSets := slices.ContainsFunc(sets[len(sets)-rareSetCount:], func(set *protocol.MemberSet) bool { return *set != 0 })
	if !hasRareSets {
		sets = sets[:len(sets)-rareSetCount]
	}
	out = append(out, encodeFlag(hasRareSets, flagRareSets)|encodeFlag(state.hasAllVotes, flagAllVotes)|
		encodeFlag(state.isFinal, flagFinal)|encodeFlag(state.isLost, flagLost)|encodeFlag(state.firstCutoff != 0, flagFirstCutoff)|
		encodeFlag(state.hasTimes, flagTimes)|encodeFlag(state.echo != nil, flagEcho)|encodeFlag(state.spec != nil, flagSpec))
	out = appendReport(out, &state.report)
	for _, set := range sets {
		out = binary.AppendUvarint(out, uint64(*set))
	}
	if state.hasTimes {
		out = appendTime(appendTime(out, state.report.VotedAt), state.report.ResultAt)
	}
	if state.echo != nil {
		out = appendReport(out, state.echo)
	}
	if state.spec != nil {
		out = binary.AppendUvarint(state.spec.AppendBody(out), uint64(state.threshold))
	}
	if state.firstCutoff != 0 {
		out = appendDuration(out, state.firstCutoff)
	}
	return out
}

func appendDuration(out []byte, duration time.Duration) []byte {
	return binary.AppendUvarint(out, uint64(duration.Milliseconds()))
}

func appendTime(out []byte, at time.Time) []byte {
	return binary.AppendUvarint(out, uint64(min(max(at.UnixMilli(), 0), maxUnixMillis)))
}

func appendReport(out []byte, report *decision.MemberReport) []byte {
	out = append(out, encodeValue(voteCodes, report.Vote), encodeValue(outcomeCodes, report.Outcome),
		encodeValue(groupCodes, report.Group), encodeValue(executionCodes, report.Execution), encodeValue(resultCodes, report.Result))
	return binary.AppendUvarint(out, uint64(report.Level))
}

// encodeValue encodes a value that is never stored, such as ExecutionDue, as the empty value.
func encodeValue[T comparable](codes []T, value T) byte {
	return byte(max(slices.Index(codes, value), 0))
}

func encodePageRequest(request listing) []byte {
	return appendTime(slices.Clone(request.from[:]), request.createdUntil)
}

func encodePage(page listing) []byte {
	out := append([]byte{byte(len(page.IDs)<<1) | encodeFlag(page.hasEarlierDisk, byte(1))}, page.Next[:]...)
	for _, id := range page.IDs {
		out = append(out, id[:]...)
	}
	return out
}

func decodeMessage(event *rpc.Event) (message, error) {
	m := message{kind: event.Kind, from: event.Peer, isRequest: event.Type == rpc.EventRequest, request: event.Request}
	reader := codec.NewReader(event.Body)
	switch {
	case m.isRequest && m.kind == rpc.KindDecisionState:
		m.item = readItem(&reader, readID(&reader))
	case m.isRequest:
		m.list = listing{from: readID(&reader), createdUntil: readTime(&reader)}
	case event.Type != rpc.EventReply:
		return m, errNoMessage
	case m.kind == rpc.KindDecisionState:
		m.item = readItem(&reader, event.Owner.(stateRequest).id)
	default:
		header := reader.ReadUint8()
		m.list.from, m.list.hasEarlierDisk, m.list.Next = event.Owner.(*listing).from, header&1 != 0, readID(&reader)
		for range header >> 1 {
			m.list.IDs = append(m.list.IDs, readID(&reader))
		}
	}
	return m, reader.Err()
}

func readID(reader *codec.Reader) decision.ID { return decision.ID(reader.ReadFixed(idBytes)) }

func readItem(reader *codec.Reader, id decision.ID) item {
	header := reader.ReadUint8()
	it := item{id: id, kind: itemKind(header & itemKindMask), needsSpec: header&flagNeedsSpec != 0, needsTimes: header&flagNeedsTimes != 0}
	switch it.kind {
	case itemState:
		it.state = readState(reader, it.id)
		it.state.hasStartedBeforeClose = header&flagStartedBeforeClose != 0
	case itemLater:
		it.retryAfter = readDuration(reader)
	case itemNotMember, itemNoRecord, itemForgotten:
	default:
		reader.Fail(codec.ErrOutOfRange)
	}
	return it
}

func readState(reader *codec.Reader, id decision.ID) memberState {
	flags := reader.ReadUint8()
	state := memberState{
		report: readReport(reader), isFinal: flags&flagFinal != 0, isLost: flags&flagLost != 0,
		hasTimes: flags&flagTimes != 0, hasAllVotes: flags&flagAllVotes != 0,
	}
	sets := state.memberStateSets.listSets()
	if flags&flagRareSets == 0 {
		sets = sets[:len(sets)-rareSetCount]
	}
	for _, set := range sets {
		*set = protocol.MemberSet(reader.ReadUvarint(math.MaxUint64))
	}
	if state.hasTimes {
		state.report.VotedAt, state.report.ResultAt = readTime(reader), readTime(reader)
	}
	if flags&flagEcho != 0 {
		state.echo = new(readReport(reader))
	}
	if flags&flagSpec != 0 {
		state.spec = new(decision.ReadSpec(reader, id))
		state.threshold = protocol.Level(reader.ReadUvarint(uint64(state.spec.Rounds)))
	}
	if flags&flagFirstCutoff != 0 {
		state.firstCutoff = readDuration(reader)
	}
	return state
}

func readDuration(reader *codec.Reader) time.Duration {
	return time.Duration(reader.ReadUvarint(uint64(decision.MaxDeadline.Milliseconds()))) * time.Millisecond
}

func readTime(reader *codec.Reader) time.Time {
	if millis := reader.ReadUvarint(maxUnixMillis); millis != 0 {
		return time.UnixMilli(int64(millis)).UTC()
	}
	return time.Time{}
}

func readReport(reader *codec.Reader) (report decision.MemberReport) {
	report.Vote, report.Outcome = readValue(reader, voteCodes), readValue(reader, outcomeCodes)
	report.Group, report.Execution = readValue(reader, groupCodes), readValue(reader, executionCodes)
	report.Result = readValue(reader, resultCodes)
	report.Level = protocol.Level(reader.ReadUvarint(protocol.MaxRounds + 1))
	return report
}

func readValue[T any](reader *codec.Reader, codes []T) T {
	return codes[reader.ReadUvarint(uint64(len(codes)-1))]
}

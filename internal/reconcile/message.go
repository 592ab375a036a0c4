package reconcile

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// A message is a messageKind byte, then either items or one listing, up to its end.
type messageKind uint8

const (
	messageRequests messageKind = iota + 1
	messageAnswers
	messageListRequest
	messageListPage
)

type message struct {
	kind  messageKind
	items []item
	list  listing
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
	// needsSpec asks for the spec and the threshold.
	needsSpec bool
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
	// echo is the sender's saved copy of the receiver's report. It acknowledges that report, and
	// restores it after a disk loss.
	echo      *decision.MemberReport
	spec      *decision.Spec
	threshold protocol.Level
}

// listing is a request for, or a page of, the IDs of recent decisions that include the requester.
type listing struct {
	// from is the cursor. A page repeats that of its request.
	from decision.ID
	// createdUntil is set in a request.
	createdUntil time.Time
	// next is the cursor of the next page, or zero on the last one.
	next decision.ID
	ids  []decision.ID
}

// The first byte of an item holds its itemKind and these flags.
const (
	itemKindMask  = 1<<3 - 1
	flagNeedsSpec = 1 << 3
	flagFinal     = 1 << 4
	flagLost      = 1 << 5
	flagEcho      = 1 << 6
	flagSpec      = 1 << 7
)

const (
	idBytes       = len(decision.ID{})
	maxListedIDs  = (MaxMessageBytes-1)/idBytes - 2
	maxUnixMillis = 1<<48 - 1
)

// The wire code of a value is its index.
var (
	voteCodes      = []protocol.Vote{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}
	outcomeCodes   = []protocol.Outcome{protocol.OutcomeNone, protocol.OutcomeGo, protocol.OutcomeNoGo, protocol.OutcomeAbstained}
	groupCodes     = []protocol.Group{protocol.GroupNone, protocol.GroupAllGo, protocol.GroupAllNoGo, protocol.GroupUncertain, protocol.GroupSplit}
	executionCodes = []decision.Execution{decision.ExecutionNone, decision.ExecutionExecuted, decision.ExecutionMissed, decision.ExecutionUnknown}
)

var errMessageTooLong = errors.New("message exceeds MaxMessageBytes")

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendItem(out []byte, it *item) []byte {
	state := &it.state
	out = append(out, byte(it.kind)|encodeFlag(it.needsSpec, flagNeedsSpec)|encodeFlag(state.isFinal, flagFinal)|
		encodeFlag(state.isLost, flagLost)|encodeFlag(state.echo != nil, flagEcho)|encodeFlag(state.spec != nil, flagSpec))
	out = append(out, it.id[:]...)
	if it.kind == itemLater {
		return binary.AppendUvarint(out, uint64(it.retryAfter.Milliseconds()))
	}
	if it.kind != itemState {
		return out
	}
	out = appendReport(out, &state.report)
	if state.echo != nil {
		out = appendReport(out, state.echo)
	}
	if state.spec != nil {
		out = binary.AppendUvarint(state.spec.AppendBody(out), uint64(state.threshold))
	}
	return out
}

func appendReport(out []byte, report *decision.MemberReport) []byte {
	out = append(out, encodeValue(voteCodes, report.Vote), encodeValue(outcomeCodes, report.Outcome),
		encodeValue(groupCodes, report.Group), encodeValue(executionCodes, report.Execution))
	return binary.AppendUvarint(out, uint64(report.Level))
}

// encodeValue encodes a value that is never stored, such as ExecutionDue, as the empty value.
func encodeValue[T comparable](codes []T, value T) byte {
	return byte(max(slices.Index(codes, value), 0))
}

func encodeListRequest(list listing) []byte {
	out := append([]byte{byte(messageListRequest)}, list.from[:]...)
	return binary.AppendUvarint(out, uint64(max(list.createdUntil.UnixMilli(), 0)))
}

func encodeListPage(list listing) []byte {
	out := slices.Concat([]byte{byte(messageListPage)}, list.from[:], list.next[:])
	for _, id := range list.ids {
		out = append(out, id[:]...)
	}
	return out
}

func decodeMessage(encoded []byte) (message, error) {
	if len(encoded) > MaxMessageBytes {
		return message{}, errMessageTooLong
	}
	reader := codec.NewReader(encoded)
	decoded := message{kind: messageKind(reader.ReadUint8())}
	switch decoded.kind {
	case messageRequests, messageAnswers:
		for reader.Len() > 0 {
			decoded.items = append(decoded.items, readItem(&reader))
		}
	case messageListRequest:
		decoded.list.from = readID(&reader)
		decoded.list.createdUntil = time.UnixMilli(int64(reader.ReadUvarint(maxUnixMillis)))
	case messageListPage:
		decoded.list.from, decoded.list.next = readID(&reader), readID(&reader)
		for reader.Len() > 0 {
			decoded.list.ids = append(decoded.list.ids, readID(&reader))
		}
	default:
		reader.Fail(codec.ErrOutOfRange)
	}
	if reader.Len() > 0 {
		reader.Fail(codec.ErrOutOfRange)
	}
	return decoded, reader.Err()
}

func readID(reader *codec.Reader) decision.ID { return decision.ID(reader.ReadFixed(idBytes)) }

func readItem(reader *codec.Reader) item {
	header := reader.ReadUint8()
	it := item{id: readID(reader), kind: itemKind(header & itemKindMask), needsSpec: header&flagNeedsSpec != 0}
	switch it.kind {
	case itemState:
		it.state = memberState{report: readReport(reader), isFinal: header&flagFinal != 0, isLost: header&flagLost != 0}
		if header&flagEcho != 0 {
			it.state.echo = new(readReport(reader))
		}
		if header&flagSpec != 0 {
			it.state.spec = new(decision.ReadSpec(reader, it.id))
			it.state.threshold = protocol.Level(reader.ReadUvarint(uint64(it.state.spec.Rounds)))
		}
	case itemLater:
		it.retryAfter = time.Duration(reader.ReadUvarint(uint64(decision.MaxDeadline.Milliseconds()))) * time.Millisecond
	case itemNotMember, itemNoRecord, itemForgotten:
	default:
		reader.Fail(codec.ErrOutOfRange)
	}
	return it
}

func readReport(reader *codec.Reader) (report decision.MemberReport) {
	report.Vote, report.Outcome = readValue(reader, voteCodes), readValue(reader, outcomeCodes)
	report.Group, report.Execution = readValue(reader, groupCodes), readValue(reader, executionCodes)
	report.Level = protocol.Level(reader.ReadUvarint(protocol.MaxRounds + 1))
	return report
}

func readValue[T any](reader *codec.Reader, codes []T) T {
	return codes[reader.ReadUvarint(uint64(len(codes)-1))]
}

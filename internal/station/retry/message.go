package retry

import (
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// messageKind is the first byte of every message. It lies between the kinds of the packages reconcile and feed.
const messageKind = 0x0e

// IsMessage reports whether a control message belongs to this package.
func IsMessage(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == messageKind }

// Selector selects the attempts that have one of Tags or IDs, and those that are linked to them.
type Selector struct {
	Tags []decision.Tag
	IDs  []decision.ID
}

// header ties an answer to its query.
type header struct {
	checkID uint64
	// version counts the changes of the Selector.
	version uint64
	// isOpen means that the retry exists.
	isOpen bool
}

// Query asks a node for the attempts of an action.
type Query struct {
	header
	Selector
	// needsEvidenceOnly asks for no answer unless some attempt has State.HasSwitched.
	needsEvidenceOnly bool
	// watchTime is how long the receiver should send such evidence unasked.
	watchTime time.Duration
	// retry, unless nil, leaves the receiver out. A station saves it before it answers.
	retry *decision.Attempt
	// requestedRetry is the Spec.RequestedRetry of retry.
	requestedRetry decision.ID
}

// answer is one part of the answer to a Query. The parts of one answer share its serial.
type answer struct {
	header
	// isRegistered means that Query.retry is on the sender's disk, and isLost that the disk may have lost attempts.
	isRegistered, isLost bool
	// isCancelled means that the sender holds a cancellation that covers Query.retry.
	isCancelled          bool
	serial               uint64
	partIndex, partCount int
	states               []State
}

type message struct {
	query  *Query
	answer *answer
}

func (h *header) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &h.checkID, math.MaxUint64)
	codec.Unsigned(c, &h.version, math.MaxUint64)
}

func (q *Query) codeFields(c *codec.Coder) {
	q.header.codeFields(c)
	c.Flags(&q.isOpen, &q.needsEvidenceOnly)
	codec.Slice(c, &q.Tags, maxSelectorTags, func(tag *decision.Tag) { c.Fixed(tag[:]) })
	codec.Slice(c, &q.IDs, maxSelectorIDs, func(id *decision.ID) { c.Fixed(id[:]) })
	c.Milliseconds(&q.watchTime, decision.MaxDeadline)
	codec.Optional(c, &q.retry, func(retry *decision.Attempt) {
		retry.Code(c)
		c.Fixed(q.requestedRetry[:])
	})
}

func (a *answer) codeFields(c *codec.Coder) {
	a.header.codeFields(c)
	c.Flags(&a.isOpen, &a.isRegistered, &a.isLost, &a.isCancelled)
	codec.Unsigned(c, &a.serial, math.MaxUint64)
	codec.Unsigned(c, &a.partIndex, maxAttempts)
	codec.Unsigned(c, &a.partCount, maxAttempts)
	c.Require(a.partIndex < a.partCount)
	codec.Slice(c, &a.states, partBytes, func(state *State) { state.codeFields(c) })
}

func (s *State) codeFields(c *codec.Coder) {
	s.Code(c)
	c.Flags(&s.HasSwitched, &s.IsVoid, &s.IsResolved)
	codec.Unsigned(c, &s.WithoutGo, math.MaxUint64)
}

func (m *message) codeFields(c *codec.Coder) {
	codec.Optional(c, &m.query, func(query *Query) { query.codeFields(c) })
	codec.Optional(c, &m.answer, func(answer *answer) { answer.codeFields(c) })
}

func encodeMessage(m message) []byte {
	c := &codec.Coder{Output: []byte{messageKind}}
	m.codeFields(c)
	return c.Output
}

// decodeMessage returns the zero value for a malformed message.
func decodeMessage(encoded []byte) (m message) {
	if !IsMessage(encoded) {
		return message{}
	}
	c := codec.NewDecoder(encoded[1:])
	if m.codeFields(c); c.Finish() != nil {
		return message{}
	}
	return m
}

// DecodeQuery returns nil unless encoded is a valid Query.
func DecodeQuery(encoded []byte) *Query { return decodeMessage(encoded).query }

// EncodeAnswer returns the messages that answer q with states, at a node that saves no retries. serial must differ
// between the answers to one query. The node may have lost what it saved of the attempts created before completeFrom.
func (q *Query) EncodeAnswer(serial uint64, states []State, isCancelled bool, completeFrom time.Time) [][]byte {
	isLost := slices.ContainsFunc(q.IDs, func(id decision.ID) bool { return id.CreatedAt().Before(completeFrom) })
	return q.encodeParts(answer{serial: serial, isCancelled: isCancelled, isLost: isLost}, states)
}

// GetRetry returns the ID, RetryOf and RequestedRetry of the open retry that asks, or nil.
func (q *Query) GetRetry() *decision.Spec {
	if q.retry == nil {
		return nil
	}
	return &decision.Spec{ID: q.retry.ID, RetryOf: q.retry.RetryOf, RequestedRetry: q.requestedRetry}
}

// encodeParts sends evidence alone, since it decides the check whatever the other states are.
func (q *Query) encodeParts(template answer, states []State) (messages [][]byte) {
	if evidence := findEvidence(states); evidence != nil {
		states = []State{*evidence}
	} else if q.needsEvidenceOnly {
		return nil
	}
	parts, byteCount := [][]State{nil}, 0
	for _, state := range states {
		var c codec.Coder
		if state.codeFields(&c); byteCount > 0 && byteCount+len(c.Output) > partBytes {
			parts, byteCount = append(parts, nil), 0
		}
		parts[len(parts)-1], byteCount = append(parts[len(parts)-1], state), byteCount+len(c.Output)
	}
	template.header, template.partCount = q.header, len(parts)
	for template.partIndex, template.states = range parts {
		messages = append(messages, encodeMessage(message{answer: &template}))
	}
	return messages
}

func findEvidence(states []State) *State {
	for index := range states {
		if states[index].HasSwitched {
			return &states[index]
		}
	}
	return nil
}

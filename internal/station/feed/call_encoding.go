package feed

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Limits of the texts and lists that the decision package does not limit.
const (
	maxErrorBytes = 400
	maxNameBytes  = 32
	maxPlans      = 16
	maxKeyTags    = 2
)

// Operation is what a Call asks for.
type Operation uint8

// Operations. Open and resolve need a centre that the fleet file permits to operate. The values are part of the wire format.
const (
	OperationGet Operation = iota
	// OperationPing asks whether the station would take an open call now.
	OperationPing
	OperationPlan
	OperationOpen
	OperationResolve
)

// IsWrite reports whether a call needs rpc.Call.IsAtMostOnce. Without that, a copy of a refused call could open the
// decision after the operator was told that nothing was opened.
func (o Operation) IsWrite() bool { return o == OperationOpen || o == OperationResolve }

// Call is the body of an rpc.KindCentreCall, from a centre to a station. As a notification, OperationGet only
// makes the station report the decision now.
type Call struct {
	Operation Operation
	// Decision is set for get and resolve.
	Decision   decision.ID
	Resolution *decision.Resolution
	// IssuedAt is set for ping, plan and open, and Members and Request for the last two. Members replaces Request.Members.
	IssuedAt time.Time
	Members  []fleet.StationID
	Request  decision.Request
	// MemberNames is the centre's DigestNames of Members.
	MemberNames NamesDigest
	// KeyTags, in a ping, asks for Reply.KeyOwner.
	KeyTags []decision.Tag
	// Action, in a ping, is a normalized text, and asks for Reply.ActionState.
	Action string
	// ActionVersion, unless 0, opens the decision only while that is the ActionState.Version of its action.
	ActionVersion uint64
}

// Encode returns the bytes of call.
func (call *Call) Encode() []byte { return codec.Encode(call.codeFields) }

// DecodeCall ignores the fields that a later version has appended. An unknown operation is an error.
func DecodeCall(encoded []byte) (*Call, error) {
	call := new(Call)
	return call, codec.DecodePrefix(encoded, call.codeFields)
}

func (call *Call) codeFields(c *codec.Coder) {
	switch codec.Unsigned(c, &call.Operation, uint64(OperationResolve)); call.Operation {
	case OperationGet, OperationResolve:
		c.Fixed(call.Decision[:])
		codeResolution(c, &call.Resolution)
		c.Require(call.Operation == OperationGet || call.Resolution != nil)
	case OperationPing:
		c.Time(&call.IssuedAt)
		codec.Slice(c, &call.KeyTags, maxKeyTags, func(tag *decision.Tag) { c.Fixed(tag[:]) })
		c.Text(&call.Action, decision.MaxActionBytes)
	default:
		c.Time(&call.IssuedAt)
		c.Fixed(call.MemberNames[:])
		decision.CodeMembers(c, &call.Members)
		codeRequest(c, &call.Request)
		codec.Enumeration(c, &call.Request.KeyUse, []decision.KeyUse{"", decision.KeyUseFirst, decision.KeyUseRepeat})
		decision.CodeCancellationIDs(c, &call.Request.AfterCancellations)
		codec.Signed(c, &call.Request.MaxSkew)
		codec.Unsigned(c, &call.ActionVersion, math.MaxUint64)
		// A call of release 0.5.0 ends here.
		if !c.IsDecoding() || c.HasInput() {
			codec.Unsigned(c, &call.Request.AfterRefusal, math.MaxUint32)
		}
	}
}

// DigestRequest identifies the group and the terms of an open call. A centre stores it with the idempotency key, so a
// request that lacks a newly added field must keep its digest.
func (call *Call) DigestRequest() uint64 {
	// The prefix is part of the digests in centre databases of every format.
	c := codec.Coder{Output: []byte{0x42, 0, 3, 0, 0}}
	decision.CodeMembers(&c, &call.Members)
	codeRequest(&c, &call.Request)
	if call.Request.MaxSkew != 0 {
		codec.Signed(&c, &call.Request.MaxSkew)
	}
	hash := sha256.Sum256(c.Output)
	return binary.BigEndian.Uint64(hash[:])
}

// codeRequest leaves the ranges to the station, which checks them as it does for its own API.
func codeRequest(c *codec.Coder, request *decision.Request) {
	c.Text(&request.Action, decision.MaxActionBytes)
	codec.Enumeration(c, &request.Vote, votes)
	codec.Signed(c, &request.Rounds)
	c.Float(&request.MaxRisk)
	for _, span := range []*time.Duration{&request.Deadline, &request.VoteTime, &request.RideThrough} {
		codec.Signed(c, span)
	}
	c.Time(&request.ExecuteAt)
	isRetry := !request.RetryOf.IsZero()
	hasOptions := request.Note != "" || request.Timing != "" || request.Priority != "" || request.CancelTime != nil || request.MinGo != nil
	if c.Flags(&request.Test, &isRetry, &hasOptions); isRetry {
		c.Fixed(request.RetryOf[:])
	}
	c.Text(&request.OpenedBy, decision.MaxCallerBytes)
	c.Text(&request.IdempotencyKey, decision.MaxIdempotencyKeyBytes)
	if hasOptions {
		c.Text(&request.Note, decision.MaxNoteBytes)
		codec.Enumeration(c, &request.Timing, []decision.Timing{"", decision.TimingFixed, decision.TimingEarliest})
		codec.Enumeration(c, &request.Priority, []decision.Priority{"", decision.PriorityNormal, decision.PriorityUrgent})
		codec.Optional(c, &request.CancelTime, func(span *time.Duration) { codec.Signed(c, span) })
		codec.Optional(c, &request.MinGo, c.Float)
	}
}

// Progress is the part of a pending decision's view that is in no Entry.
type Progress struct {
	MissingVotes, Unreachable []fleet.StationID
	// IsLive means that the decision is pending at the member, so every YES but MissingVotes is known.
	IsLive bool
}

// Reply answers a Call. If no field is set, the station cannot say whether the call took effect.
type Reply struct {
	// Refusal means that the call had no effect and never will, unless its code is decision.CodeTimeout.
	Refusal *decision.Error
	// Entry and Progress answer get, open and resolve.
	Entry *Entry
	Progress
	// IsRepeat means that an earlier request with the same idempotency key opened the decision.
	IsRepeat bool
	Plans    *decision.PlanTable
	// IsAvailable answers ping. KeyOwner is the decision that the station holds for Call.KeyTags, or zero.
	IsAvailable bool
	KeyOwner    decision.ID
	// ActionState is nil unless the controller has reported Call.Action.
	ActionState *ActionState
}

// IsServed reports whether the station has done what the call asked for.
func (r *Reply) IsServed() bool { return r.Entry != nil || r.Plans != nil || r.IsAvailable }

// Encode returns the bytes of r.
func (r *Reply) Encode() []byte { return codec.Encode(r.codeFields) }

// DecodeReply ignores the fields that a later version has appended.
func DecodeReply(encoded []byte) (*Reply, error) {
	reply := new(Reply)
	return reply, codec.DecodePrefix(encoded, reply.codeFields)
}

func (r *Reply) codeFields(c *codec.Coder) {
	codePlan := func(plan *decision.Plan) { c.Delimited(func(c *codec.Coder) { codePlanFields(c, plan) }) }
	c.Flags(&r.IsRepeat, &r.IsAvailable, &r.IsLive)
	codeOptionalID(c, &r.KeyOwner)
	codec.Optional(c, &r.Refusal, func(refusal *decision.Error) {
		codec.Enumeration(c, &refusal.Code, nil)
		c.Text(&refusal.Field, maxNameBytes)
		c.Text(&refusal.Message, maxErrorBytes)
		codec.Signed(c, &refusal.RetryAfter)
		codec.Optional(c, &refusal.Nearest, codePlan)
		codec.Slice(c, &refusal.Alternatives, maxPlans, codePlan)
		codeOptionalID(c, &refusal.Attempt)
		codec.Slice(c, &refusal.Cancellations, decision.MaxActionCancellations, func(cancellation *decision.ActionCancellation) { cancellation.Code(c) })
	})
	codec.Optional(c, &r.Entry, func(entry *Entry) { c.Delimited(func(c *codec.Coder) { new(entryCoder).codeEntry(c, entry) }) })
	decision.CodeMembers(c, &r.MissingVotes)
	decision.CodeMembers(c, &r.Unreachable)
	codec.Optional(c, &r.Plans, func(table *decision.PlanTable) {
		codePlan(&table.Chosen)
		codec.Slice(c, &table.Alternatives, maxPlans, codePlan)
	})
	codec.Optional(c, &r.ActionState, func(state *ActionState) { c.Delimited(state.codeFields) })
	// A reply of release 0.5.0 ends here.
	if r.Refusal != nil && (!c.IsDecoding() || c.HasInput()) {
		codec.Unsigned(c, &r.Refusal.Refusal, math.MaxUint32)
		c.Milliseconds(&r.Refusal.RefusalAge, math.MaxInt64)
	}
}

func codePlanFields(c *codec.Coder, plan *decision.Plan) {
	codec.Unsigned(c, &plan.Rounds, protocol.MaxRounds)
	for _, span := range []*time.Duration{&plan.Deadline, &plan.VoteBy, &plan.CommitAt, &plan.ExpectedWait, &plan.ExpectedExposure} {
		c.Milliseconds(span, math.MaxInt64)
	}
	decision.CodeMembers(c, &plan.Unreachable)
	c.Float(&plan.PredictedGo)
	codec.Signed(c, &plan.ExpectedBytes)
	c.Text(&plan.Topology, maxNameBytes)
}

func codeOptionalID(c *codec.Coder, id *decision.ID) {
	isPresent := !id.IsZero()
	if c.Flags(&isPresent); isPresent {
		c.Fixed(id[:])
	}
}

package feed

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// The first byte of a message. Lower values belong to other control messages.
const (
	kindReport byte = 0x40 + iota
	kindAcknowledgement
	kindCall
	kindReply
	kindStartupNotification
	kindNameRequest
)

// Limits of the texts and lists that the decision package does not limit.
const (
	maxVersionBytes = 64
	maxReasonBytes  = 160
	maxErrorBytes   = 400
	maxNameBytes    = 32
	maxPlans        = 16
	maxKeyTags      = 2
)

// IsMessage reports whether a control message belongs to this package.
func IsMessage(encoded []byte) bool { return len(encoded) > 0 && encoded[0] >= kindReport }

// Envelope is an encoded message and the node at its other end.
type Envelope struct {
	Peer    fleet.StationID
	Payload []byte
	// IsUrgent marks alarms and operators' calls. Other messages use spare capacity only.
	IsUrgent bool
	// NeedsProbe means that messages to or from Peer have been lost repeatedly, so the path needs a test,
	// and an urgent message a second path.
	NeedsProbe bool
}

// Message is a *Report, *Acknowledgement, *Call, *Reply, *StartupNotification or *NameRequest.
type Message interface {
	getKind() byte
	codeFields(c *codec.Coder)
}

// Encode returns the bytes of message.
func Encode(message Message) []byte {
	c := codec.Coder{Output: []byte{message.getKind()}}
	message.codeFields(&c)
	return c.Output
}

// Decode returns a message that does not alias encoded.
func Decode(encoded []byte) (message Message, err error) {
	if len(encoded) == 0 {
		return nil, codec.ErrTruncated
	}
	switch encoded[0] {
	case kindReport:
		message = new(Report)
	case kindAcknowledgement:
		message = new(Acknowledgement)
	case kindCall:
		message = new(Call)
	case kindReply:
		message = new(Reply)
	case kindStartupNotification:
		message = new(StartupNotification)
	case kindNameRequest:
		message = new(NameRequest)
	default:
		return nil, fmt.Errorf("message kind %#x is unknown", encoded[0])
	}
	c := codec.NewDecoder(encoded[1:])
	message.codeFields(c)
	if err := c.Finish(); err != nil {
		return nil, err
	}
	return message, nil
}

// Health is a station's own state.
type Health struct {
	IsReady, IsDraining, HasController bool
	Revision                           fleet.Revision
	Version, NotReadyReason            string
}

// CodeHealth codes health, and returns whether that included its texts. An encoder omits them unless withTexts.
func CodeHealth(c *codec.Coder, health *Health, withTexts bool) bool {
	c.Flags(&health.IsReady, &health.IsDraining, &health.HasController, &withTexts)
	codeUint32(c, (*uint32)(&health.Revision))
	if withTexts {
		c.Text(&health.Version, maxVersionBytes)
		c.Text(&health.NotReadyReason, maxReasonBytes)
	}
	return withTexts
}

func codeUint32(c *codec.Coder, value *uint32) {
	encoded := binary.BigEndian.AppendUint32(nil, *value)
	if c.Fixed(encoded); c.IsDecoding() {
		*value = binary.BigEndian.Uint32(encoded)
	}
}

// Report goes from a station to a centre.
type Report struct {
	Sequence uint32
	// Receipt is the newest Acknowledgement.Receipt that the station's process has seen, or zero.
	// It shows the centre that the station has restarted, or that the centre has lost reports.
	Receipt Receipt
	// ResumeFrom is the creation time from which the station would have to report its decisions again
	// if it lost its memory. The centre stores it, so that reporting costs the station no disk write.
	ResumeFrom time.Time
	Health     Health
	// HasTexts means that Health.Version and Health.NotReadyReason are included.
	HasTexts bool
	// NeedsProbe asks the centre to test the path of its acknowledgements.
	NeedsProbe bool
	// IsBehind means that the station has yet to deliver entries from before a start or an outage at either end.
	// When that ends, a report follows at once.
	IsBehind bool
	// Name is the station's in the fleet file of Health.Revision. An earlier build rejects it, so only the report after a NameRequest has it.
	Name    string
	Entries []*Entry
}

func (*Report) getKind() byte { return kindReport }

func (r *Report) codeFields(c *codec.Coder) {
	codeUint32(c, &r.Sequence)
	codec.Unsigned(c, &r.Receipt, math.MaxUint64)
	c.Time(&r.ResumeFrom)
	hasName := r.Name != ""
	if c.Flags(&r.NeedsProbe, &hasName, &r.IsBehind); hasName {
		c.Text(&r.Name, fleet.MaxNameBytes)
	}
	r.HasTexts = CodeHealth(c, &r.Health, r.HasTexts)
	var entries entryCoder
	for _, entry := range r.Entries {
		entries.codeEntry(c, entry)
	}
	for c.HasInput() {
		r.Entries = append(r.Entries, new(Entry))
		entries.codeEntry(c, r.Entries[len(r.Entries)-1])
	}
}

// Acknowledgement says that a report is on the centre's disk.
type Acknowledgement struct {
	Sequence uint32
	// Earlier has bit N set if the report Sequence-1-N is on that disk too.
	Earlier uint8
	Receipt Receipt
	// MustResume tells the station to report its decisions again, from the creation time ResumeFrom.
	MustResume bool
	ResumeFrom time.Time
	// ReportedAt goes with MustResume: when the station last reported before it, or zero.
	ReportedAt time.Time
	// IsThrottling tells the station to keep all but its urgent entries, until an acknowledgement without it.
	IsThrottling bool
}

// earlierMask keeps Acknowledgement.Earlier in one byte.
const earlierMask = 1<<7 - 1

// covers reports whether the report with that sequence is on the centre's disk.
func (a *Acknowledgement) covers(sequence uint32) bool {
	return (uint32(a.Earlier)<<1|1)>>(a.Sequence-sequence)&1 != 0
}

// AddEarlier sets Earlier from the previous acknowledgement for the same station, if there was one.
func (a *Acknowledgement) AddEarlier(previous *Acknowledgement) {
	if previous.Receipt != 0 && !previous.MustResume {
		a.Earlier = uint8((uint32(previous.Earlier)<<1|1)<<(a.Sequence-previous.Sequence)>>1) & earlierMask
	}
}

func (*Acknowledgement) getKind() byte { return kindAcknowledgement }

func (a *Acknowledgement) codeFields(c *codec.Coder) {
	codeUint32(c, &a.Sequence)
	codec.Unsigned(c, &a.Earlier, earlierMask)
	codec.Unsigned(c, &a.Receipt, math.MaxUint64)
	if c.Flags(&a.MustResume, &a.IsThrottling); a.MustResume {
		c.Time(&a.ResumeFrom)
		c.Time(&a.ReportedAt)
	}
}

// StartupNotification tells a station that a centre has started, so that it need not wait for its next heartbeat.
type StartupNotification struct{}

func (*StartupNotification) getKind() byte { return kindStartupNotification }

func (*StartupNotification) codeFields(*codec.Coder) {}

// Operation is what a Call asks for.
type Operation uint8

// Operations. Open, cancel and resolve need a centre that the fleet file permits to operate.
const (
	OperationGet Operation = iota
	// OperationPing asks whether the station would take an open call now.
	OperationPing
	OperationPlan
	OperationOpen
	OperationCancel
	OperationResolve
)

// Call goes from a centre to a station. The centre repeats it, unchanged but for NeedsProbe, until it has the Reply.
type Call struct {
	// ID is random.
	ID        uint64
	Operation Operation
	// NeedsProbe asks the station to test the path of its reply.
	NeedsProbe bool
	// Decision is set for get, cancel and resolve.
	Decision   decision.ID
	Resolution *decision.Resolution
	// Note and Caller are set for cancel.
	Note, Caller string
	// IssuedAt is set for cancel, ping, plan and open, and Members and Request for the last two. Members replaces Request.Members.
	IssuedAt time.Time
	Members  []fleet.StationID
	Request  decision.Request
	// MemberNames is the centre's DigestNames of Members.
	MemberNames NamesDigest
	// A ping may ask for Reply.Attempt: with KeyTags for the decision of a key, or with EndedSpec for an
	// attempt of that decision's action that may switch.
	KeyTags   []decision.Tag
	EndedSpec *decision.Spec
	// IsCancellation means that a ping is answered only once the station has saved the cancellation of EndedSpec at IssuedAt.
	// A build without this flag rejects the message, and so counts as silent.
	IsCancellation bool
	// Responders, in a ping with EndedSpec, asks for Host.DenyRetries. A build without this field rejects the message.
	Responders []fleet.StationID
	// HasStationTime means that IssuedAt is by the clock of the receiver, which has given its Reply.AnsweredAt.
	HasStationTime bool
}

func (*Call) getKind() byte { return kindCall }

func (call *Call) codeFields(c *codec.Coder) {
	codec.Unsigned(c, &call.ID, math.MaxUint64)
	codec.Unsigned(c, &call.Operation, uint64(OperationResolve))
	// The digests that a centre stores are of a call without the names.
	hasNames := call.MemberNames != NamesDigest{}
	if c.Flags(&call.NeedsProbe, &hasNames, &call.IsCancellation, &call.HasStationTime); hasNames {
		c.Fixed(call.MemberNames[:])
	}
	if call.Operation == OperationGet || call.Operation == OperationCancel || call.Operation == OperationResolve {
		c.Fixed(call.Decision[:])
		c.Text(&call.Note, decision.MaxNoteBytes)
		c.Text(&call.Caller, decision.MaxCallerBytes)
		if call.Operation == OperationCancel {
			call.codeCancellationTime(c)
		} else {
			codeResolution(c, &call.Resolution)
		}
		return
	}
	if c.Time(&call.IssuedAt); call.Operation == OperationPing {
		codec.Slice(c, &call.KeyTags, maxKeyTags, func(tag *decision.Tag) { c.Fixed(tag[:]) })
		codec.Optional(c, &call.EndedSpec, func(spec *decision.Spec) {
			c.Fixed(spec.ID[:])
			CodeSpec(c, spec, spec.ID)
		})
		if c.HasInput() || len(call.Responders) > 0 {
			codeStations(c, &call.Responders)
		}
		return
	}
	codeStations(c, &call.Members)
	codeRequest(c, &call.Request)
}

// codeCancellationTime puts IssuedAt in the position of a resolution, which an earlier version ignores in a cancellation.
func (call *Call) codeCancellationTime(c *codec.Coder) {
	var carrier *decision.Resolution
	if !call.IssuedAt.IsZero() {
		carrier = &decision.Resolution{At: call.IssuedAt}
	}
	if codeResolution(c, &carrier); carrier != nil && c.IsDecoding() {
		call.IssuedAt = carrier.At
	}
}

// codeRequest leaves the ranges to the station, which checks them as it does for its own API. A centre
// stores digests of this encoding, so a request that lacks a newly added field must keep its bytes.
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
	if c.Flags(&request.Test, &isRetry, &hasOptions, &request.IsLookup); isRetry {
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

// Reply answers a Call. If no field but CallID is set, the station cannot say whether the call took effect.
type Reply struct {
	CallID uint64
	// Refusal means that the call had no effect and never will.
	Refusal *decision.Error
	// Entry and Progress answer get, open and cancel.
	Entry *Entry
	Progress
	// IsRepeat means that an earlier call with the same idempotency key opened the decision.
	IsRepeat bool
	Plans    *decision.PlanTable
	// IsLoneCancellation is the result of Host.HasCancelledAlone.
	IsLoneCancellation bool
	// IsAvailable and MayLackAttempts answer ping.
	IsAvailable, MayLackAttempts bool
	// AnsweredAt goes with IsAvailable. It is the time by the station's clock, or zero from an earlier version.
	AnsweredAt time.Time
	// AddedMembers goes with IsAvailable, before a denial. It has the first protocol.MaxMembers of Host.ListAddedMembers.
	AddedMembers []fleet.StationID
	// Attempt is the decision that a ping asked for, or zero. MaySwitch is false if that is NO-GO for the whole group.
	Attempt   decision.ID
	MaySwitch bool
}

func (*Reply) getKind() byte { return kindReply }

func (r *Reply) codeFields(c *codec.Coder) {
	codePlan := func(plan *decision.Plan) {
		codec.Unsigned(c, &plan.Rounds, protocol.MaxRounds)
		for _, span := range []*time.Duration{&plan.Deadline, &plan.VoteBy, &plan.CommitAt, &plan.ExpectedWait, &plan.ExpectedExposure} {
			c.Milliseconds(span, math.MaxInt64)
		}
		codeStations(c, &plan.Unreachable)
		c.Float(&plan.PredictedGo)
		codec.Signed(c, &plan.ExpectedBytes)
		c.Text(&plan.Topology, maxNameBytes)
	}
	codec.Unsigned(c, &r.CallID, math.MaxUint64)
	codec.Optional(c, &r.Refusal, func(refusal *decision.Error) {
		codec.Enumeration(c, &refusal.Code, nil)
		c.Text(&refusal.Field, maxNameBytes)
		c.Text(&refusal.Message, maxErrorBytes)
		codec.Signed(c, &refusal.RetryAfter)
		codec.Optional(c, &refusal.Nearest, codePlan)
		codec.Slice(c, &refusal.Alternatives, maxPlans, codePlan)
		codeOptionalID(c, &refusal.Attempt)
	})
	codec.Optional(c, &r.Entry, func(entry *Entry) { new(entryCoder).codeEntry(c, entry) })
	// AddedMembers takes the position of MissingVotes, which an earlier version ignores in the answer to a ping.
	if r.IsAvailable {
		codeStations(c, &r.AddedMembers)
	} else {
		codeStations(c, &r.MissingVotes)
	}
	codeStations(c, &r.Unreachable)
	// A centre of an earlier version ignores the first flag without an entry, and the second with one.
	if r.Entry != nil {
		c.Flags(&r.IsRepeat, &r.IsLoneCancellation, &r.IsLive, &r.MaySwitch)
	} else {
		c.Flags(&r.MayLackAttempts, &r.IsAvailable, &r.IsLive, &r.MaySwitch)
	}
	if c.IsDecoding() && r.IsAvailable {
		r.AddedMembers, r.MissingVotes = r.MissingVotes, nil
	}
	codeOptionalID(c, &r.Attempt)
	// AnsweredAt takes the position of a plan's deadline, which an earlier version ignores in the answer to a ping.
	plans := r.Plans
	if r.IsAvailable && r.AnsweredAt.UnixMilli() > 0 {
		plans = &decision.PlanTable{Chosen: decision.Plan{Deadline: r.AnsweredAt.Sub(time.UnixMilli(0))}}
	}
	codec.Optional(c, &plans, func(table *decision.PlanTable) {
		codePlan(&table.Chosen)
		codec.Slice(c, &table.Alternatives, maxPlans, codePlan)
	})
	if c.IsDecoding() && r.IsAvailable && plans != nil {
		r.AnsweredAt = time.UnixMilli(plans.Chosen.Deadline.Milliseconds()).UTC()
	} else if c.IsDecoding() {
		r.Plans = plans
	}
}

func codeOptionalID(c *codec.Coder, id *decision.ID) {
	isPresent := !id.IsZero()
	if c.Flags(&isPresent); isPresent {
		c.Fixed(id[:])
	}
}

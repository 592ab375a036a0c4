package store

import (
	"errors"
	"fmt"
	"math"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

const (
	maxRecordBytes = kv.MaxSalvagedValueBytes
	// predictedGoSteps and priorBoundSteps are the resolutions that decision.Spec states.
	predictedGoSteps = 10_000
	priorBoundSteps  = 1_000_000
)

var errInvalidSpec = errors.New("the spec has no rounds, or its initiator is not a member")

// A value is stored as its index in one of these tables. All formats share them, so only append.
var (
	votes    = []protocol.Vote{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}
	outcomes = []protocol.Outcome{protocol.OutcomeNone, protocol.OutcomeGo, protocol.OutcomeNoGo, protocol.OutcomeAbstained}
	groups   = []protocol.Group{
		protocol.GroupNone, protocol.GroupAllGo, protocol.GroupAllNoGo, protocol.GroupUncertain, protocol.GroupSplit,
	}
	executions = []decision.Execution{
		decision.ExecutionNone, decision.ExecutionExecuted, decision.ExecutionMissed, decision.ExecutionUnknown,
	}
	reasons = []decision.Reason{
		decision.ReasonNone, decision.ReasonThresholdReached, decision.ReasonVetoed, decision.ReasonNoLocalVote,
		decision.ReasonVotesMissing, decision.ReasonBelowThreshold, decision.ReasonRestarted, decision.ReasonClockOffset,
		decision.ReasonRiskCeiling, decision.ReasonDraining, decision.ReasonOverloaded, decision.ReasonRecovered,
		decision.ReasonDiskLost, decision.ReasonCancelled, decision.ReasonRefused, decision.ReasonNoController,
		decision.ReasonCloned, decision.ReasonDuplicate, decision.ReasonUnreachable, decision.ReasonUnsupported,
		decision.ReasonKeyRevoked,
	}
	results       = []decision.Result{decision.ResultNone, decision.ResultSwitched, decision.ResultFailed}
	confirmations = []decision.Confirmation{
		decision.ConfirmationNone, decision.ConfirmationPending, decision.ConfirmationCompleted,
		decision.ConfirmationFailed, decision.ConfirmationUnconfirmed,
	}
)

// optionalField is a field that a record stores only if it is not zero.
type optionalField struct {
	isPresent bool
	code      func()
}

// codeOptionalFields codes the rest of a record of format 5: a bit for each field, and then those that are present.
// To add a field, append it here. A decoder ignores the fields that it does not know.
func (c fieldCodec) codeOptionalFields(record *decision.Record) {
	spec := &record.Spec
	fields := [...]optionalField{
		{record.Timers != decision.SavedTimers{}, func() { c.codeTimers(&record.Timers) }},
		{spec.KeyScope != decision.KeyScopeInitiator, func() { codec.Unsigned(c.Coder, &spec.KeyScope, uint64(decision.KeyScopeBoth)) }},
		{spec.CutoffSpan != 0, func() { c.codeDuration(&spec.CutoffSpan) }},
		{record.FirstCutoff != 0, func() { c.codeDuration(&record.FirstCutoff) }},
		{!spec.Lineage.IsZero(), func() { spec.Lineage.Code(c.Coder) }},
		{record.HasNewKey, func() { c.Flags(&record.HasNewKey) }},
		{record.WasUncertain, func() { c.Flags(&record.WasUncertain) }},
		{record.UnverifiedTimerMembers != 0, func() { c.codeMemberSet(&record.UnverifiedTimerMembers) }},
		{record.TimeUnverifiedBy != 0, func() { c.codeMemberSet(&record.TimeUnverifiedBy) }},
		{!record.AlarmedAt.IsZero(), func() { c.codeOptionalTime(&record.AlarmedAt, spec.ID.CreatedAt()) }},
		{record.Conflicting != 0, func() { c.codeMemberSet(&record.Conflicting) }},
		{record.Abstained != 0, func() { c.codeMemberSet(&record.Abstained) }},
		{record.FarBelowThreshold != 0, func() { c.codeMemberSet(&record.FarBelowThreshold) }},
		{record.Resolution != nil, func() {
			codec.Optional(c.Coder, &record.Resolution, func(resolution *decision.Resolution) { resolution.Code(c.Coder) })
		}},
		{spec.Extensions != "", func() { c.Fields(&spec.Extensions, decision.MaxExtensionBytes) }},
		{record.Skew != 0, func() { c.codeDuration(&record.Skew) }},
	}
	var presentBits uint64
	for index := range fields {
		if fields[index].isPresent {
			presentBits |= 1 << index
		}
	}
	codec.Unsigned(c.Coder, &presentBits, math.MaxUint64)
	for index := range fields {
		if presentBits&(1<<index) != 0 {
			fields[index].code()
		}
	}
	for presentBits>>len(fields) != 0 && c.HasInput() {
		c.Fixed(make([]byte, 1))
	}
}

func (c fieldCodec) codeTimers(timers *decision.SavedTimers) {
	codec.Unsigned(c.Coder, &timers.ClockID, math.MaxUint64)
	codec.Signed(c.Coder, &timers.CreatedAt)
	codec.Signed(c.Coder, &timers.ExecutedAt)
}

// codeCommonFields is the start of a record since format 2. It is released and must not change.
func (c fieldCodec) codeCommonFields(record *decision.Record, hasOptionalFields *bool) {
	createdAt := record.Spec.ID.CreatedAt()
	c.codeDurable(&record.Durable)
	c.codeLevel(&record.Threshold)
	c.Flags(&record.Finished, &record.WasUnsaved, &record.WasUnconfirmed, &record.WasLate, &record.IsTimeUnverified, &record.HasConflictingResult, hasOptionalFields)
	codec.Enumeration(c.Coder, &record.Reason, reasons)
	codec.Enumeration(c.Coder, &record.Group, groups)
	codec.Enumeration(c.Coder, &record.Execution, executions)
	codec.Enumeration(c.Coder, &record.Result, results)
	codec.Enumeration(c.Coder, &record.Confirmation, confirmations)
	c.codeText(&record.Note)
	c.codeText(&record.OpenedBy)
	c.codeText(&record.CancelledBy)
	c.codeText(&record.IdempotencyKey)
	codec.Unsigned(c.Coder, &record.RequestDigest, math.MaxUint64)
	c.codeMemberSet(&record.HeldUpBy)
	c.codeMemberSet(&record.Failed)
	c.codeMemberSet(&record.Missed)
	c.codeMemberSet(&record.SavedNoGo)
	c.codeMemberSet(&record.SavedGo)
	c.codeMemberSet(&record.Switched)
	c.codeOptionalTime(&record.VotedAt, createdAt)
	c.codeOptionalTime(&record.ResultAt, createdAt)
	c.codeSpec(&record.Spec)
	codec.Slice(c.Coder, &record.Reports, protocol.MaxMembers, func(report *decision.MemberReport) {
		c.codeStationID(&report.Station)
		c.codeDurable(&report.Durable)
		codec.Enumeration(c.Coder, &report.Group, groups)
		codec.Enumeration(c.Coder, &report.Execution, executions)
		codec.Enumeration(c.Coder, &report.Result, results)
		c.codeOptionalTime(&report.VotedAt, createdAt)
		c.codeOptionalTime(&report.ResultAt, createdAt)
	})
}

func (c fieldCodec) codeSpec(spec *decision.Spec) {
	codec.Unsigned(c.Coder, &spec.Rounds, math.MaxUint16)
	c.Flags(&spec.Test)
	c.codeDuration(&spec.VoteBy)
	c.codeDuration(&spec.CommitAt)
	c.codeDuration(&spec.SettleAt)
	c.codeDuration(&spec.CloseAt)
	c.codeDuration(&spec.Deadline)
	c.codeProbability(&spec.PredictedGo, predictedGoSteps)
	c.codeProbability(&spec.PriorBound, priorBoundSteps)
	c.codeOptionalID(&spec.RetryOf)
	c.codeMembers(&spec.Members)
	c.codeText(&spec.Action)
}

// codeDurable is shared with format 1.
func (c fieldCodec) codeDurable(state *protocol.Durable) {
	c.codeLevel(&state.Level)
	codec.Enumeration(c.Coder, &state.Vote, votes)
	codec.Enumeration(c.Coder, &state.Outcome, outcomes)
}

// codeMembers stores the gaps between increasing IDs. It is shared with format 1.
func (c fieldCodec) codeMembers(members *[]fleet.StationID) {
	var previous fleet.StationID
	codec.Slice(c.Coder, members, protocol.MaxMembers, func(member *fleet.StationID) {
		gap := *member - previous - 1
		if c.codeStationID(&gap); c.IsDecoding() {
			*member = previous + gap + 1
		}
		previous = *member
	})
}

// setEncodedLevel replaces the level, which is the first field of an encoded record.
func setEncodedLevel(encoded []byte, level protocol.Level) { appendLevel(encoded[:0], level) }

// appendRecord appends everything but the ID.
func appendRecord(out []byte, record *decision.Record) []byte {
	encoder := fieldCodec{&codec.Coder{Output: out}}
	encoder.codeCommonFields(record, new(true))
	encoder.codeOptionalFields(record)
	return encoder.Output
}

// decodeRecord returns a record that does not alias encoded.
func decodeRecord(id decision.ID, encoded []byte) (decision.Record, error) {
	record, _, err := decodeAnyFormat(id, encoded)
	return record, err
}

// decodeAnyFormat reads formats 2 to 5. earlier is nil for format 5.
func decodeAnyFormat(id decision.ID, encoded []byte) (record decision.Record, earlier *earlierFields, err error) {
	decoder, hasOptionalFields := fieldCodec{codec.NewDecoder(encoded)}, false
	record.Spec.ID = id
	if decoder.codeCommonFields(&record, &hasOptionalFields); hasOptionalFields {
		decoder.codeOptionalFields(&record)
	} else {
		earlier = decoder.decodeEarlierFields(&record)
		record.Spec.UpgradeLineage(earlier.getPublishedID(&record.Spec), nil)
	}
	return record, earlier, decoder.checkDecodedRecord(&record)
}

func (c fieldCodec) checkDecodedRecord(record *decision.Record) error {
	spec, err := &record.Spec, c.Finish()
	if _, hasInitiator := spec.FindMember(spec.ID.Initiator()); err == nil && (spec.Rounds < 1 || !hasInitiator) {
		err = errInvalidSpec
	}
	if err != nil {
		return fmt.Errorf("record %s: %w", spec.ID, err)
	}
	return nil
}

package store

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const (
	maxRecordBytes = 32 << 10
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
		decision.ReasonCloned, decision.ReasonDuplicate, decision.ReasonUnreachable,
	}
	results       = []decision.Result{decision.ResultNone, decision.ResultSwitched, decision.ResultFailed}
	confirmations = []decision.Confirmation{
		decision.ConfirmationNone, decision.ConfirmationPending, decision.ConfirmationCompleted,
		decision.ConfirmationFailed, decision.ConfirmationUnconfirmed,
	}
)

// codeRecord is the record layout of the current format: everything but the ID.
func (c fieldCodec) codeRecord(record *decision.Record) {
	c.codeFormat2Fields(record)
	if c.IsDecoding() && !c.HasInput() {
		// A record of format 2 ends here, and leaves the other later fields zero.
		record.Spec.KeyScope = inferFormat2KeyScope(&record.Spec)
		return
	}
	c.codeFormat3Fields(record)
	if c.IsDecoding() && !c.HasInput() {
		return // A record of format 3 ends here.
	}
	c.codeFormat4Fields(record)
}

// codeFormat4Fields codes the fields that are zero in a record of an earlier format.
func (c fieldCodec) codeFormat4Fields(record *decision.Record) {
	c.codeMemberSet(&record.TimeUnverifiedBy)
	hasUnverifiedTimerMembers := record.UnverifiedTimerMembers != 0
	if c.Flags(&record.WasUncertain, &hasUnverifiedTimerMembers); hasUnverifiedTimerMembers {
		c.codeMemberSet(&record.UnverifiedTimerMembers)
	}
	c.codeOptionalTime(&record.AlarmedAt, record.Spec.ID.CreatedAt())
	if timers := &record.Timers; c.codePresence(*timers != decision.SavedTimers{}) {
		codec.Unsigned(c.Coder, &timers.ClockID, math.MaxUint64)
		codec.Signed(c.Coder, &timers.CreatedAt)
		codec.Signed(c.Coder, &timers.ExecutedAt)
	}
	c.codeRetryFields(record)
	c.codeOptionalTime(&record.CancelledAt, record.Spec.ID.CreatedAt())
	// A record without this field ends here.
	if c.IsDecoding() && c.HasInput() || !c.IsDecoding() && (!record.Spec.RequestedRetry.IsZero() || len(record.Cancellations) > 0) {
		c.Fixed(record.Spec.RequestedRetry[:])
	}
	if c.IsDecoding() && c.HasInput() || !c.IsDecoding() && len(record.Cancellations) > 0 {
		codec.Slice(c.Coder, &record.Cancellations, decision.MaxCancellations, c.codeCancellation)
	}
	hasMonotonicTime := func(held decision.HeldCancellation) bool {
		return held.LearnedAt.ClockID != 0 || held.LearnedAt.Mono != 0
	}
	if c.IsDecoding() && c.HasInput() || !c.IsDecoding() && slices.ContainsFunc(record.Cancellations, hasMonotonicTime) {
		for index := range record.Cancellations {
			learnedAt := &record.Cancellations[index].LearnedAt
			codec.Unsigned(c.Coder, &learnedAt.ClockID, math.MaxUint64)
			codec.Signed(c.Coder, &learnedAt.Mono)
		}
	}
}

func (c fieldCodec) codeCancellation(held *decision.HeldCancellation) {
	codec.Unsigned(c.Coder, &held.Origin, uint64(fleet.MaxStationID))
	c.Time(&held.At)
	delay := held.LearnedAt.Wall.Sub(held.At)
	if codec.Signed(c.Coder, &delay); c.IsDecoding() {
		held.LearnedAt.Wall = held.At.Add(delay)
	}
}

// codeRetryFields takes one byte in the usual record.
func (c fieldCodec) codeRetryFields(record *decision.Record) {
	isPresent := record.Conflicting|record.Abstained|record.FarBelowThreshold != 0 || len(record.Retries) > 0
	if c.Flags(&isPresent); isPresent {
		c.codeMemberSet(&record.Conflicting)
		c.codeMemberSet(&record.Abstained)
		c.codeMemberSet(&record.FarBelowThreshold)
		codec.Slice(c.Coder, &record.Retries, decision.MaxRegisteredRetries, func(retry *decision.Attempt) { retry.Code(c.Coder) })
	}
}

// codeFormat3Fields is released and must not change.
func (c fieldCodec) codeFormat3Fields(record *decision.Record) {
	record.Spec.CodeTagFields(c.Coder)
	c.codeDuration(&record.Spec.CutoffSpan)
	c.codeDuration(&record.FirstCutoff)
	codec.Optional(c.Coder, &record.Resolution, func(resolution *decision.Resolution) { resolution.Code(c.Coder) })
}

// codeFormat2Fields is released and must not change.
func (c fieldCodec) codeFormat2Fields(record *decision.Record) {
	createdAt := record.Spec.ID.CreatedAt()
	c.codeDurable(&record.Durable)
	c.codeLevel(&record.Threshold)
	c.Flags(&record.Finished, &record.WasUnsaved, &record.WasUnconfirmed, &record.WasLate, &record.IsTimeUnverified, &record.HasConflictingResult)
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

func appendRecord(out []byte, record *decision.Record) []byte {
	encoder := fieldCodec{&codec.Coder{Output: out}}
	encoder.codeRecord(record)
	return encoder.Output
}

// decodeRecord returns a record that does not alias encoded.
func decodeRecord(id decision.ID, encoded []byte) (decision.Record, error) {
	decoder, record := fieldCodec{codec.NewDecoder(encoded)}, decision.Record{Spec: decision.Spec{ID: id}}
	decoder.codeRecord(&record)
	return record, decoder.checkDecodedRecord(&record)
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

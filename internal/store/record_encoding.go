package store

import (
	"errors"
	"fmt"
	"math"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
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
		decision.ReasonCloned, decision.ReasonDuplicate,
	}
	results       = []decision.Result{decision.ResultNone, decision.ResultSwitched, decision.ResultFailed}
	confirmations = []decision.Confirmation{
		decision.ConfirmationNone, decision.ConfirmationPending, decision.ConfirmationCompleted,
		decision.ConfirmationFailed, decision.ConfirmationUnconfirmed,
	}
)

// codeRecord is the record layout of the current format: everything but the ID.
func (c *fieldCodec) codeRecord(record *decision.Record) {
	createdAt := record.Spec.ID.CreatedAt()
	c.codeDurable(&record.Durable)
	c.codeLevel(&record.Threshold)
	c.codeBool(&record.Finished)
	codeEnumeration(c, &record.Reason, reasons)
	codeEnumeration(c, &record.Group, groups)
	codeEnumeration(c, &record.Execution, executions)
	codeEnumeration(c, &record.Result, results)
	codeEnumeration(c, &record.Confirmation, confirmations)
	c.codeText(&record.Note)
	c.codeText(&record.OpenedBy)
	c.codeText(&record.CancelledBy)
	c.codeText(&record.IdempotencyKey)
	codeUvarint(c, &record.RequestDigest, math.MaxUint64)
	c.codeMemberSet(&record.HeldUpBy)
	c.codeMemberSet(&record.Failed)
	c.codeMemberSet(&record.Missed)
	c.codeMemberSet(&record.SavedNoGo)
	c.codeMemberSet(&record.SavedGo)
	c.codeMemberSet(&record.Switched)
	c.codeOptionalTime(&record.VotedAt, createdAt)
	c.codeOptionalTime(&record.ResultAt, createdAt)
	c.codeSpec(&record.Spec)
	codeLength(c, &record.Reports)
	for index := range record.Reports {
		report := &record.Reports[index]
		codeUvarint(c, &report.Station, uint64(fleet.MaxStationID))
		c.codeDurable(&report.Durable)
		codeEnumeration(c, &report.Group, groups)
		codeEnumeration(c, &report.Execution, executions)
		codeEnumeration(c, &report.Result, results)
		c.codeOptionalTime(&report.VotedAt, createdAt)
		c.codeOptionalTime(&report.ResultAt, createdAt)
	}
}

func (c *fieldCodec) codeSpec(spec *decision.Spec) {
	codeUvarint(c, &spec.Rounds, math.MaxUint16)
	c.codeBool(&spec.Test)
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
func (c *fieldCodec) codeDurable(state *protocol.Durable) {
	c.codeLevel(&state.Level)
	codeEnumeration(c, &state.Vote, votes)
	codeEnumeration(c, &state.Outcome, outcomes)
}

// codeMembers stores the gaps between increasing IDs. It is shared with format 1.
func (c *fieldCodec) codeMembers(members *[]fleet.StationID) {
	codeLength(c, members)
	var previous fleet.StationID
	for index := range *members {
		member := &(*members)[index]
		gap := *member - previous - 1
		if codeUvarint(c, &gap, uint64(fleet.MaxStationID)); c.isDecoding {
			*member = previous + gap + 1
		}
		previous = *member
	}
}

// setEncodedLevel replaces the level, which is the first field of an encoded record.
func setEncodedLevel(encoded []byte, level protocol.Level) { appendLevel(encoded[:0], level) }

func appendRecord(out []byte, record *decision.Record) []byte {
	encoder := fieldCodec{output: out}
	encoder.codeRecord(record)
	return encoder.output
}

// decodeRecord returns a record that does not alias encoded.
func decodeRecord(id decision.ID, encoded []byte) (decision.Record, error) {
	decoder, record := newDecoder(encoded), decision.Record{Spec: decision.Spec{ID: id}}
	decoder.codeRecord(&record)
	return record, decoder.checkDecodedRecord(&record)
}

func (c *fieldCodec) checkDecodedRecord(record *decision.Record) error {
	if c.reader.Len() > 0 {
		c.reader.Fail(fmt.Errorf("%d bytes follow the last field", c.reader.Len()))
	}
	spec := &record.Spec
	if _, hasInitiator := spec.FindMember(spec.ID.Initiator()); spec.Rounds < 1 || !hasInitiator {
		c.reader.Fail(errInvalidSpec)
	}
	if err := c.reader.Err(); err != nil {
		return fmt.Errorf("record %s: %w", spec.ID, err)
	}
	return nil
}

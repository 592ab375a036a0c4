package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// This file reads the records of disk formats 2 to 4, which are released and must not change. Each format appends fields to the previous one.

// Limits of format 4.
const (
	format4MaxRetries       = 64
	format4MaxTags          = 8
	format4MaxCancellations = 16
)

// earlierFields is what a record of a format before 5 says about its action, apart from what decision.Record holds.
type earlierFields struct {
	// inheritedTag is the action_id of a retry, or zero if the ID in RetryOf implies it.
	inheritedTag decision.Tag
	cancelledAt  time.Time
	// retries is the attempts that left this station out.
	retries []earlierRetry
}

type earlierRetry struct {
	action.Attempt
	retryOf decision.ID
}

// decodeEarlierFields reads what follows the common fields.
func (c fieldCodec) decodeEarlierFields(record *decision.Record) *earlierFields {
	earlier, spec := &earlierFields{}, &record.Spec
	if !c.HasInput() {
		// The centres of format 2 always asked the member with the lowest ID to open.
		if index, _ := spec.FindMember(spec.ID.Initiator()); index == 0 && spec.ID.HasKey() {
			spec.KeyScope = decision.KeyScopeBoth
		}
		return earlier
	}
	var hasScope, hasTag bool
	if c.Flags(&hasScope, &hasTag); hasScope {
		codec.Unsigned(c.Coder, &spec.KeyScope, uint64(decision.KeyScopeBoth))
	}
	if hasTag {
		c.Fixed(earlier.inheritedTag[:])
	}
	c.codeDuration(&spec.CutoffSpan)
	c.codeDuration(&record.FirstCutoff)
	codec.Optional(c.Coder, &record.Resolution, func(resolution *decision.Resolution) { resolution.Code(c.Coder) })
	if c.HasInput() {
		c.decodeFormat4Fields(record, earlier)
	}
	return earlier
}

func (c fieldCodec) decodeFormat4Fields(record *decision.Record, earlier *earlierFields) {
	createdAt := record.Spec.ID.CreatedAt()
	c.codeMemberSet(&record.TimeUnverifiedBy)
	var hasUnverifiedTimerMembers bool
	if c.Flags(&record.WasUncertain, &hasUnverifiedTimerMembers); hasUnverifiedTimerMembers {
		c.codeMemberSet(&record.UnverifiedTimerMembers)
	}
	c.codeOptionalTime(&record.AlarmedAt, createdAt)
	if c.codePresence(false) {
		c.codeTimers(&record.Timers)
	}
	if c.codePresence(false) {
		c.codeMemberSet(&record.Conflicting)
		c.codeMemberSet(&record.Abstained)
		c.codeMemberSet(&record.FarBelowThreshold)
		codec.Slice(c.Coder, &earlier.retries, format4MaxRetries, c.decodeEarlierRetry)
	}
	c.codeOptionalTime(&earlier.cancelledAt, createdAt)

	// The remaining fields ordered retries and cancellations by time.
	var cancellations []struct{}
	if c.HasInput() {
		c.Fixed(new(decision.ID)[:])
	}
	if c.HasInput() {
		codec.Slice(c.Coder, &cancellations, format4MaxCancellations, func(*struct{}) {
			var at time.Time
			c.codeStationID(new(fleet.StationID))
			c.Time(&at)
			codec.Signed(c.Coder, new(int64))
			earlier.cancelledAt = cmp.Or(earlier.cancelledAt, at)
		})
	}
	for index := 0; index < len(cancellations) && c.HasInput(); index++ {
		codec.Unsigned(c.Coder, new(uint64), math.MaxUint64)
		codec.Signed(c.Coder, new(int64))
	}
}

func (c fieldCodec) decodeEarlierRetry(retry *earlierRetry) {
	c.Fixed(retry.ID[:])
	c.codeOptionalID(&retry.retryOf)
	codec.Slice(c.Coder, new([]decision.Tag), format4MaxTags, func(tag *decision.Tag) { c.Fixed(tag[:]) })
	c.codeMembers(&retry.Members)
	codec.Unsigned(c.Coder, &retry.Rounds, protocol.MaxRounds)
	retry.Number = 1
	c.Require(!retry.ID.IsZero() && len(retry.Members) > 0)
}

// getPublishedID returns the action_id that the record had. A retry of format 2 has that of its previous attempt.
func (e *earlierFields) getPublishedID(spec *decision.Spec) decision.Tag {
	if spec.RetryOf.IsZero() {
		return spec.GetOwnTag()
	}
	return cmp.Or(e.inheritedTag, (&decision.Spec{ID: spec.RetryOf}).GetOwnTag())
}

// buildActionState returns what the record adds to its action beyond action.FromRecord.
func (e *earlierFields) buildActionState(record *decision.Record) (state action.State, isNeeded bool) {
	state = action.FromSpec(&record.Spec)
	if record.Reason == decision.ReasonCancelled || !e.cancelledAt.IsZero() {
		cancellation := decision.ActionCancellation{Caller: record.CancelledBy, At: e.cancelledAt}
		if record.Reason != decision.ReasonVetoed && record.Reason != decision.ReasonDuplicate {
			cancellation.Note = record.Note
		}
		state.Cancellations = []decision.ActionCancellation{cancellation}
	}
	for _, retry := range e.retries {
		// An attempt was retried only with the proof that it permits another.
		if slices.ContainsFunc(e.retries, func(next earlierRetry) bool { return next.retryOf == retry.ID }) {
			retry.Status = action.StatusNoGo
		}
		if isTest := retry.Rounds == 0; !isTest {
			state.Merge(action.State{Attempts: []action.Attempt{retry.Attempt}})
		}
	}
	return state, len(state.Cancellations) > 0 || len(state.Attempts) > 1
}

package feed

import (
	"cmp"
	"math"
	"time"
	"unicode/utf8"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A centre stores what the exported functions of this file encode, so they and the order of these
// tables are part of its disk format.
var (
	votes    = []protocol.Vote{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}
	statuses = []decision.Status{
		"", decision.StatusPending, decision.StatusGo, decision.StatusNoGo, decision.StatusAbstained, decision.StatusUnsaved, decision.StatusUnknown,
	}
	reasons = []decision.Reason{
		decision.ReasonNone, decision.ReasonThresholdReached, decision.ReasonVetoed, decision.ReasonNoLocalVote, decision.ReasonVotesMissing,
		decision.ReasonBelowThreshold, decision.ReasonRestarted, decision.ReasonCancelled, decision.ReasonRefused, decision.ReasonNoController,
	}
	executions    = []decision.Execution{decision.ExecutionNone, decision.ExecutionExecuted, decision.ExecutionMissed, decision.ExecutionUnknown}
	results       = []decision.Result{decision.ResultNone, decision.ResultSwitched, decision.ResultFailed}
	groups        = []protocol.Group{protocol.GroupNone, protocol.GroupAllGo, protocol.GroupAllNoGo, protocol.GroupUncertain, protocol.GroupSplit}
	confirmations = []decision.Confirmation{
		decision.ConfirmationNone, decision.ConfirmationPending, decision.ConfirmationCompleted, decision.ConfirmationFailed, decision.ConfirmationUnconfirmed,
	}
)

// The resolutions of Spec.PredictedGo and Spec.PriorBound.
const (
	probabilitySteps = 10_000
	boundSteps       = 1_000_000
)

// CodeSpec codes what a centre shows of the spec of the decision id. It also decodes the specs of centre database formats 1 to 3.
// A later version appends its fields to the extension.
func CodeSpec(c *codec.Coder, spec *decision.Spec, id decision.ID) {
	isRetry, isEarliest, hasScope := !spec.RetryOf.IsZero(), spec.CutoffSpan != 0, spec.KeyScope != decision.KeyScopeInitiator
	isFormat4, hasExtension := true, !spec.Lineage.IsZero() || spec.Extensions != ""
	if c.Flags(&spec.Test, &isRetry, &isEarliest, &hasScope, &isFormat4, &hasExtension); isEarliest {
		c.Milliseconds(&spec.CutoffSpan, decision.MaxDeadline)
	}
	codec.Unsigned(c, &spec.Rounds, protocol.MaxRounds)
	for _, span := range []*time.Duration{&spec.VoteBy, &spec.CommitAt, &spec.Deadline} {
		c.Milliseconds(span, decision.MaxDeadline)
	}
	codeFraction(c, &spec.PredictedGo, probabilitySteps)
	if isRetry {
		c.Fixed(spec.RetryOf[:])
		codeFraction(c, &spec.PriorBound, boundSteps)
	}
	var inheritedTag decision.Tag
	hasInheritedTag := false
	if hasScope && !isFormat4 {
		c.Flags(&hasScope, &hasInheritedTag)
	}
	if hasScope {
		codec.Unsigned(c, &spec.KeyScope, uint64(decision.KeyScopeBoth))
	}
	if hasInheritedTag {
		c.Fixed(inheritedTag[:])
	}
	decision.CodeMembers(c, &spec.Members)
	c.Text(&spec.Action, decision.MaxActionBytes)
	if hasExtension {
		c.Delimited(func(c *codec.Coder) {
			hasLineage := !spec.Lineage.IsZero()
			if c.Flags(&hasLineage); hasLineage {
				spec.Lineage.Code(c)
			}
			if !c.IsDecoding() || c.HasInput() {
				c.Fields(&spec.Extensions, decision.MaxExtensionBytes)
			}
		})
	}
	if c.IsDecoding() {
		spec.ID = id
		_, hasInitiator := spec.FindMember(id.Initiator())
		c.Require(spec.Rounds > 0 && hasInitiator && utf8.ValidString(spec.Action))
	}
	if !isFormat4 {
		spec.UpgradeLineage(inferFormat3ActionTag(spec, inheritedTag), nil)
	}
}

// inferFormat3ActionTag returns the action_id that spec had in a centre database before format 4. inheritedTag may be zero.
func inferFormat3ActionTag(spec *decision.Spec, inheritedTag decision.Tag) decision.Tag {
	if spec.RetryOf.IsZero() {
		return spec.GetOwnTag()
	}
	return cmp.Or(inheritedTag, (&decision.Spec{ID: spec.RetryOf}).GetOwnTag())
}

func codeFraction(c *codec.Coder, fraction *float64, steps uint64) {
	count := uint64(math.Round(*fraction * float64(steps)))
	if codec.Unsigned(c, &count, steps); c.IsDecoding() {
		*fraction = float64(count) / float64(steps)
	}
}

// MemberCoder codes a series of member states, each as its difference from the one before.
type MemberCoder struct {
	previous decision.MemberState
	// voteOffset and resultOffset are the previous times, in milliseconds after their decision's creation.
	voteOffset, resultOffset int64
}

// CodeState codes a member's state in the decision id.
func (m *MemberCoder) CodeState(c *codec.Coder, state *decision.MemberState, id decision.ID) {
	next := *state
	next.Level, next.VotedAt, next.ResultAt = m.previous.Level, time.Time{}, time.Time{}
	hasNewValues, hasNewLevel := next != m.previous, state.Level != m.previous.Level
	hasVotedAt, hasResultAt := !state.VotedAt.IsZero(), !state.ResultAt.IsZero()
	if c.Flags(&hasNewValues, &hasNewLevel, &hasVotedAt, &hasResultAt); hasNewValues {
		c.Flags(&next.HasLevel, &next.HasResolution, &next.WasLate, &next.HasBothResults)
		codec.Enumeration(c, &next.Vote, votes)
		codec.Enumeration(c, &next.Status, statuses)
		codec.Enumeration(c, &next.Reason, reasons)
		codec.Enumeration(c, &next.Execution, executions)
		codec.Enumeration(c, &next.Result, results)
	} else {
		next = m.previous
	}
	if hasNewLevel {
		next.Level = state.Level
		codec.Unsigned(c, &next.Level, protocol.MaxRounds+1)
	}
	m.previous = next
	if hasVotedAt {
		next.VotedAt = codeOffset(c, state.VotedAt, id, &m.voteOffset)
	}
	if hasResultAt {
		next.ResultAt = codeOffset(c, state.ResultAt, id, &m.resultOffset)
	}
	if c.IsDecoding() {
		*state = next
	}
}

// codeOffset codes at as the change of *offset, and returns it.
func codeOffset(c *codec.Coder, at time.Time, id decision.ID, offset *int64) time.Time {
	createdAt := id.CreatedAt().UnixMilli()
	change := at.UnixMilli() - createdAt - *offset
	codec.Signed(c, &change)
	*offset += change
	return time.UnixMilli(createdAt + *offset).UTC()
}

// CodeGroupState codes state in full.
func CodeGroupState(c *codec.Coder, state *GroupState) {
	hasDetails, hasLead, isResolved, hasConflicting := state.Details != Details{}, state.Lead != 0, state.Resolution != nil, state.Conflicting != 0
	hasTimeUnverified := state.TimeUnverified != 0
	c.Flags(&hasDetails, &hasLead, &isResolved, &hasConflicting, &hasTimeUnverified)
	codec.Enumeration(c, &state.Group, groups)
	codec.Enumeration(c, &state.Confirmation, confirmations)
	codec.Unsigned(c, &state.Threshold, protocol.MaxRounds)
	if hasLead {
		c.Milliseconds(&state.Lead, decision.MaxDeadline)
	}
	if isResolved {
		codeResolution(c, &state.Resolution)
	}
	if !hasDetails {
		return
	}
	for _, set := range []*protocol.MemberSet{&state.HeldUpBy, &state.Missed, &state.Failed, &state.Switched} {
		codec.Unsigned(c, set, math.MaxUint64)
	}
	c.Text(&state.Note, decision.MaxNoteBytes)
	c.Text(&state.OpenedBy, decision.MaxCallerBytes)
	c.Text(&state.CancelledBy, decision.MaxCallerBytes)
	codec.Unsigned(c, &state.Raised, uint64(allTransientAlarms))
	if hasConflicting {
		codec.Unsigned(c, &state.Conflicting, math.MaxUint64)
	}
	if hasTimeUnverified {
		codec.Unsigned(c, &state.TimeUnverified, math.MaxUint64)
	}
}

func codeResolution(c *codec.Coder, resolution **decision.Resolution) {
	codec.Optional(c, resolution, func(present *decision.Resolution) { present.Code(c) })
}

// CodeReason codes one reason.
func CodeReason(c *codec.Coder, reason *decision.Reason) { codec.Enumeration(c, reason, reasons) }

// entryCoder codes a series of entries. One of a decision that went as planned takes about 18 bytes.
type entryCoder struct {
	members MemberCoder
	// createdAt is that of the previous entry, in Unix milliseconds.
	createdAt int64
}

// getUsualGroupState returns the group state of a decision in which everything went as planned.
func getUsualGroupState(own *decision.MemberState, lead time.Duration) GroupState {
	return GroupState{Group: protocol.GroupAllGo, Confirmation: decision.ConfirmationCompleted, Threshold: max(own.Level, 1) - 1, Lead: lead}
}

func (e *entryCoder) codeEntry(c *codec.Coder, entry *Entry) {
	// The fields are coded in a copy, because two centres' messages share an entry.
	next := *entry
	hasSpec, isUsual := next.Spec != nil, next.GroupState == getUsualGroupState(&next.Own, next.Lead)
	hasLead, hasExtension := next.Lead != 0, false
	c.Flags(&hasSpec, &isUsual, &hasLead, &next.IsReplay, &hasExtension)

	elapsed, initiator := next.ID.CreatedAt().UnixMilli()-e.createdAt, next.ID.Initiator()
	random := [decision.IDRandomBytes]byte(next.ID[len(next.ID)-decision.IDRandomBytes:])
	codec.Signed(c, &elapsed)
	codec.Unsigned(c, &initiator, uint64(fleet.MaxStationID))
	c.Fixed(random[:])
	e.createdAt += elapsed
	next.ID = decision.NewID(time.UnixMilli(e.createdAt), initiator, random)

	if e.members.CodeState(c, &next.Own, next.ID); isUsual {
		if hasLead {
			c.Milliseconds(&next.Lead, decision.MaxDeadline)
		}
		next.GroupState = getUsualGroupState(&next.Own, next.Lead)
	} else {
		CodeGroupState(c, &next.GroupState)
	}
	if hasSpec && c.IsDecoding() {
		next.Spec = new(decision.Spec)
	}
	if hasSpec {
		CodeSpec(c, next.Spec, next.ID)
	}
	if skipExtension(c, hasExtension); c.IsDecoding() {
		*entry = next
	}
}

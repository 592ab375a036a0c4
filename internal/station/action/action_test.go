package action_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

const centre fleet.StationID = 9

var (
	group        = []fleet.StationID{1, 2, 3}
	cancellation = decision.ActionCancellation{ID: decision.CancellationID{7}, Caller: "crew", Note: "still on the line"}
)

// makeID returns the ID that station 1 gives a decision with key, index seconds after searchEpoch.
func makeID(index int, key string) decision.ID {
	return decision.NewID(searchEpoch.Add(time.Duration(index)*time.Second), 1, decision.DeriveIDSuffix(key, [decision.IDRandomBytes]byte{}))
}

func makeAttempt(index, number int, status action.Status, endings action.Endings) action.Attempt {
	return action.Attempt{ID: makeID(index, ""), Number: number, Members: group, Rounds: 10, Status: status, Endings: endings}
}

func makeState(attempts ...action.Attempt) action.State {
	return action.State{FirstGroups: []decision.FirstGroup{{Members: group}}, Attempts: attempts}
}

func addCancellation(state action.State) action.State {
	state.Merge(action.State{Cancellations: []decision.ActionCancellation{cancellation}})
	return state
}

func drawState(random *rand.Rand) (state action.State) {
	for range random.IntN(30) {
		index := 1 + random.IntN(6)
		attempt := makeAttempt(index, 1+index/2, action.Status(random.IntN(int(action.StatusSwitched)+1)), action.Endings(random.IntN(16)))
		attempt.Members, attempt.FailedBy, attempt.Rounds = group[:2+index%2], protocol.MemberSet(random.IntN(4)), 10*random.IntN(2)
		if attempt.HasNewKey = random.IntN(9) == 0; index > 3 {
			attempt.Listed = []decision.CancellationID{cancellation.ID}
		}
		state.Merge(action.State{
			FirstGroups: []decision.FirstGroup{{Members: attempt.Members, NeedsAll: random.IntN(9) == 0}}, Attempts: []action.Attempt{attempt}, Closed: random.IntN(4),
			Cancellations: []decision.ActionCancellation{{ID: decision.CancellationID{byte(random.IntN(40))}, Note: []string{"", "a", "b"}[random.IntN(3)]}},
			Refusals:      []action.Refusal{{Key: decision.KeyDigest{byte(random.IntN(12))}, ID: decision.RefusalID(1 + random.IntN(20))}},
		})
	}
	return state
}

func mergeStates(states ...action.State) (merged action.State) {
	for _, state := range states {
		merged.Merge(state)
	}
	return merged
}

func TestMergeIsAJoinAndChangesNoCopy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		a, b, c := drawState(random), drawState(random), drawState(random)
		encoded, merged := a.Encode(), a
		isChanged := merged.Merge(b)
		require.Equal(t, encoded, a.Encode(), "a copy from before the merge")
		require.Equal(t, !slices.Equal(encoded, merged.Encode()), isChanged, "isChanged")
		require.Equal(t, mergeStates(b, a), merged, "commutativity")
		require.Equal(t, mergeStates(a, mergeStates(b, c)), mergeStates(merged, c), "associativity")
		require.True(t, merged.Covers(a) && merged.Covers(b), "idempotence")
		decoded, err := action.DecodeState(merged.Encode())
		require.NoError(t, err)
		require.Equal(t, merged, decoded, "round trip")
	}
}

func FuzzDecodeState(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 5 {
		f.Add(drawState(random).Encode())
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		state, err := action.DecodeState(input)
		if err != nil {
			return
		}
		again, err := action.DecodeState(state.Encode())
		require.NoError(t, err)
		require.Equal(t, state.Encode(), again.Encode(), "round trip")
		require.Equal(t, state.Encode(), mergeStates(state, again).Encode(), "a decoded state is a set")
		// No decoded state makes a rule panic.
		round := action.NewRound(state, nil, nil)
		for _, station := range round.ListTargets(true) {
			round.AddReply(station, action.Reply{State: state})
		}
		for _, attempt := range state.Attempts[:min(len(state.Attempts), 4)] {
			_, _ = state.FindObstacle(attempt).GetReason()
			_, _ = round.JudgeRead(attempt.ID, 0)
			_ = round.JudgeRetry(attempt.ID, 0)
		}
	})
}

func TestStateOfARecord(t *testing.T) {
	goRecord := func(record decision.Record) decision.Record {
		record.Outcome, record.Reason = protocol.OutcomeGo, decision.ReasonThresholdReached
		return record
	}
	noGo := func(reason decision.Reason, known protocol.Group) decision.Record {
		return decision.Record{Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Reason: reason, Group: known}
	}
	for name, test := range map[string]struct {
		record decision.Record
		isTest bool
		status action.Status
		closed int
	}{
		"open":                      {decision.Record{}, false, action.StatusOpen, 0},
		"vetoed":                    {noGo(decision.ReasonVetoed, protocol.GroupAllNoGo), false, action.StatusNoGo, 1},
		"duplicate":                 {noGo(decision.ReasonDuplicate, protocol.GroupAllNoGo), false, action.StatusNoGo, 0},
		"refused":                   {noGo(decision.ReasonRefused, protocol.GroupAllNoGo), false, action.StatusNoGo, 0},
		"uncertain":                 {noGo(decision.ReasonBelowThreshold, protocol.GroupUncertain), false, action.StatusOpen, 1},
		"split":                     {noGo(decision.ReasonBelowThreshold, protocol.GroupSplit), false, action.StatusGo, 1},
		"GO despite all_no_go":      {goRecord(decision.Record{Group: protocol.GroupAllNoGo}), false, action.StatusGo, 1},
		"some failed":               {goRecord(decision.Record{Failed: 0b011}), false, action.StatusGo, 1},
		"failed or missed":          {goRecord(decision.Record{Failed: 0b011, Missed: 0b100}), false, action.StatusGo, 1},
		"all failed":                {goRecord(decision.Record{Failed: 0b111}), false, action.StatusFailed, 1},
		"failed after a split":      {goRecord(decision.Record{Failed: 0b001, SavedNoGo: 0b110}), false, action.StatusFailed, 1},
		"resolved":                  {goRecord(decision.Record{Resolution: &decision.Resolution{Failed: 0b111}}), false, action.StatusResolved, 1},
		"resolved as switched":      {goRecord(decision.Record{Resolution: &decision.Resolution{Failed: 0b011, Switched: 0b100}}), false, action.StatusSwitched, 1},
		"conflicting result":        {goRecord(decision.Record{Failed: 0b111, Conflicting: 0b010}), false, action.StatusSwitched, 1},
		"test with GO has no claim": {goRecord(decision.Record{Group: protocol.GroupAllGo}), true, action.StatusNoGo, 1},
	} {
		t.Run(name, func(t *testing.T) {
			test.record.Spec = decision.Spec{ID: makeID(1, ""), Members: group, Rounds: 10, Test: test.isTest}
			state := action.FromRecord(&test.record, 1)
			require.Equal(t, test.status, state.Attempts[0].Status, "status")
			require.Equal(t, test.closed, state.Closed, "closed at the initiator")
			require.Zero(t, action.FromRecord(&test.record, 2).Closed, "closed at another member")
		})
	}
}

func TestOfTwoOpenAttemptsExactlyOneYields(t *testing.T) {
	listing := makeAttempt(1, 2, action.StatusOpen, 0)
	listing.Listed = []decision.CancellationID{cancellation.ID}
	for name, test := range map[string]struct {
		winner, loser action.Attempt
		isCancelled   bool
	}{
		"later ID":                    {makeAttempt(2, 1, action.StatusOpen, 0), makeAttempt(1, 1, action.StatusOpen, 0), false},
		"higher number, earlier ID":   {makeAttempt(1, 2, action.StatusOpen, 0), makeAttempt(2, 1, action.StatusOpen, 0), false},
		"later ID that was cancelled": {listing, makeAttempt(2, 2, action.StatusOpen, 0), true},
	} {
		t.Run(name, func(t *testing.T) {
			state := mergeStates(makeState(test.winner), makeState(test.loser))
			if test.isCancelled {
				state = addCancellation(state)
			}
			require.Equal(t, action.Obstacle{Cause: action.CauseAwaited, Attempt: test.loser.ID}, state.FindObstacle(test.winner))
			require.True(t, state.FindObstacle(test.loser).RequiresNo())
			require.True(t, state.Veto(test.loser.ID, decision.ReasonDuplicate))
			require.Zero(t, state.FindObstacle(test.winner))
			require.True(t, state.FindObstacle(test.loser).RequiresNo(), "a vetoed attempt gets no later yes")
		})
	}
}

func TestRepeatWithAnotherGroupGetsNoYesAfterAnAttempt(t *testing.T) {
	ended, repeat := makeAttempt(1, 1, action.StatusNoGo, action.EndedOtherwise), makeAttempt(2, 1, action.StatusOpen, 0)
	repeat.Members = []fleet.StationID{3, 4}
	state := makeState(ended)
	require.Equal(t, action.Obstacle{Cause: action.CauseClosed, Attempt: ended.ID}, state.FindObstacle(repeat))
	state = makeState(makeAttempt(1, 1, action.StatusNoGo, action.EndedAsRefused))
	require.Zero(t, state.FindObstacle(repeat), "a refusal leaves the key free for any group")
}

func TestFullSetOfCancellationsForbidsEveryAttempt(t *testing.T) {
	state, retry := makeState(), makeAttempt(1, 2, action.StatusOpen, 0)
	for index := range decision.MaxActionCancellations {
		require.Zero(t, state.FindObstacle(retry))
		retry.Listed = append(retry.Listed, decision.CancellationID{byte(index)})
		state.Merge(action.State{Cancellations: []decision.ActionCancellation{{ID: retry.Listed[index]}}})
	}
	require.ErrorContains(t, state.FindObstacle(retry).NewConflict(), "cancelled 16 times")
}

func TestLargestActionFitsOneMessage(t *testing.T) {
	state := makeState()
	for state.FindOpeningObstacle(decision.KeyDigest{}, &decision.Lineage{Number: len(state.Attempts) + 1}).Cause == action.CauseNone {
		attempt := makeAttempt(len(state.Attempts), len(state.Attempts)+1, action.StatusFailed, action.EndedOtherwise)
		attempt.VoteBy = 10 * time.Second
		state.Merge(makeState(attempt))
	}
	require.Greater(t, len(state.Attempts), 400)
	for index := range decision.MaxActionCancellations {
		state.Cancellations = append(state.Cancellations, decision.ActionCancellation{
			ID: decision.CancellationID{byte(index)}, Caller: strings.Repeat("c", decision.MaxCallerBytes), Note: strings.Repeat("n", decision.MaxNoteBytes), At: searchEpoch,
		})
	}
	const concurrentAttemptBytes = 1500
	require.Less(t, len(state.Encode())+concurrentAttemptBytes, rpc.MaxBodyBytes)
}

func TestOpening(t *testing.T) {
	first, withdrawn, retry := makeAttempt(1, 1, action.StatusNoGo, action.EndedOtherwise), makeAttempt(2, 1, action.StatusNoGo, action.EndedAsRefused), makeAttempt(3, 2, action.StatusNoGo, action.EndedOtherwise)
	first.ID, withdrawn.ID = makeID(1, "first"), makeID(2, "withdrawn")
	state := makeState(first, withdrawn, retry)
	repeated, isFound := state.FindRepeat("first", 1)
	require.True(t, isFound && repeated.ID == first.ID, "a repeat finds its attempt")
	_, isFound = state.FindRepeat("withdrawn", 1)
	require.False(t, isFound, "a refusal leaves its key free")
	require.Equal(t, action.Obstacle{Cause: action.CauseClosed, Attempt: retry.ID}, state.FindOpeningObstacle(decision.KeyDigest{}, &decision.Lineage{Number: 2}), "a second key for one retry")
	require.Zero(t, state.FindOpeningObstacle(decision.KeyDigest{}, &decision.Lineage{Number: 3}))
	require.InDelta(t, 0.2, state.GetPriorBound(&decision.Spec{Rounds: 10}), 1e-9, "the risk of the attempts that were not withdrawn")

	state.Closed = 2
	_, isFound = state.FindRepeat("withdrawn", 1)
	require.True(t, isFound, "a closed number leaves no key free")
	retry.Endings |= action.EndedAsRefused
	openDraft := makeAttempt(5, 3, action.StatusOpen, 0)
	draft := makeAttempt(4, 2, action.StatusNoGo, action.EndedAsRefused)
	draft.ID, draft.Rounds, openDraft.Rounds = makeID(4, "draft"), 0, 0
	state.Merge(makeState(retry, draft, openDraft))
	_, isFound = state.FindRepeat("draft", 2)
	require.False(t, isFound, "no station can show a retry that was never proposed")
	require.Equal(t, retry.ID, state.FindOpeningObstacle(decision.KeyDigest{}, &decision.Lineage{Number: 2}).Attempt, "the only proposed attempt with the closed number")
	state = addCancellation(state)
	conflict := state.FindOpeningObstacle(decision.KeyDigest{}, &decision.Lineage{Number: 3}).NewConflict()
	require.ErrorContains(t, conflict, cancellation.ID.String()+` by crew, with note "still on the line"`)
	require.Equal(t, state.Cancellations, conflict.(*decision.Error).Cancellations) //nolint:errorlint // NewConflict wraps nothing.
}

// TestRoundWaitsNoLongerThanItMust covers the times of the verdicts, which the search leaves out.
func TestRoundWaitsNoLongerThanItMust(t *testing.T) {
	void, open := makeAttempt(1, 1, action.StatusNoGo, action.EndedOtherwise), makeAttempt(2, 2, action.StatusOpen, 0)
	cancelled, failed, switched := open, void, open
	cancelled.Status, cancelled.Endings = action.StatusNoGo, action.EndedAsCancelled
	failed.Status, failed.FailedBy, switched.Status = action.StatusFailed, 0b100, action.StatusSwitched
	judgeRetry := func(round *action.Round, elapsed time.Duration) error { return round.JudgeRetry(open.ID, elapsed) }
	judgeCancellation := func(round *action.Round, elapsed time.Duration) error {
		_, err := round.JudgeCancellation(cancellation.ID, void.ID, elapsed)
		return err
	}
	judgeRead := func(round *action.Round, elapsed time.Duration) error {
		id, err := round.JudgeRead(void.ID, elapsed)
		if !id.IsZero() {
			return decision.NewError(decision.CodeConflict, "", "may switch")
		}
		return err
	}
	const optional, timeout = action.OptionalReplyTimeout, action.RoundTimeout
	for name, test := range map[string]struct {
		judge            func(*action.Round, time.Duration) error
		initial, replied action.State
		repliers         []fleet.StationID
		endsAt           time.Duration
		code             decision.ErrorCode
	}{
		"retry with a silent centre":    {judgeRetry, makeState(void, open), makeState(), group, 0, ""},
		"retry with a silent member":    {judgeRetry, makeState(void, open), makeState(), group[1:], optional, ""},
		"retry without a quorum":        {judgeRetry, makeState(void, open), makeState(), []fleet.StationID{1, centre}, timeout, decision.CodeUnavailable},
		"retry of a cancelled action":   {judgeRetry, makeState(void, open), addCancellation(makeState()), group[:1], 0, decision.CodeConflict},
		"retry without a failed member": {judgeRetry, makeState(failed, open), makeState(), group[:2], timeout, decision.CodeConflict},
		"cancellation by all":           {judgeCancellation, addCancellation(makeState(open)), makeState(cancelled), group, 0, ""},
		"cancellation by one member":    {judgeCancellation, addCancellation(makeState(open)), makeState(cancelled), group[2:], timeout, decision.CodeTimeout},
		"cancellation by a quorum":      {judgeCancellation, addCancellation(makeState(open)), makeState(cancelled), group[1:], optional, ""},
		"cancellation after a failure":  {judgeCancellation, addCancellation(makeState(failed)), makeState(), group, 0, decision.CodeTooLate},
		"cancellation after the end":    {judgeCancellation, addCancellation(makeState(void)), makeState(), group[2:], timeout, decision.CodeTimeout},
		"cancellation during levels":    {judgeCancellation, addCancellation(makeState(open)), makeState(), group, 0, decision.CodeTooLate},
		"cancellation after a switch":   {judgeCancellation, addCancellation(makeState(open)), makeState(switched), []fleet.StationID{centre}, 0, decision.CodeTooLate},
		"cancellation with no member":   {judgeCancellation, addCancellation(makeState(open)), makeState(), []fleet.StationID{centre}, timeout, decision.CodeTimeout},
		"read":                          {judgeRead, makeState(void), action.State{Closed: 1}, group, 0, ""},
		"read without a quorum":         {judgeRead, makeState(void), action.State{Closed: 1}, group[:1], timeout, decision.CodeTimeout},
		"read of an open retry":         {judgeRead, makeState(void), makeState(open), group, 0, decision.CodeConflict},
	} {
		t.Run(name, func(t *testing.T) {
			round := action.NewRound(test.initial, nil, []fleet.StationID{centre})
			require.Equal(t, append(slices.Clone(group), centre), round.ListTargets(false), "first targets")
			for _, node := range test.repliers {
				round.AddReply(node, action.Reply{State: mergeStates(test.initial, test.replied)})
			}
			if test.endsAt > 0 {
				require.ErrorIs(t, test.judge(round, test.endsAt-time.Millisecond), decision.ErrPending)
			}
			err := test.judge(round, test.endsAt)
			require.NotErrorIs(t, err, decision.ErrPending)
			require.Equal(t, test.code, decision.GetErrorCode(err))
		})
	}
}

func TestCancellationIsNotTooLateBeforeAMemberHasSeenTheAttempt(t *testing.T) {
	initial, other := addCancellation(makeState(makeAttempt(1, 1, action.StatusNoGo, action.EndedOtherwise))), makeAttempt(2, 1, action.StatusOpen, 0)
	round := action.NewRound(initial, nil, []fleet.StationID{centre})
	round.AddReply(1, action.Reply{State: initial})
	round.AddReply(centre, action.Reply{State: makeState(other)})
	_, err := round.JudgeCancellation(cancellation.ID, initial.Attempts[0].ID, action.OptionalReplyTimeout)
	require.ErrorIs(t, err, decision.ErrPending)
}

// The caller has seen this retry end as cancelled, although one member had given it up before its proposal.
func TestReadClosesTheNumberOfAVetoedDraft(t *testing.T) {
	retry := makeAttempt(2, 2, action.StatusNoGo, action.EndedAsCancelled)
	state := makeState(retry)
	state.Veto(retry.ID, decision.ReasonRefused)
	round := action.NewRound(state, nil, nil)
	for _, station := range group {
		round.AddReply(station, action.Reply{State: state})
	}
	_, err := round.JudgeRead(retry.ID, 0)
	require.ErrorIs(t, err, decision.ErrPending)
	require.Equal(t, retry.Number, round.State.Closed)
}

func TestRoundResendsWhatChanges(t *testing.T) {
	first, retry := makeAttempt(1, 1, action.StatusNoGo, action.EndedOtherwise), makeAttempt(2, 2, action.StatusOpen, 0)
	retry.Members = []fleet.StationID{3, 4}
	round := action.NewRound(makeState(first), nil, nil)
	round.AddReply(1, action.Reply{State: makeState(first)})
	require.Equal(t, group[1:], round.ListTargets(true))
	round.AddReply(3, action.Reply{State: makeState(first, retry)})
	round.AddReply(3, action.Reply{State: makeState(first)})
	require.Equal(t, []fleet.StationID{1, 2, 4}, round.ListTargets(false))
	require.Equal(t, []fleet.StationID{1, 2, 3, 4}, round.ListTargets(true))
}

func TestReplacedDiskCountsOnlyInAnActionThatProvablyBeganLater(t *testing.T) {
	for name, test := range map[string]struct {
		key        string
		hasNewKey  bool
		lossAge    time.Duration
		isComplete bool
	}{
		"no key":                  {"", false, time.Second, true},
		"no key, later loss":      {"", false, -time.Second, false},
		"new key":                 {"order-7", true, time.Hour, true},
		"new key, during resends": {"order-7", true, time.Second, false},
		"caller's key":            {"order-7", false, time.Hour, false},
	} {
		record := decision.Record{Spec: decision.Spec{ID: makeID(0, test.key), Members: group, Rounds: 10}, HasNewKey: test.hasNewKey}
		round := action.NewRound(action.FromSpec(&record.Spec), nil, nil)
		round.AddReply(1, action.Reply{State: action.FromRecord(&record, 1)})
		round.AddReply(2, action.Reply{LostBefore: searchEpoch.Add(-test.lossAge)})
		require.Equal(t, test.isComplete, round.IsComplete(action.State{}), name)
	}
}

func TestDuplicateOfAnUnknownAttemptNeedsEveryMember(t *testing.T) {
	round := action.NewRound(makeState(makeAttempt(2, 1, action.StatusNoGo, action.EndedAsDuplicate)), nil, nil)
	round.AddReply(1, action.Reply{})
	round.AddReply(2, action.Reply{})
	require.False(t, round.IsComplete(action.State{}))
	round.AddReply(2, action.Reply{State: makeState(makeAttempt(1, 1, action.StatusNoGo, action.EndedOtherwise))})
	require.True(t, round.IsComplete(action.State{}))
}

func TestQuorumOfUpgradedAndRepeatedGroups(t *testing.T) {
	isComplete := func(groups []decision.FirstGroup, repliers ...fleet.StationID) bool {
		round := action.NewRound(action.State{FirstGroups: groups}, nil, nil)
		for _, station := range repliers {
			round.AddReply(station, action.Reply{})
		}
		return round.IsComplete(action.State{})
	}
	earlierPair, twoGroups := []decision.FirstGroup{{Members: group[:2], NeedsAll: true}}, []decision.FirstGroup{{Members: group}, {Members: []fleet.StationID{3, 4, 5}}}
	require.False(t, isComplete(earlierPair, 1))
	require.True(t, isComplete(earlierPair, 1, 2))
	require.False(t, isComplete(twoGroups, 1, 2, 3))
	require.True(t, isComplete(twoGroups, 1, 3, 4))
	require.False(t, isComplete(nil, 1, 2, 3), "an unknown first group")
}

package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

var bothTimings = []decision.Timing{decision.TimingFixed, decision.TimingEarliest}

func TestYesAtVoteByReachesTheHighestThreshold(t *testing.T) {
	testutil.SkipIfShort(t)
	const rounds = 50
	for _, timing := range bothTimings {
		for _, deadline := range []time.Duration{0, 20 * time.Second, time.Minute} {
			for _, size := range []int{2, 3, 12} {
				t.Run(fmt.Sprintf("%s, deadline %v, %d members", timing, deadline, size), func(t *testing.T) {
					f, members := startFleetFrom(t, "stations: 12, towers: 2", fixThreshold(rounds)), listIndexes(size)
					f.waitUntilReady(members...)
					request := f.buildRequest(members...)
					request.Rounds, request.Deadline, request.Timing, f.votes[1] = rounds, deadline, timing, protocol.VoteNone
					id := f.open(0, request)
					spec := f.getView(0, id).Spec
					f.advanceToDeadline(id, spec.VoteBy-spec.Deadline-time.Millisecond)
					require.NoError(t, f.castVote(1, id, protocol.VoteYes))
					f.advanceToDeadline(id, decision.ExecuteWindow)
					f.requireExecuted(id, members...)
				})
			}
		}
	}
}

func TestMemberLostBeforeLastVotePreventsEveryLevel(t *testing.T) {
	for _, timing := range bothTimings {
		for lostIndex := range 2 {
			t.Run(fmt.Sprintf("%s, member %d", timing, lostIndex), func(t *testing.T) {
				f := startFleet(t, 4, fixThreshold(1))
				_, members := f.splitByRole()
				request := f.buildRequest(members...)
				request.Deadline, request.VoteTime, request.Timing, f.votes[members[2]] = 0, 25*time.Second, timing, protocol.VoteNone
				id := f.open(members[0], request)
				f.advance(request.VoteTime - 100*time.Millisecond)
				f.Kill(members[lostIndex], time.Millisecond, scenario.DiskKeep)
				f.advance(50 * time.Millisecond)
				require.NoError(t, f.castVote(members[2], id, protocol.VoteYes))
				f.advanceToDeadline(id, decision.ExecuteWindow)
				require.Zero(t, len(f.executeTimes[id]), "the number of executions")
			})
		}
	}
}

// With a threshold of 1, only a saved NO proves all_no_go while the member without a vote is down.
func TestMissingVoteEndsInProvenAllNoGo(t *testing.T) {
	for _, timing := range bothTimings {
		for _, isInitiatorLost := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, initiator lost: %t", timing, isInitiatorLost), func(t *testing.T) {
				f := startFleet(t, 4, fixThreshold(1))
				_, members := f.splitByRole()
				request := f.buildRequest(members...)
				request.Rounds, request.Deadline, request.Timing, f.votes[members[2]] = 200, 0, timing, protocol.VoteNone
				id := f.open(members[0], request)
				f.advance(time.Second)
				spec := f.getView(members[0], id).Spec
				endOffset := spec.VoteBy + 4*time.Second - spec.Deadline
				f.Kill(members[2], time.Hour, scenario.DiskKeep)
				if isInitiatorLost {
					f.Kill(members[0], time.Hour, scenario.DiskKeep)
					endOffset = 0
				}
				f.advanceToDeadline(id, endOffset)
				require.Equal(t, protocol.GroupAllNoGo, f.getView(members[1], id).Group, "group")
			})
		}
	}
}

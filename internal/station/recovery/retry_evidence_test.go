package recovery_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

// startMembers returns memberCount stations, none of which relays for the others.
func startMembers(t *testing.T, memberCount int) (*network, []*process) {
	n := startNetwork(t, memberCount+1)
	members := slices.DeleteFunc(slices.Clone(n.processes), func(p *process) bool { return p.getStatus().IsRelay })
	return n, members[:memberCount]
}

// runFailedAttempt runs a decision in which every member has GO and reports that it failed.
func (p *process) runFailedAttempt(members ...*process) decision.ID {
	for _, member := range members {
		member.result = decision.ResultFailed
	}
	id := p.runAttempt(decision.Request{}, members...)
	require.Equal(p.network.t, len(members), len(p.getView(id).FailedBy), "members that failed")
	for _, member := range members {
		member.result, member.events = decision.ResultNone, nil
	}
	return id
}

func (p *process) reportConflictingSwitch(id decision.ID) {
	p.network.t.Helper()
	_, err := finishCall(p, func(now clock.Now) (bool, error) { return false, p.ReportResult(now, id, decision.ResultSwitched) })
	assertCode(p.network.t, err, decision.CodeConflict)
}

func (p *process) requireRefusedRetry(previous, other decision.ID, members ...*process) {
	p.network.t.Helper()
	_, err := p.tryAttempt(decision.Request{RetryOf: previous}, members...)
	require.ErrorContains(p.network.t, err, "retry_of: decision "+other.String())
	assertCode(p.network.t, err, decision.CodeConflict)
}

func TestConflictingResultStopsARetryWithoutItsMember(t *testing.T) {
	for _, delay := range []time.Duration{0, 10 * time.Second} {
		for _, namesLaterAttempt := range []bool{false, true} {
			n, members := startMembers(t, 3)
			first := members[0].runFailedAttempt(members...)
			previous := first
			if namesLaterAttempt {
				previous = members[0].runVetoedAttempt(decision.Request{RetryOf: first}, members[:2]...)
			}
			members[2].reportConflictingSwitch(first)
			n.runFor(delay)
			members[0].requireRefusedRetry(previous, first, members[:2]...)
		}
	}
}

func TestConflictingResultOutlivesItsMember(t *testing.T) {
	n, members := startMembers(t, 3)
	first := members[0].runVetoedAttempt(decision.Request{}, members...)
	members[2].reportConflictingSwitch(first)
	n.runFor(3 * time.Second)
	members[2].isStopped = true
	members[0].requireRefusedRetry(first, first, members[:2]...)
}

func TestRetryWaitsOnlyForADeadMemberThatMayHaveHadGo(t *testing.T) {
	n, members := startMembers(t, 3)
	vetoed, failed := members[0].runVetoedAttempt(decision.Request{}, members...), members[0].runFailedAttempt(members...)
	members[2].isDark = true
	members[0].runAttempt(decision.Request{RetryOf: vetoed}, members[:2]...)
	n.assertEventCounts(decision.EventExecute, 1, members[:2]...)
	_, err := members[0].tryAttempt(decision.Request{RetryOf: failed}, members[:2]...)
	require.ErrorContains(t, err, "unreachable: "+members[2].station.Name)
	members[2].isDark = false
	n.runFor(settleTime)
	members[0].runAttempt(decision.Request{RetryOf: failed}, members[:2]...)
	n.assertEventCounts(decision.EventExecute, 2, members[:2]...)
}

func TestConflictingResultAfterCommitStopsTheLevelsOrRaisesAnAlarm(t *testing.T) {
	// A left-out station tells the initiator, and levels go on while its message is in transit.
	for name, test := range map[string]struct {
		memberCount, informedIndex int
		maxFurtherLevels           protocol.Level
	}{"at a member": {3, 2, 1}, "at a left-out station": {2, 0, 4}} {
		t.Run(name, func(t *testing.T) {
			n, members := startMembers(t, 3)
			outcomeCounts := map[decision.Status]int{}
			for trial := range 12 {
				first := members[0].runFailedAttempt(members...)
				retry := members[0].openAttempt(decision.Request{RetryOf: first}, members[:test.memberCount]...)
				var record decision.Record
				for hasGo := trial%2 == 0; record.Level == 0 || hasGo && record.Outcome != protocol.OutcomeGo; {
					n.runFor(diskDelay)
					record, _, _ = members[0].disk.FindRecord(retry)
					require.False(t, record.Outcome == protocol.OutcomeNoGo, "the retry has ended without GO")
				}
				members[2].reportConflictingSwitch(first)
				n.runFor(decisionDeadline + settleTime)
				view := members[test.informedIndex].getView(retry)
				outcomeCounts[view.Status]++
				if view.Status != decision.StatusGo {
					require.Equal(t, []any{decision.ReasonDuplicate, first.String()}, []any{view.Reason, view.Note}, "reason and note")
				} else if record.Threshold > record.Level+test.maxFurtherLevels || len(view.ConflictingResultBy) == 0 {
					t.Errorf("GO with threshold %d after a conflicting result at level %d, and conflicting_result_by %v", record.Threshold, record.Level, view.ConflictingResultBy)
				}
			}
			require.True(t, outcomeCounts[decision.StatusGo] > 0 && outcomeCounts[decision.StatusNoGo] > 0, "both outcomes occur")
		})
	}
}

func TestUnsavedConflictingResultStopsARetry(t *testing.T) {
	_, members := startMembers(t, 2)
	p := members[0]
	first := p.runFailedAttempt(members...)
	request := decision.Request{Action: "close Q1", Members: []string{members[1].station.Name}, Vote: protocol.VoteYes, Rounds: 10, RetryOf: first}
	// An infeasible request completes the reads, so that the report and the retry are in one step.
	_, err := finishCall(p, func(now clock.Now) (decision.ID, error) {
		infeasible := request
		infeasible.Rounds, infeasible.Deadline = protocol.MaxRounds, 2*time.Second
		if _, err := p.Open(now, infeasible); decision.GetErrorCode(err) != decision.CodeInfeasible {
			return decision.ID{}, err
		}
		assertCode(t, p.ReportResult(now, first, decision.ResultSwitched), decision.CodeConflict)
		return p.Open(now, request)
	})
	require.ErrorContains(t, err, "retry_of: decision "+first.String())
}

func TestSecondRetryAfterTheSharedMemberLostItsDisk(t *testing.T) {
	for _, isHolderDark := range []bool{false, true} {
		n, members := startMembers(t, 3)
		first := members[0].runVetoedAttempt(decision.Request{}, members...)
		switched := members[1].runAttempt(decision.Request{RetryOf: first}, members[2])
		n.runFor(time.Hour) // The catch-up covers only recent decisions.
		members[1], members[2].isDark = members[1].restartOn(recovery.NewEmptyDisk()), isHolderDark
		n.runFor(settleTime)
		if isHolderDark {
			members[0].requireDuplicate(members[0].runAttempt(decision.Request{RetryOf: first}, members[1]), switched)
		} else {
			members[0].requireRefusedRetry(first, switched, members[1])
		}
	}
}

func TestOneOfTwoRetriesWithDisjointGroupsSwitches(t *testing.T) {
	for gap := time.Duration(0); gap < 20*linkDelay; gap += 7 * time.Millisecond {
		n, members := startMembers(t, 4)
		request := decision.Request{Action: "close Q1", Rounds: 10, Deadline: decisionDeadline, RetryOf: members[0].runVetoedAttempt(decision.Request{}, members...)}
		for _, group := range [][]*process{members[:2], members[2:]} {
			request := request
			request.Members = []string{group[1].station.Name}
			group[0].startCall(func(now clock.Now) error {
				_, err := group[0].Open(now, request)
				return err
			})
			n.runFor(gap)
		}
		n.runFor(decisionDeadline + settleTime)
		require.Equal(t, 1, members[0].countEvents(decision.EventExecute)+members[2].countEvents(decision.EventExecute), fmt.Sprint("retries that executed with a gap of ", gap))
	}
}

func TestLeftOutMembersRememberARetryAcrossRestarts(t *testing.T) {
	n, members := startMembers(t, 5)
	for _, p := range members[2:4] {
		p.isDark = true // These have to fetch the first attempt.
	}
	first := members[0].runVetoedAttempt(decision.Request{}, members...)
	members[2].isDark, members[3].isDark, members[4].isDark = false, false, true
	n.runFor(time.Minute)
	switched := members[0].runAttempt(decision.Request{RetryOf: first}, members[1])
	n.assertEventCounts(decision.EventExecute, 1, members[:2]...)
	members[0].isStopped, members[1].isStopped = true, true
	for index := 2; index < len(members); index++ {
		members[index] = members[index].restartOn(members[index].disk)
	}
	n.runFor(settleTime)
	members[4].requireDuplicate(members[4].runAttempt(decision.Request{RetryOf: first}, members[2:]...), switched)
}

func TestTotalSplitBoundIncludesAttemptsThatRetryOfSkips(t *testing.T) {
	_, members := startMembers(t, 4)
	retry := decision.Request{RetryOf: members[0].runVetoedAttempt(decision.Request{}, members...)}
	for index, group := range [][]*process{members, members[:2], members[2:], members} {
		spec := group[0].getView(group[0].runVetoedAttempt(retry, group...)).Spec
		require.Equal(t, 10*(index+2), int(math.Round(100*spec.TotalSplitBound())), "total_split_bound in percent")
	}
}

// Groups are arbitrary, so most pairs of attempts share no member. One disk is lost in each run.
func TestRandomRetriesWithChangedGroupsSwitchAtMostOnce(t *testing.T) {
	const seedCount = 80
	switchedCount := 0
	for seed := range uint64(seedCount) {
		n, random := startNetwork(t, 8), rand.New(rand.NewPCG(seed, 26))
		running, hasLostDisk := slices.Clone(n.processes), false
		ids := []decision.ID{running[1].runVetoedAttempt(decision.Request{}, running[1:4+random.IntN(4)]...)}
		for range 30 {
			index := random.IntN(len(running))
			switch p := running[index]; random.IntN(10) {
			case 0:
				running[index] = p.restartOn(p.disk)
			case 1:
				if !hasLostDisk {
					running[index], hasLostDisk = p.restartOn(recovery.NewEmptyDisk()), true
				}
			case 2:
				partitionCount := 1 + random.IntN(2)
				for _, p := range running {
					p.partition = random.IntN(partitionCount)
				}
			default:
				request := decision.Request{RetryOf: ids[random.IntN(len(ids))], Vote: []protocol.Vote{protocol.VoteYes, protocol.VoteNo}[random.IntN(2)]}
				if id, err := p.tryAttempt(request, running[random.IntN(len(running))]); err == nil {
					ids = append(ids, id)
				}
			}
			n.runFor([]time.Duration{0, linkDelay, time.Second, decisionDeadline}[random.IntN(4)])
		}
		n.runFor(decisionDeadline + settleTime)
		hasGo := map[decision.ID]bool{}
		for _, p := range n.processes {
			for _, event := range p.events {
				if event.View.Status == decision.StatusGo {
					hasGo[event.View.Spec.ID] = true
				}
			}
		}
		if len(hasGo) > 1 {
			t.Errorf("seed %d: %d attempts have GO, expected at most 1", seed, len(hasGo))
		}
		switchedCount += len(hasGo)
	}
	if switchedCount < seedCount/2 {
		t.Errorf("the action switched with %d of %d seeds, expected at least half", switchedCount, seedCount)
	}
}

// A pause of the process makes the timeouts for the votes and for the check due at once.
func TestUnclearedRetryWithMissingVotesEnds(t *testing.T) {
	n, members := startMembers(t, 5)
	first := members[0].runVetoedAttempt(decision.Request{}, members...)
	n.deadline = time.Minute
	retry := members[0].openAttempt(decision.Request{RetryOf: first}, members[1])
	for _, p := range members[1:] {
		p.isDark = true
	}
	n.runFor(time.Second)
	n.mono += members[0].getView(retry).Spec.SettleAt - time.Second
	n.runFor(n.deadline)
	require.Equal(t, protocol.GroupAllNoGo, members[0].getView(retry).Group, "group")
}

func TestOneHalfOfAPartitionRetriesAKeyThatBothHaveOpened(t *testing.T) {
	n, members := startMembers(t, 4)
	goCount := 0
	// The relay is on the side that runs.
	for _, side := range [][]*process{members[2:], members[:2]} {
		for _, p := range members {
			p.isDark = !slices.Contains(side, p)
		}
		n.runFor(time.Minute)
		first := side[0].runAttempt(decision.Request{IdempotencyKey: "key"}, members...)
		_, _ = side[0].tryAttempt(decision.Request{RetryOf: first}, side...)
		n.runFor(decisionDeadline + settleTime)
		goCount += side[0].countEvents(decision.EventExecute)
	}
	require.Equal(t, 1, goCount, "retries that executed")
}

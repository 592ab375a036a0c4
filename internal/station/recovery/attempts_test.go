package recovery_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

var centreRequest = decision.Request{IdempotencyKey: "key", KeyScope: decision.KeyScopeCentres}

// tryAttempt opens request, which needs only the fields that identify its action.
func (p *process) tryAttempt(request decision.Request, members ...*process) (decision.ID, error) {
	request.Action, request.Rounds, request.Deadline = "close Q1", 10, p.network.deadline
	for _, member := range members {
		request.Members = append(request.Members, member.station.Name)
	}
	return p.runOpen(request)
}

func (p *process) openAttempt(request decision.Request, members ...*process) decision.ID {
	p.network.t.Helper()
	id, err := p.tryAttempt(request, members...)
	require.NoError(p.network.t, err)
	return id
}

// runAttempt is openAttempt, and returns once the decision is over.
func (p *process) runAttempt(request decision.Request, members ...*process) decision.ID {
	p.network.t.Helper()
	id := p.openAttempt(request, members...)
	p.network.runFor(p.network.deadline + settleTime)
	return id
}

func (p *process) runVetoedAttempt(request decision.Request, members ...*process) decision.ID {
	p.network.t.Helper()
	request.Vote = protocol.VoteNo
	return p.runAttempt(request, members...)
}

func TestExactlyOneOfSimultaneousAttemptsSwitches(t *testing.T) {
	testutil.SkipIfShort(t)
	for gap := time.Duration(0); gap < 8*linkDelay; gap += 3 * time.Millisecond {
		for _, isRetry := range []bool{false, true} {
			n, request := startNetwork(t, 4), centreRequest
			if isRetry {
				request = decision.Request{Vote: protocol.VoteYes, RetryOf: n.processes[0].runVetoedAttempt(decision.Request{}, n.processes...)}
			}
			for _, p := range n.processes[1:] {
				if _, err := p.tryAttempt(request, n.processes...); err != nil {
					assertCode(t, err, decision.CodeConflict)
				}
				n.runFor(gap)
			}
			n.runFor(decisionDeadline + settleTime)
			n.assertEventCounts(decision.EventExecute, 1, n.processes...)
		}
	}
}

// Every attempt repeats one centre key or retries an earlier attempt, and includes one member whose disk stays intact.
func TestRandomAttemptsAndFaultsSwitchAtMostOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	const seedCount = 60
	switchedCount := 0
	for seed := range uint64(seedCount) {
		n, random := startNetwork(t, 5), rand.New(rand.NewPCG(seed, 18))
		running, ids := append([]*process(nil), n.processes...), []decision.ID{{}}
		for step := range 25 {
			index := random.IntN(len(running))
			switch p := running[index]; random.IntN(8) {
			case 0:
				running[index] = p.restartOn(p.disk)
			case 1:
				if index > 0 {
					running[index] = p.restartOn(recovery.NewEmptyDisk())
				}
			case 2:
				p.isDark = true
				p.schedule(time.Duration(random.IntN(12))*time.Second, func(clock.Now) { p.isDark = false })
			default:
				request := centreRequest
				if previous := ids[random.IntN(len(ids))]; !previous.IsZero() {
					request = decision.Request{RetryOf: previous, IdempotencyKey: []string{"", fmt.Sprint(step)}[random.IntN(2)]}
				}
				request.Vote = []protocol.Vote{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}[random.IntN(3)]
				if id, err := p.tryAttempt(request, running[0], running[1+random.IntN(len(running)-1)]); err == nil {
					ids = append(ids, id)
				}
			}
			n.runFor([]time.Duration{0, linkDelay, time.Second, decisionDeadline / 2}[random.IntN(4)])
		}
		n.runFor(decisionDeadline + settleTime)
		// With the faults over, one of these retries switches unless an earlier attempt may have.
		for _, id := range ids[1:] {
			_, _ = running[0].tryAttempt(decision.Request{RetryOf: id}, running...)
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
	if switchedCount < seedCount*9/10 {
		t.Errorf("the action switched with %d of %d seeds, expected at least 90%%", switchedCount, seedCount)
	}
}

func TestMemberThatSwitchedRefusesARetryWithAFalseProof(t *testing.T) {
	for name, request := range map[string]decision.Request{"no key": {}, "centre key": centreRequest} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 3)
			initiator, member := n.processes[1], n.processes[2]
			first := initiator.runAttempt(request, member)
			record := decision.Record{Spec: initiator.getView(first).Spec, Group: protocol.GroupAllNoGo, Finished: true}
			record.Outcome = protocol.OutcomeNoGo
			initiator.disk.WriteBatch(&decision.Batch{Records: []decision.Record{record}})
			n.runFor(time.Minute)
			_, err := initiator.tryAttempt(decision.Request{RetryOf: first}, member)
			require.ErrorContains(t, err, "attempt "+first.String()+" of this action has switched")
		})
	}
}

func TestRepeatAfterDiskLossWithSlowClocksRecoversGo(t *testing.T) {
	n, keyed := startNetwork(t, 4), decision.Request{IdempotencyKey: "key"}
	initiator, member := n.processes[1], n.processes[2]
	// The neighbours' record of this decision shows that the initiator has had a disk.
	initiator.runAttempt(decision.Request{}, n.processes...)
	n.runFor(time.Minute)
	first := initiator.runAttempt(keyed, member)
	n.wallOffset = -decisionDeadline - settleTime - 10*time.Second
	initiator = initiator.restartOn(recovery.NewEmptyDisk())
	for range 60 {
		n.runFor(time.Second)
		_, _ = initiator.tryAttempt(keyed, member) // The station refuses the repeat until it has caught up.
	}
	require.Equal(t, decision.StatusGo, initiator.getView(first).Status, "status")
}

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
	err := p.runCall(func(now clock.Now) *engine.Call { return p.ReportResult(now, id, decision.ResultSwitched) }).Err
	assertCode(p.network.t, err, decision.CodeConflict)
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
	// The report and the retry are in one step, since the record has just been read.
	p.getView(first)
	call := p.runCall(func(now clock.Now) *engine.Call {
		require.Equal(t, decision.CodeConflict, decision.GetErrorCode(p.ReportResult(now, first, decision.ResultSwitched).Err))
		return p.Open(now, request)
	})
	require.ErrorContains(t, call.Err, "attempt "+first.String()+" of this action has switched")
}

func TestOneOfTwoRetriesWithDisjointGroupsSwitches(t *testing.T) {
	for gap := time.Duration(0); gap < 20*linkDelay; gap += 7 * time.Millisecond {
		n, members := startMembers(t, 4)
		request := decision.Request{Action: "close Q1", Rounds: 10, Deadline: decisionDeadline, RetryOf: members[0].runVetoedAttempt(decision.Request{}, members...)}
		for _, group := range [][]*process{members[:2], members[2:]} {
			request := request
			request.Members = []string{group[1].station.Name}
			group[0].schedule(0, func(now clock.Now) { group[0].Open(now, request) })
			n.runFor(gap)
		}
		n.runFor(decisionDeadline + settleTime)
		require.Equal(t, 1, members[0].countEvents(decision.EventExecute)+members[2].countEvents(decision.EventExecute), fmt.Sprint("retries that executed with a gap of ", gap))
	}
}

// Groups are arbitrary, so most pairs of attempts share no member. One disk is lost in each run.
func TestRandomRetriesWithChangedGroupsSwitchAtMostOnce(t *testing.T) {
	testutil.SkipIfShort(t)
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

func TestYesWaitsForTheProofOfAnUncertainAttempt(t *testing.T) {
	for _, isProofReachable := range []bool{true, false} {
		n, request := startNetwork(t, 4), decision.Request{IdempotencyKey: "key"}
		witness, shared, initiator := n.processes[1], n.processes[2], n.processes[3]
		first := witness.runVetoedAttempt(request, shared)
		// The opening call was refused. The member has voted YES, has never heard of the NO, and has stopped asking.
		for p, edit := range map[*process]func(*decision.Record){
			witness: func(record *decision.Record) { record.Reason = decision.ReasonRefused },
			shared: func(record *decision.Record) {
				record.Vote, record.Group, record.Reports = protocol.VoteYes, protocol.GroupUncertain, nil
			},
		} {
			record, _, _ := p.disk.FindRecord(first)
			edit(&record)
			p.disk.WriteBatch(&decision.Batch{Records: []decision.Record{record}})
		}
		witness.isDark, n.deadline, request.VoteTime = true, time.Minute, 20*time.Second
		second := initiator.openAttempt(request, shared)
		n.runFor(3 * time.Second)
		view := shared.getView(second)
		require.Equal(t, []any{decision.StatusPending, protocol.VoteNone}, []any{view.Status, view.Vote}, "status and vote without the proof")
		witness.isDark = !isProofReachable
		n.runFor(n.deadline + settleTime)
		if view = initiator.getView(second); isProofReachable {
			n.assertEventCounts(decision.EventExecute, 1, initiator, shared)
		} else {
			require.Equal(t, []any{decision.ReasonDuplicate, first.String()}, []any{view.Reason, view.Note}, "reason and note")
		}
	}
}

func TestOnlyARetryWritesAnActionState(t *testing.T) {
	n := startNetwork(t, 3)
	initiator := n.processes[1]
	initiator.runAttempt(decision.Request{}, n.processes...)
	initiator.runAttempt(decision.Request{IdempotencyKey: "one"}, n.processes...)
	vetoed := initiator.runVetoedAttempt(decision.Request{IdempotencyKey: "two"}, n.processes...)
	for expected := range 2 {
		for _, p := range n.processes {
			require.Equal(t, expected, p.disk.CountSavedActions(), "action states at station %d", p.station.ID)
		}
		if expected == 0 {
			initiator.runAttempt(decision.Request{RetryOf: vetoed}, n.processes...)
		}
	}
}

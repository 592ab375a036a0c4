package recovery_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

var centreRequest = decision.Request{IdempotencyKey: "key", KeyScope: decision.KeyScopeCentres}

// tryAttempt opens request, which needs only the fields that identify its action.
func (p *process) tryAttempt(request decision.Request, members ...*process) (decision.ID, error) {
	request.Action, request.Rounds, request.Deadline = "close Q1", 10, p.network.deadline
	for _, member := range members {
		request.Members = append(request.Members, member.station.Name)
	}
	return finishCall(p, func(now clock.Now) (decision.ID, error) { return p.Open(now, request) })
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

func (p *process) requireDuplicate(id, other decision.ID) {
	p.network.t.Helper()
	view := p.getView(id)
	require.Equal(p.network.t, []any{decision.StatusNoGo, decision.ReasonDuplicate, other.String()}, []any{view.Status, view.Reason, view.Note}, "status, reason and note")
}

// editStoredSpecs changes the disks of idle stations.
func (n *network) editStoredSpecs(edit func(*decision.Spec)) {
	for _, p := range n.processes {
		require.NoError(n.t, p.disk.ScanRecords(decision.ID{}, func(record decision.Record) bool {
			edit(&record.Spec)
			p.disk.WriteBatch(&decision.Batch{Records: []decision.Record{record}})
			return true
		}))
	}
}

func TestSecondRetryOfAnAttemptNeverSwitches(t *testing.T) {
	for name, first := range map[string]decision.Request{"no key": {}, "station key": {IdempotencyKey: "key"}, "centre key": centreRequest} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 3)
			a, b, shared := n.processes[0], n.processes[1], n.processes[2]
			retry := decision.Request{RetryOf: a.runVetoedAttempt(first, b, shared)}
			// The shared member is left out of the attempt between the first and the one that switches.
			between := a.runVetoedAttempt(retry, b)
			switched := a.runAttempt(decision.Request{RetryOf: between}, shared)
			_, err := shared.tryAttempt(retry, b)
			require.ErrorContains(t, err, "retry_of: decision "+switched.String()+" is an attempt of the same action")
			// This station has no record of the attempt that switched.
			b.requireRefusedRetry(retry.RetryOf, switched, shared)
			b.requireRefusedRetry(between, switched, shared)
			n.assertEventCounts(decision.EventExecute, 1, a, shared)
		})
	}
}

func TestExactlyOneOfSimultaneousAttemptsSwitches(t *testing.T) {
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

func TestRetryOfADuplicateAfterDiskLossNeverSwitches(t *testing.T) {
	n := startNetwork(t, 24)
	initiator, members := n.processes[1], n.processes[21:24]
	keyed := decision.Request{IdempotencyKey: "key"}
	first := initiator.runAttempt(keyed, members...)
	initiator = initiator.restartOn(recovery.NewEmptyDisk())
	// The members miss the whole catch-up, which would find the first decision.
	for _, isDark := range []bool{true, false} {
		for _, member := range members {
			member.isDark = isDark
		}
		n.runFor(11 * time.Minute)
	}
	initiator.isDark = true
	initiator.schedule(1200*time.Millisecond, func(clock.Now) { initiator.isDark = false })
	_, err := initiator.tryAttempt(keyed, members...)
	assertCode(t, err, decision.CodeTimeout)
	// A day after the loss, the initiator opens without an answer.
	n.wallOffset = 25 * time.Hour
	n.runFor(time.Minute)
	initiator.isDark = true
	initiator.schedule(1200*time.Millisecond, func(clock.Now) { initiator.isDark = false })
	repeat := initiator.openAttempt(keyed, members...)
	n.runFor(3 * time.Second)
	initiator.requireDuplicate(repeat, first)
	require.Equal(t, first, initiator.openAttempt(keyed, members...), "next repeat")
	n.runFor(3 * time.Second)
	for _, p := range []*process{initiator, members[0]} {
		_, err := p.tryAttempt(decision.Request{RetryOf: repeat, IdempotencyKey: "new key"}, members...)
		require.ErrorContains(t, err, "decision "+first.String()+" is an attempt of the same action")
	}
}

func TestCentreKeyHoldsAtEveryMember(t *testing.T) {
	for name, storedScope := range map[string]decision.KeyScope{"current format": decision.KeyScopeCentres, "format 2": decision.KeyScopeBoth} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4)
			added, initiator, member, shared := n.processes[0], n.processes[1], n.processes[2], n.processes[3]
			first := initiator.runAttempt(centreRequest, member, shared)
			n.editStoredSpecs(func(spec *decision.Spec) { spec.KeyScope = storedScope })
			initiator.isStopped = true
			require.Equal(t, first, member.openAttempt(centreRequest, initiator, shared), "repeat at another member")
			_, err := member.tryAttempt(centreRequest, shared)
			require.ErrorContains(t, err, "the key opened decision "+first.String())
			added.requireDuplicate(added.runAttempt(centreRequest, shared), first)
			n.assertEventCounts(decision.EventExecute, 1, member, shared)
		})
	}
}

func TestEqualKeysOfDifferentRequestsAtDifferentNodesAreDistinct(t *testing.T) {
	n, keyed := startNetwork(t, 3), decision.Request{IdempotencyKey: centreRequest.IdempotencyKey}
	runAttempts := func() []decision.ID {
		a, b, shared := n.processes[0], n.processes[1], n.processes[2]
		return []decision.ID{a.runAttempt(keyed, shared), b.runAttempt(keyed, shared), a.runAttempt(centreRequest, b, shared)}
	}
	first := runAttempts()
	require.Equal(t, first, runAttempts(), "repeats")
	n.assertEventCounts(decision.EventExecute, 3, n.processes[2])
}

func TestRetriesOfFormat2AreLinkedInBothDirections(t *testing.T) {
	n := startNetwork(t, 3)
	p := n.processes[0]
	runChain := func(id decision.ID) decision.ID {
		for range 3 {
			id = p.runVetoedAttempt(decision.Request{RetryOf: id}, n.processes...)
		}
		return id
	}
	root := runChain(decision.ID{})
	otherBranch := runChain(root)
	switched := p.runAttempt(decision.Request{RetryOf: runChain(root)}, n.processes...)
	n.editStoredSpecs(func(spec *decision.Spec) { spec.InheritedTag = decision.Tag{} })
	_, err := p.tryAttempt(decision.Request{RetryOf: otherBranch}, n.processes...)
	require.ErrorContains(t, err, switched.String())
}

func TestKeyOfARetryBelongsToItsAction(t *testing.T) {
	n := startNetwork(t, 3)
	a, b, shared := n.processes[0], n.processes[1], n.processes[2]
	retry := centreRequest
	retry.RetryOf = a.runVetoedAttempt(decision.Request{}, shared)
	switched := b.runAttempt(centreRequest, shared)
	a.runVetoedAttempt(retry, shared)
	a.requireDuplicate(a.runAttempt(decision.Request{RetryOf: retry.RetryOf}, shared), switched)
}

func TestYesWaitsForTheProofOfAnUncertainAttempt(t *testing.T) {
	for _, isProofReachable := range []bool{true, false} {
		n := startNetwork(t, 4)
		witness, shared, initiator := n.processes[1], n.processes[2], n.processes[3]
		request := decision.Request{RetryOf: witness.runVetoedAttempt(decision.Request{}, shared, initiator)}
		first := witness.runVetoedAttempt(request, shared)
		// The member has voted YES, has never heard of the NO, and has stopped asking.
		record, _, _ := shared.disk.FindRecord(first)
		record.Vote, record.Group, record.Reports = protocol.VoteYes, protocol.GroupUncertain, nil
		shared.disk.WriteBatch(&decision.Batch{Records: []decision.Record{record}})
		witness.isDark, n.deadline = true, time.Minute
		request.VoteTime = 20 * time.Second
		second := initiator.openAttempt(request, shared)
		n.runFor(3 * time.Second)
		view := shared.getView(second)
		require.Equal(t, []any{decision.StatusPending, protocol.VoteNone}, []any{view.Status, view.Vote}, "status and vote without the proof")
		witness.isDark = !isProofReachable
		n.runFor(n.deadline + settleTime)
		if isProofReachable {
			n.assertEventCounts(decision.EventExecute, 1, initiator, shared)
		} else {
			initiator.requireDuplicate(second, first)
		}
	}
}

// Every attempt repeats one centre key or retries an earlier attempt, and includes one member whose disk stays intact.
func TestRandomAttemptsAndFaultsSwitchAtMostOnce(t *testing.T) {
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
			initiator.requireDuplicate(initiator.runAttempt(decision.Request{RetryOf: first}, member), first)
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

func TestConflictingResultStopsARetryOfAnUnknownRetry(t *testing.T) {
	for name, request := range map[string]decision.Request{"no key": {}, "centre key": centreRequest} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 3)
			other, initiator, member := n.processes[0], n.processes[1], n.processes[2]
			first := initiator.runVetoedAttempt(request, member)
			second := initiator.runVetoedAttempt(decision.Request{RetryOf: first}, other)
			member.isDark = true
			_, err := finishCall(member, func(now clock.Now) (bool, error) {
				return false, member.ReportResult(now, first, decision.ResultSwitched)
			})
			assertCode(t, err, decision.CodeConflict)
			third := initiator.openAttempt(decision.Request{RetryOf: second}, member)
			member.isDark = false
			n.runFor(decisionDeadline)
			initiator.requireDuplicate(third, first)
		})
	}
}

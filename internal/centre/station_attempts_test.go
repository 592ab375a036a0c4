package centre_test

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
)

var centreRequest = decision.Request{IdempotencyKey: "key", KeyScope: decision.KeyScopeCentres}

func TestExactlyOneOfSimultaneousAttemptsSwitches(t *testing.T) {
	testutil.SkipIfShort(t)
	for gap := time.Duration(0); gap < 8*virtualLinkDelay; gap += 3 * time.Millisecond {
		for _, isRetry := range []bool{false, true} {
			runStations(t, 4, func(t *testing.T, f *virtualFleet) {
				request := centreRequest
				if isRetry {
					request = decision.Request{Vote: protocol.VoteYes, RetryOf: f.stations[0].runVetoedAttempt(decision.Request{}, f.stations...)}
				}
				for _, station := range f.stations[1:] {
					if _, err := station.tryAttempt(request, f.stations...); err != nil {
						f.requireCode(err, decision.CodeConflict)
					}
					f.runFor(gap)
				}
				f.runFor(attemptDeadline + alarmTime)
				f.requireEventCounts(decision.EventExecute, 1, f.stations...)
			})
		}
	}
}

// An action whose quorum has lost its disks has no further retry. Such a seed runs again with that quorum's disks kept, and only
// an action that has switched counts.
func TestRandomAttemptsAndFaultsSwitchAtMostOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	const seedCount = 60
	switchedCount := 0
	for seed := range uint64(seedCount) {
		hasSwitched, isUnavailable := runRandomAttempts(t, seed, true)
		if !hasSwitched && isUnavailable {
			hasSwitched, _ = runRandomAttempts(t, seed, false)
		}
		if hasSwitched {
			switchedCount++
		}
	}
	if switchedCount < seedCount*9/10 {
		t.Errorf("the action switched with %d of %d seeds, expected at least 90%%", switchedCount, seedCount)
	}
}

// runRandomAttempts opens attempts that each repeat one centre key or retry an earlier attempt, and include one member whose disk stays
// intact. Without canLoseQuorum, a restart replaces each disk loss that would complete that of a first group's quorum.
// isUnavailable means that a retry after the faults found no quorum, which requires such a loss.
func runRandomAttempts(t *testing.T, seed uint64, canLoseQuorum bool) (hasSwitched, isUnavailable bool) {
	runStations(t, 5, func(t *testing.T, f *virtualFleet) {
		random := rand.New(rand.NewPCG(seed, 18))
		running, ids := f.stations, []decision.ID{{}}
		// firstGroups has the members of each first attempt but running[0], which keeps its disk.
		var firstGroups [][2]*virtualNode
		isReplaced := map[*virtualNode]bool{}
		// isQuorumLost also counts the disk of further, which may be nil.
		isQuorumLost := func(further *virtualNode) bool {
			return slices.ContainsFunc(firstGroups, func(group [2]*virtualNode) bool {
				return (isReplaced[group[0]] || group[0] == further) && (isReplaced[group[1]] || group[1] == further)
			})
		}
		for step := range 25 {
			index := random.IntN(len(running))
			switch station := running[index]; random.IntN(8) {
			case 0:
				station.restartOn(station.disk)
			case 1:
				if index > 0 && (canLoseQuorum || !isQuorumLost(station)) {
					station.restartOn(newVirtualDisk())
					isReplaced[station] = len(ids) > 1
				} else if index > 0 {
					station.restartOn(station.disk)
				}
			case 2:
				station.cutLink(time.Hour)
				station.scheduleInput(time.Duration(random.IntN(12))*time.Second, func(clock.Now) { station.cutLink(0) })
			default:
				request := centreRequest
				if previous := ids[random.IntN(len(ids))]; !previous.IsZero() {
					request = decision.Request{RetryOf: previous, IdempotencyKey: []string{"", fmt.Sprint(step)}[random.IntN(2)]}
				}
				request.Vote = []protocol.Vote{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}[random.IntN(3)]
				other := running[1+random.IntN(len(running)-1)]
				if id, err := station.tryAttempt(request, running[0], other); err == nil {
					if ids = append(ids, id); request.RetryOf.IsZero() && station != other {
						firstGroups = append(firstGroups, [2]*virtualNode{station, other})
					}
				}
			}
			f.runFor([]time.Duration{0, virtualLinkDelay, time.Second, attemptDeadline / 2}[random.IntN(4)])
		}
		f.runFor(attemptDeadline + alarmTime)
		// With the faults over, one of these retries switches unless an earlier attempt may have.
		for _, id := range ids[1:] {
			_, err := running[0].tryAttempt(decision.Request{RetryOf: id}, running...)
			isUnavailable = isUnavailable || decision.GetErrorCode(err) == decision.CodeUnavailable
		}
		f.runFor(attemptDeadline + alarmTime)
		if hasSwitched = len(f.hasGo) > 0; len(f.hasGo) > 1 {
			t.Errorf("seed %d: %d attempts have GO, expected at most 1", seed, len(f.hasGo))
		}
		if isUnavailable && !hasSwitched && !isQuorumLost(nil) {
			t.Errorf("seed %d: a retry is unavailable although every quorum has a member with its disk", seed)
		}
	})
	return hasSwitched, isUnavailable
}

func TestMemberThatSwitchedRefusesARetryWithAFalseProof(t *testing.T) {
	for name, request := range map[string]decision.Request{"no key": {}, "centre key": centreRequest} {
		t.Run(name, func(t *testing.T) {
			runStations(t, 3, func(t *testing.T, f *virtualFleet) {
				initiator, member := f.stations[1], f.stations[2]
				first := initiator.runAttempt(request, member)
				record := decision.Record{Spec: initiator.getView(first).Spec, Group: protocol.GroupAllNoGo, Finished: true}
				record.Outcome = protocol.OutcomeNoGo
				initiator.writeBatch(&decision.Batch{Records: []decision.Record{record}})
				f.runFor(time.Minute)
				_, err := initiator.tryAttempt(decision.Request{RetryOf: first}, member)
				require.ErrorContains(t, err, "attempt "+first.String()+" of this action has switched")
			})
		})
	}
}

func TestRepeatAfterDiskLossWithSlowClocksRecoversGo(t *testing.T) {
	runStations(t, 4, func(t *testing.T, f *virtualFleet) {
		keyed := decision.Request{IdempotencyKey: "key"}
		initiator, member := f.stations[1], f.stations[2]
		// The neighbours' record of this decision shows that the initiator has had a disk.
		initiator.runAttempt(decision.Request{}, f.stations...)
		f.runFor(time.Minute)
		first := initiator.runAttempt(keyed, member)
		for _, station := range f.stations {
			station.clockOffset = -attemptDeadline - alarmTime - 10*time.Second
		}
		initiator.restartOn(newVirtualDisk())
		for range 60 {
			f.runFor(time.Second)
			_, _ = initiator.tryAttempt(keyed, member) // The station refuses the repeat until it has caught up.
		}
		require.Equal(t, decision.StatusGo, initiator.getView(first).Status, "status")
	})
}

// listMembers returns all stations but one, none of which relays for the others.
func (f *virtualFleet) listMembers() []*virtualNode {
	return slices.DeleteFunc(slices.Clone(f.stations), func(n *virtualNode) bool { return n.getStatus().IsRelay })[:len(f.stations)-1]
}

// runFailedAttempt runs a decision in which every member has GO and reports that it failed.
func (n *virtualNode) runFailedAttempt(members ...*virtualNode) decision.ID {
	for _, member := range members {
		member.result = decision.ResultFailed
	}
	id := n.runAttempt(decision.Request{}, members...)
	require.Equal(n.fleet.t, len(members), len(n.getView(id).FailedBy), "members that failed")
	for _, member := range members {
		member.result = decision.ResultSwitched
	}
	return id
}

func (n *virtualNode) reportConflictingSwitch(id decision.ID) {
	n.fleet.t.Helper()
	err := n.finishCall(func(now clock.Now) *engine.Call { return n.engine.ReportResult(now, id, decision.ResultSwitched) }).Err
	n.fleet.requireCode(err, decision.CodeConflict)
}

func TestConflictingResultAfterCommitStopsTheLevelsOrRaisesAnAlarm(t *testing.T) {
	testutil.SkipIfShort(t)
	// A left-out station tells the initiator, and levels go on while its message is in transit.
	for name, test := range map[string]struct {
		memberCount, informedIndex int
		maxFurtherLevels           protocol.Level
	}{"at a member": {3, 2, 1}, "at a left-out station": {2, 0, 4}} {
		t.Run(name, func(t *testing.T) {
			runStations(t, 4, func(t *testing.T, f *virtualFleet) {
				members := f.listMembers()
				outcomeCounts := map[decision.Status]int{}
				for trial := range 12 {
					first := members[0].runFailedAttempt(members...)
					retry := members[0].openAttempt(decision.Request{RetryOf: first}, members[:test.memberCount]...)
					var record decision.Record
					for hasGo := trial%2 == 0; record.Level == 0 || hasGo && record.Outcome != protocol.OutcomeGo; {
						f.runFor(virtualDiskDelay)
						record, _, _ = members[0].disk.FindRecord(retry)
						require.False(t, record.Outcome == protocol.OutcomeNoGo, "the retry has ended without GO")
					}
					members[2].reportConflictingSwitch(first)
					f.runFor(attemptDeadline + alarmTime)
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
		})
	}
}

func TestUnsavedConflictingResultStopsARetry(t *testing.T) {
	runStations(t, 3, func(t *testing.T, f *virtualFleet) {
		members := f.listMembers()
		station := members[0]
		first := station.runFailedAttempt(members...)
		request := decision.Request{Action: "close Q1", Members: []string{members[1].row.Name}, Vote: protocol.VoteYes, Rounds: 10, RetryOf: first}
		// The report and the retry are in one step, since the record has just been read.
		station.getView(first)
		call := station.finishCall(func(now clock.Now) *engine.Call {
			require.Equal(t, decision.CodeConflict, decision.GetErrorCode(station.engine.ReportResult(now, first, decision.ResultSwitched).Err))
			return station.engine.Open(now, request)
		})
		require.ErrorContains(t, call.Err, "attempt "+first.String()+" of this action has switched")
	})
}

func TestOneOfTwoRetriesWithDisjointGroupsSwitches(t *testing.T) {
	testutil.SkipIfShort(t)
	for gap := time.Duration(0); gap < 20*virtualLinkDelay; gap += 7 * time.Millisecond {
		runStations(t, 5, func(t *testing.T, f *virtualFleet) {
			members := f.listMembers()
			request := decision.Request{Action: "close Q1", Rounds: 10, Deadline: attemptDeadline, RetryOf: members[0].runVetoedAttempt(decision.Request{}, members...)}
			for _, group := range [][]*virtualNode{members[:2], members[2:]} {
				request := request
				request.Members = []string{group[1].row.Name}
				group[0].scheduleInput(0, func(now clock.Now) { group[0].engine.Open(now, request) })
				f.runFor(gap)
			}
			f.runFor(attemptDeadline + alarmTime)
			require.Equal(t, 1, members[0].eventCounts[decision.EventExecute]+members[2].eventCounts[decision.EventExecute], fmt.Sprint("retries that executed with a gap of ", gap))
		})
	}
}

// Groups are arbitrary, so most pairs of attempts share no member. One disk is lost in each run.
func TestRandomRetriesWithChangedGroupsSwitchAtMostOnce(t *testing.T) {
	testutil.SkipIfShort(t)
	const seedCount = 80
	switchedCount := 0
	for seed := range uint64(seedCount) {
		runStations(t, 8, func(t *testing.T, f *virtualFleet) {
			random := rand.New(rand.NewPCG(seed, 26))
			running, hasLostDisk := f.stations, false
			ids := []decision.ID{running[1].runVetoedAttempt(decision.Request{}, running[1:4+random.IntN(4)]...)}
			for range 30 {
				index := random.IntN(len(running))
				switch station := running[index]; random.IntN(10) {
				case 0:
					station.restartOn(station.disk)
				case 1:
					if !hasLostDisk {
						station.restartOn(newVirtualDisk())
						hasLostDisk = true
					}
				case 2:
					partitionCount := 1 + random.IntN(2)
					for _, station := range running {
						station.partition = random.IntN(partitionCount)
					}
				default:
					request := decision.Request{RetryOf: ids[random.IntN(len(ids))], Vote: []protocol.Vote{protocol.VoteYes, protocol.VoteNo}[random.IntN(2)]}
					if id, err := station.tryAttempt(request, running[random.IntN(len(running))]); err == nil {
						ids = append(ids, id)
					}
				}
				f.runFor([]time.Duration{0, virtualLinkDelay, time.Second, attemptDeadline}[random.IntN(4)])
			}
			f.runFor(attemptDeadline + alarmTime)
			if len(f.hasGo) > 1 {
				t.Errorf("seed %d: %d attempts have GO, expected at most 1", seed, len(f.hasGo))
			}
			switchedCount += len(f.hasGo)
		})
	}
	if switchedCount < seedCount/2 {
		t.Errorf("the action switched with %d of %d seeds, expected at least half", switchedCount, seedCount)
	}
}

// A pause of the process makes the timeouts for the votes and for the check due at once.
func TestUnclearedRetryWithMissingVotesEnds(t *testing.T) {
	runStations(t, 6, func(t *testing.T, f *virtualFleet) {
		members := f.listMembers()
		first := members[0].runVetoedAttempt(decision.Request{}, members...)
		retry := members[0].openAttempt(decision.Request{RetryOf: first, Deadline: time.Minute}, members[1])
		for _, station := range members[1:] {
			station.cutLink(time.Hour)
		}
		f.runFor(time.Second)
		time.Sleep(members[0].getView(retry).Spec.SettleAt - time.Second)
		f.runFor(time.Minute)
		require.Equal(t, protocol.GroupAllNoGo, members[0].getView(retry).Group, "group")
	})
}

func TestYesWaitsForTheProofOfAnUncertainAttempt(t *testing.T) {
	for _, isProofReachable := range []bool{true, false} {
		runStations(t, 4, func(t *testing.T, f *virtualFleet) {
			request := decision.Request{IdempotencyKey: "key"}
			witness, shared, initiator := f.stations[1], f.stations[2], f.stations[3]
			first := witness.runVetoedAttempt(request, shared)
			// The opening call was refused. The member has voted YES, has never heard of the NO, and has stopped asking.
			for station, edit := range map[*virtualNode]func(*decision.Record){
				witness: func(record *decision.Record) { record.Reason = decision.ReasonRefused },
				shared: func(record *decision.Record) {
					record.Vote, record.Group, record.Reports = protocol.VoteYes, protocol.GroupUncertain, nil
				},
			} {
				record, _, _ := station.disk.FindRecord(first)
				edit(&record)
				station.writeBatch(&decision.Batch{Records: []decision.Record{record}})
			}
			witness.cutLink(time.Hour)
			request.Deadline, request.VoteTime = time.Minute, 20*time.Second
			second := initiator.openAttempt(request, shared)
			f.runFor(3 * time.Second)
			view := shared.getView(second)
			require.Equal(t, []any{decision.StatusPending, protocol.VoteNone}, []any{view.Status, view.Vote}, "status and vote without the proof")
			if isProofReachable {
				witness.cutLink(0)
			}
			f.runFor(request.Deadline + alarmTime)
			if view = initiator.getView(second); isProofReachable {
				f.requireEventCounts(decision.EventExecute, 1, initiator, shared)
			} else {
				require.Equal(t, []any{decision.ReasonDuplicate, first.String()}, []any{view.Reason, view.Note}, "reason and note")
			}
		})
	}
}

func TestOnlyARetryWritesAnActionState(t *testing.T) {
	runStations(t, 3, func(t *testing.T, f *virtualFleet) {
		initiator := f.stations[1]
		initiator.runAttempt(decision.Request{}, f.stations...)
		initiator.runAttempt(decision.Request{IdempotencyKey: "one"}, f.stations...)
		vetoed := initiator.runVetoedAttempt(decision.Request{IdempotencyKey: "two"}, f.stations...)
		for expected := range 2 {
			for _, station := range f.stations {
				require.Equal(t, expected, len(station.disk.actions), "action states at station %d", station.row.ID)
			}
			if expected == 0 {
				initiator.runAttempt(decision.Request{RetryOf: vetoed}, f.stations...)
			}
		}
	})
}

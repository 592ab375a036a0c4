package centre_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func (f *virtualFleet) requireExecutionCount(expected int) {
	f.t.Helper()
	f.runFor(orderDuration)
	require.Equal(f.t, expected, len(f.executed), "number of executed decisions")
}

func (f *virtualFleet) requireCode(err error, expected decision.ErrorCode) {
	f.t.Helper()
	if decision.GetErrorCode(err) != expected {
		f.t.Fatalf("the error is %v, expected the code %s", err, expected)
	}
}

// openHiddenDecision leaves the decision of request at the first station alone, which is cut off until restoreFirstLink.
func (f *virtualFleet) openHiddenDecision(request decision.Request) {
	f.t.Helper()
	f.stations[0].cutAfterOpening = time.Hour
	_, err := f.tryOpen(f.centres[0], request)
	f.requireCode(err, "timeout")
}

func (f *virtualFleet) restoreFirstLink() { f.stations[0].cutLink(0) }

// runVetoedDecision returns once the veto of the last station has reached the others.
func (f *virtualFleet) runVetoedDecision(node operatorAPI, request decision.Request) decision.ID {
	f.t.Helper()
	last := f.stations[len(f.stations)-1]
	last.vote = protocol.VoteNo
	id := f.openDecision(node, request)
	f.runFor(time.Second)
	last.vote = protocol.VoteYes
	return id
}

func TestKeyOfAnEndedOrderOpensNothingAtAMemberThatWasDown(t *testing.T) {
	t.Parallel()
	for _, isCancelled := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			order := buildOrder(f.stations...)
			f.stations[0].stopProcess()
			first := f.openDecision(f.centres[0], order)
			if isCancelled {
				require.NoError(f.t, f.tryCancel(f.centres[0], first))
			}
			f.runFor(orderDuration)
			f.stations[0].startProcess()
			f.runFor(2 * time.Second)
			require.Equal(f.t, first, f.openDecision(f.centres[1], order), "repeat at the other centre")
			f.openDecision(f.stations[0], order)
			f.requireExecutionCount(0)
		})
	}
}

func TestCentreWithoutReportsFindsTheKeyAtAnyMember(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		order, otherCentre := buildOrder(f.stations...), f.nodes[len(f.nodes)-1]
		f.stations[0].stopProcess()
		otherCentre.cutLink(time.Hour)
		first := f.openDecision(f.centres[0], order)
		f.runFor(orderDuration)
		f.stations[0].startProcess()
		f.runFor(2 * time.Second)
		otherCentre.cutLink(0)
		require.Equal(f.t, first, f.openDecision(f.centres[1], order), "repeat at the other centre")
	})
}

func TestHiddenDecisionNeverSwitchesAfterItsRepeatHasEnded(t *testing.T) {
	t.Parallel()
	for _, isCancelled := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			order := buildOrder(f.stations...)
			if f.openHiddenDecision(order); isCancelled {
				require.NoError(f.t, f.tryCancel(f.centres[0], f.openDecision(f.centres[0], order)))
			} else {
				f.runVetoedDecision(f.centres[0], order)
			}
			f.restoreFirstLink()
			f.requireExecutionCount(0)
		})
	}
}

func TestHiddenDecisionAndItsRepeatSwitchOnce(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		order := buildOrder(f.stations...)
		f.openHiddenDecision(order)
		f.openDecision(f.centres[1], order)
		f.restoreFirstLink()
		f.requireExecutionCount(1)
	})
}

func TestHiddenDecisionNeverSwitchesAfterItsRepeatWasRefused(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			order, node := buildOrder(f.stations...), map[bool]operatorAPI{true: f.centres[1], false: f.stations[3]}[isAtCentre]
			order.Deadline, order.ExecuteAt = 0, time.Now().Add(order.Deadline)
			f.openHiddenDecision(order)
			_, err := f.tryOpen(node, order)
			f.requireCode(err, decision.CodeInfeasible)
			f.restoreFirstLink()
			f.requireExecutionCount(0)
			// The refusal has left the key free.
			f.openDecision(node, buildOrder(f.stations...))
			f.requireExecutionCount(1)
		})
	}
}

func TestSameKeyActionAndGroupAreOneActionAtEveryNode(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		order := buildOrder(f.stations...)
		first := f.openDecision(f.stations[0], order)
		for _, node := range []operatorAPI{f.stations[1], f.centres[0]} {
			f.requireExecutionCount(1)
			require.Equal(f.t, first, f.openDecision(node, order), "repeat")
		}
		order.Action = "open tie 14"
		f.openDecision(f.stations[1], order)
		f.requireExecutionCount(2)
	})
}

func TestOtherCentreRefusesAUsedKeyForADisjointGroup(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		f.openDecision(f.centres[0], buildOrder(f.stations[:2]...))
		f.runFor(time.Second)
		_, err := f.tryOpen(f.centres[1], buildOrder(f.stations[2:]...))
		f.requireCode(err, decision.CodeConflict)
	})
}

func TestRepeatReturnsItsDecisionAfterAMemberHasLeftTheFleet(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		atStation, atCentre := buildOrder(f.stations...), buildOrder(f.stations...)
		atCentre.IdempotencyKey = "order-8"
		stationID, centreID := f.openDecision(f.stations[1], atStation), f.openDecision(f.centres[0], atCentre)
		f.requireExecutionCount(2)
		f.replaceFleet(slices.Delete(slices.Clone(f.fleet.Stations()), 3, 4), f.stations[:3])
		repeats := []decision.ID{f.openDecision(f.stations[1], atStation), f.openDecision(f.centres[0], atCentre), f.openDecision(f.centres[1], atCentre)}
		require.Equal(f.t, []decision.ID{stationID, centreID, centreID}, repeats, "repeats")
	})
}

func TestRepeatAfterADiskLossNeedsTheAnswerOfAMember(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator, order := f.stations[2], buildOrder(f.stations[2:]...)
		first := f.openDecision(initiator, order)
		f.requireExecutionCount(1)
		f.stations[3].cutLink(20 * time.Second)
		f.stations[4].cutLink(20 * time.Second)
		for _, centre := range f.nodes[len(f.stations):] {
			centre.cutLink(20 * time.Second) // It would restore the decision.
		}
		initiator.disk = newVirtualDisk()
		initiator.startProcess()
		f.runFor(5 * time.Second)
		_, err := f.tryOpen(initiator, order)
		f.requireCode(err, "timeout")
		f.runFor(orderDuration)
		require.Equal(f.t, first, f.openDecision(initiator, order), "repeat")
	})
}

func TestEveryNodeFindsTheRetryThatSwitched(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		retry, nodes := buildOrder(f.stations[1:]...), []operatorAPI{f.stations[0], f.stations[1], f.centres[0]}
		retry.RetryOf, retry.IdempotencyKey = f.runVetoedDecision(f.stations[0], buildOrder(f.stations...)), "order-7-b"
		requireAttempt := func(expected decision.ID) {
			for _, node := range nodes {
				attempt, err := f.findSwitchingAttempt(node, retry.RetryOf)
				require.NoError(f.t, err)
				require.Equal(f.t, expected, attempt, "attempt that may switch")
			}
		}
		requireAttempt(decision.ID{})
		switched := f.openDecision(f.stations[1], retry)
		f.requireExecutionCount(1)
		requireAttempt(switched)
	})
}

func TestLeftOutMemberHasNoProofWhileTheGroupOfTheRetryIsSilent(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		leftOut := f.stations[2]
		first := f.runVetoedDecision(leftOut, buildOrder(f.stations...))
		f.openDecision(f.stations[1], buildExplicitRetry(first, f.stations[:2]...))
		f.requireExecutionCount(1)
		leftOut.cutLink(time.Hour)
		_, err := f.findSwitchingAttempt(leftOut, first)
		f.requireCode(err, "timeout")
	})
}

func TestCentreHasNoProofAboutAnActionWhileEveryMemberIsSilent(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		vetoed := f.runVetoedDecision(f.centres[0], buildOrder(f.stations...))
		f.runFor(orderDuration)
		f.nodes[len(f.stations)].cutLink(time.Hour)
		_, err := f.findSwitchingAttempt(f.centres[0], vetoed)
		f.requireCode(err, "timeout")
	})
}

func TestRepeatOfADuplicateLeavesTheDiskTrusted(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator, order := f.stations[1], buildOrder(f.stations...)
		id := f.runVetoedDecision(initiator, order)
		f.runFor(orderDuration)
		unrelated := f.openDecision(f.stations[0], decision.Request{Action: "open tie 9", Members: order.Members, Rounds: 10, Deadline: 30 * time.Second, RideThrough: 20 * time.Second})
		f.runFor(15 * time.Second)
		// The initiator had one member's NO as a duplicate before another member's veto.
		record, lostBefore := initiator.disk.records[id], initiator.disk.lostBefore
		record.Reason = decision.ReasonDuplicate
		initiator.disk.records[id] = record
		initiator.startProcess()
		f.runFor(5 * time.Second)
		require.Equal(f.t, id, f.openDecision(initiator, order), "repeat")
		f.runFor(time.Second)
		require.Equal(f.t, lostBefore, initiator.disk.lostBefore, "time of the last disk loss")
		f.requireExecutionCount(1)
		require.Equal(f.t, decision.ResultSwitched, f.getView(initiator, unrelated).Result, "result of an unrelated decision")
	})
}

func TestRefusalFreesItsKeyAtAMemberThatVetoedFirst(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator, order := f.stations[1], buildOrder(f.stations...)
		id := f.runVetoedDecision(initiator, order)
		f.runFor(orderDuration)
		record := initiator.disk.records[id]
		record.Reason = decision.ReasonRefused
		initiator.disk.records[id] = record
		f.openDecision(initiator, order)
		f.requireExecutionCount(1)
	})
}

func TestKeysWithEqualIDSuffixesAreNoRepeat(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		for index, node := range []operatorAPI{f.stations[1], f.centres[0]} {
			order := buildOrder(f.stations[index:]...)
			order.IdempotencyKey = "order-a52ae7e0a777"
			first := f.openDecision(node, order)
			order.IdempotencyKey = "order-c0ca3d2d06e3"
			require.True(f.t, hasKey(first, order.IdempotencyKey), "equality of the suffixes")
			_, err := f.tryOpen(node, order)
			f.requireCode(err, decision.CodeConflict)
		}
	})
}

func TestRepeatAtAnotherNodeSurvivesTheRenameOrRemovalOfItsInitiator(t *testing.T) {
	t.Parallel()
	for _, isRemoved := range []bool{false, true} {
		runVirtualFleet(t, 4, func(f *virtualFleet) {
			order, rows := buildOrder(f.stations...), slices.Clone(f.fleet.Stations())
			first := f.openDecision(f.stations[3], order)
			f.requireExecutionCount(1)
			if rows[3].Name = "renamed"; isRemoved {
				rows = slices.Delete(rows, 3, 4)
			}
			f.replaceFleet(rows, f.stations[:3])
			require.Equal(f.t, []decision.ID{first, first}, []decision.ID{f.openDecision(f.stations[1], order), f.openDecision(f.centres[0], order)}, "repeats")
		})
	}
}

func TestEveryNodeDistinguishesARepeatFromOtherTerms(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		for index, terms := range []decision.Request{
			{}, {Rounds: 20}, {MaxRisk: 0.03}, {Deadline: 10*time.Minute + 1}, {Rounds: 10, Deadline: time.Minute}, {MaxRisk: 0.02, Deadline: time.Minute},
			{ExecuteAt: time.Now().Add(30*time.Minute + 1)}, {CancelTime: new(3*time.Second + 1), RideThrough: time.Second},
		} {
			for _, terms.Timing = range []decision.Timing{"", decision.TimingEarliest} {
				terms.Members, terms.Action, terms.IdempotencyKey = buildOrder(f.stations...).Members, "close tie 14", fmt.Sprint(index, terms.Timing)
				first, other := f.openDecision(f.stations[0], terms), terms
				other.Deadline, other.ExecuteAt = 0, time.Now().Add(20*time.Minute)
				f.runFor(10 * time.Second)
				for _, node := range []operatorAPI{f.stations[1], f.centres[0]} {
					_, err := f.tryOpen(node, other)
					f.requireCode(err, decision.CodeConflict)
					require.Equal(f.t, first, f.openDecision(node, terms), "repeat with the key "+terms.IdempotencyKey)
				}
			}
		}
	})
}

// replaceFleet gives the centres and stations a fleet of rows.
func (f *virtualFleet) replaceFleet(rows []fleet.Station, stations []*virtualNode) {
	f.t.Helper()
	next, err := fleet.New(rows)
	require.NoError(f.t, err)
	f.mutex.Lock()
	f.fleet = next
	f.mutex.Unlock()
	for _, station := range stations {
		station.startCall(func(now clock.Now) error { return station.engine.SetFleet(now, next, makeVirtualKey(station.row.ID)) })
	}
}

package centre_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// slowTowerTest has a vetoed decision of two members in a tower whose clocks are then set back, and of one in another tower.
type slowTowerTest struct {
	*virtualFleet
	slowTower, slowMembers []*virtualNode
	initiator, added       *virtualNode
	first                  decision.ID
}

func runSlowTowerTest(t *testing.T, test func(s *slowTowerTest)) {
	runVirtualFleet(t, 8, func(f *virtualFleet) {
		rows := slices.Clone(f.fleet.Stations())
		for index := range f.stations {
			rows[index].Tower = fleet.Tower{Name: fmt.Sprint("tower ", index/4)}
		}
		f.replaceFleet(rows, f.nodes)
		for _, station := range f.stations {
			station.clockID = 1
			station.startProcess()
		}
		f.runFor(orderDuration)
		s := &slowTowerTest{virtualFleet: f, slowTower: f.stations[:4], slowMembers: f.stations[2:4:4], initiator: f.stations[7], added: f.stations[6]}
		s.first = f.runVetoedDecision(s.initiator, buildOrder(append(s.slowMembers, s.initiator)...))
		s.setClockOffset(-4 * time.Second)
		f.runFor(orderDuration)
		test(s)
	})
}

func (s *slowTowerTest) setClockOffset(offset time.Duration) {
	for _, station := range s.slowTower {
		station.clockOffset = offset
	}
}

// cancelHiddenRetry cancels the action at node while a retry of the initiator and others is known only at the former.
func (s *slowTowerTest) cancelHiddenRetry(node operatorAPI, others ...*virtualNode) decision.ID {
	s.initiator.cutAfterOpening = 12 * time.Second
	retry := s.openDecision(s.initiator, buildExplicitRetry(s.first, append(others, s.initiator)...))
	s.runFor(200 * time.Millisecond)
	s.slowMembers[0].extraSyncTime, s.slowMembers[1].extraSyncTime = 20*time.Millisecond, 20*time.Millisecond
	require.NoError(s.t, s.tryCancel(node, s.first))
	if _, isStation := node.(*virtualNode); !isStation {
		s.stations[4].startProcess() // The initiator's relay drops the call that it holds.
	}
	return retry
}

func TestCancellationInASlowTowerCoversAnEarlierRetry(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		for _, leavesTowerOut := range []bool{true, false} {
			t.Run(fmt.Sprint(isAtCentre, leavesTowerOut), func(t *testing.T) {
				t.Parallel()
				runSlowTowerTest(t, func(s *slowTowerTest) {
					node := map[bool]operatorAPI{true: s.centres[0], false: s.slowMembers[0]}[isAtCentre]
					if leavesTowerOut {
						s.cancelHiddenRetry(node, s.added)
					} else {
						s.cancelHiddenRetry(node, s.slowMembers...)
					}
					s.setClockOffset(0) // With the error, the retry ends as NO-GO.
					s.requireExecutionCount(0)

					later := buildExplicitRetry(s.first, append(s.slowMembers, s.initiator)...)
					later.IdempotencyKey = "order-7-c"
					s.openDecision(s.initiator, later)
					s.requireExecutionCount(1)
				})
			})
		}
	}
}

// restartSlowMembers makes the members' monotonic clock a new one if isReboot.
func (s *slowTowerTest) restartSlowMembers(isReboot bool) {
	for _, member := range s.slowMembers {
		if isReboot {
			member.clockID++
		}
		member.startProcess()
	}
}

func buildAutomaticRetryOf(id decision.ID, members ...*virtualNode) decision.Request {
	request := buildOrder(members...)
	request.RetryOf, request.IdempotencyKey = id, decision.FormatAutomaticRetryKey(id.String())
	return request
}

func TestCancellationInASlowTowerCoversAnAutomaticRetryAfterARestart(t *testing.T) {
	t.Parallel()
	for variant := range 8 {
		isReboot, isCorrectedFirst, leavesTowerOut := variant&1 != 0, variant&2 != 0, variant&4 != 0
		t.Run(fmt.Sprint(isReboot, isCorrectedFirst, leavesTowerOut), func(t *testing.T) {
			t.Parallel()
			runSlowTowerTest(t, func(s *slowTowerTest) {
				others := map[bool][]*virtualNode{true: {s.added}, false: s.slowMembers}[leavesTowerOut]
				retry := s.cancelHiddenRetry(s.slowMembers[0], others...)
				if isCorrectedFirst {
					s.setClockOffset(0)
				}
				s.restartSlowMembers(isReboot)
				s.runFor(time.Second)
				s.setClockOffset(0)
				s.requireExecutionCount(0)
				_, _, _ = s.initiator.Open(s.t.Context(), buildAutomaticRetryOf(retry, append(others, s.initiator)...)) // It can be refused.
				s.requireExecutionCount(0)

				group := append(s.slowMembers, s.initiator)
				later := buildExplicitRetry(s.first, group...)
				later.IdempotencyKey = "order-7-c"
				s.openDecision(s.initiator, buildAutomaticRetryOf(s.runVetoedDecision(s.initiator, later), group...))
				s.requireExecutionCount(1)
			})
		})
	}
}

func TestAutomaticRetryOfARequestAfterACorrectedCancellationRunsAfterAProcessRestart(t *testing.T) {
	t.Parallel()
	runSlowTowerTest(t, func(s *slowTowerTest) {
		require.NoError(s.t, s.tryCancel(s.slowMembers[0], s.first))
		s.setClockOffset(0)
		s.runFor(orderDuration)
		group := append(s.slowMembers, s.initiator)
		retry := s.runVetoedDecision(s.initiator, buildExplicitRetry(s.first, group...))
		s.restartSlowMembers(false)
		s.runFor(orderDuration)
		s.openDecision(s.initiator, buildAutomaticRetryOf(retry, group...))
		s.requireExecutionCount(1)
	})
}

func TestCorrectionOfASlowTowerDoesNotMoveACancellationFromARightClock(t *testing.T) {
	t.Parallel()
	runSlowTowerTest(t, func(s *slowTowerTest) {
		s.setClockOffset(-time.Hour)
		s.runFor(orderDuration)
		require.NoError(s.t, s.tryCancel(s.initiator, s.first))
		s.setClockOffset(0)
		s.runFor(orderDuration)
		s.openDecision(s.initiator, buildExplicitRetry(s.first, append(s.slowMembers, s.initiator)...))
		s.requireExecutionCount(1)
	})
}

func TestCancellationOfAStoppedMemberInASlowTowerCoversAnEarlierRetry(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-1500 * time.Millisecond, -4 * time.Second, -20 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			runSlowTowerTest(t, func(s *slowTowerTest) {
				s.setClockOffset(0)
				s.runFor(orderDuration)
				canceller, kept := s.slowMembers[1], s.stations[5:8:8]
				order := buildOrder(append(kept, canceller)...)
				order.IdempotencyKey = "order-8"
				first := s.runVetoedDecision(s.initiator, order)
				s.setClockOffset(offset)
				s.runFor(orderDuration)

				s.initiator.cutAfterOpening = 12 * time.Second
				s.openDecision(s.initiator, buildExplicitRetry(first, kept...))
				s.runFor(200 * time.Millisecond)
				require.NoError(s.t, s.tryCancel(canceller, first))
				canceller.stopProcess()
				s.setClockOffset(0)
				s.requireExecutionCount(0)
			})
		})
	}
}

func TestRetryAfterACancellationWithAWrongClockSwitches(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-4 * time.Second, 4 * time.Second, time.Hour} {
		for _, isAtCentre := range []bool{true, false} {
			t.Run(fmt.Sprint(offset, isAtCentre), func(t *testing.T) {
				t.Parallel()
				runSlowTowerTest(t, func(s *slowTowerTest) {
					s.setClockOffset(offset)
					s.runFor(orderDuration)
					require.NoError(s.t, s.tryCancel(map[bool]*virtualNode{true: s.slowMembers[0], false: s.initiator}[offset < 0], s.first))
					s.setClockOffset(0)
					s.runFor(orderDuration) // The members measure the corrected clocks.
					node := map[bool]operatorAPI{true: s.centres[0], false: s.initiator}[isAtCentre]
					s.openDecision(node, buildExplicitRetry(s.first, append(s.slowMembers, s.initiator)...))
					s.requireExecutionCount(1)
				})
			})
		}
	}
}

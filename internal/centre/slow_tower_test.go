package centre_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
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

package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestReplacedDatabaseIsIncompleteUntilEveryStationHasRefilledIt(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, restartsOthers := range map[string]bool{"a receipt shows the loss": false, "an old decision shows the loss": true} {
		t.Run(name, func(t *testing.T) {
			runVirtualFleet(t, 4, func(f *virtualFleet) {
				reachable, cutOff := f.stations[:2], f.stations[2:]
				f.openDecision(reachable[0], buildOrder(reachable...))
				f.openDecision(cutOff[0], buildOrder(cutOff...))
				f.runFor(orderDuration + 20*time.Second)
				for index := range 2 {
					if cutOff[index].cutLink(2 * time.Minute); restartsOthers {
						reachable[index].startProcess()
					}
				}
				f.startCentre(f.nodes[4])
				intact, replaced := f.centres[1], f.centres[2]
				require.ErrorIs(t, replaced.CheckHistory(decision.ID{}, decision.ID{}), decision.ErrHistoryCheckPending, "before any report")

				f.runFor(20 * time.Second)
				require.ErrorIs(t, replaced.CheckHistory(decision.ID{}, decision.ID{}), centre.ErrRefilling, "before any station is silent")
				f.runFor(70 * time.Second)
				require.NoError(t, intact.CheckHistory(decision.ID{}, decision.ID{}), "silent stations alone")
				err := replaced.CheckHistory(decision.ID{}, decision.ID{})
				require.ErrorContains(t, err, "2 stations (s3,s4)")
				require.NotErrorIs(t, err, decision.ErrHistoryCheckPending)
				require.NoError(t, replaced.CheckHistory(decision.GetLowestID(time.Now().Add(-time.Minute)), decision.ID{}), "a range after the loss")

				f.runFor(time.Minute)
				require.NoError(t, replaced.CheckHistory(decision.ID{}, decision.ID{}), "after the refill")
				views, err := replaced.List(t.Context(), decision.ID{}, 10, false)
				require.NoError(t, err)
				require.Len(t, views, 2)
			})
		})
	}
}

func TestCentreThatIsCutOffIsIncomplete(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		require.NoError(t, f.centres[0].CheckHistory(decision.ID{}, decision.ID{}), "a new fleet")
		f.nodes[2].cutLink(time.Minute)
		f.runFor(50 * time.Second)
		require.ErrorContains(t, f.centres[0].CheckHistory(decision.ID{}, decision.ID{}), "every station is silent")
		f.runFor(time.Minute)
		require.NoError(t, f.centres[0].CheckHistory(decision.ID{}, decision.ID{}), "after the outage")
	})
}

func TestListShowsMembersOfADecisionWhoseInitiatorTheFleetFileLacks(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator := f.stations[0]
		older, err := fleet.New(f.fleet.Stations()[1:])
		require.NoError(t, err)
		f.mutex.Lock()
		f.fleet = older
		f.mutex.Unlock()
		f.nodes[3].startProcess()
		f.openDecision(initiator, buildOrder(f.stations...))
		var views []decision.View
		for range orderDuration/time.Second + 10 {
			f.runFor(time.Second)
			views, err = f.centres[0].List(t.Context(), decision.ID{}, 10, false)
			require.NoError(t, err)
			for _, view := range views {
				require.Len(t, view.Spec.Members, 3)
			}
		}
		require.Len(t, views, 1)
	})
}

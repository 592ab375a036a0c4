package centre_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// checkExport repeats the check of a station's whole history as an export does.
func (n *virtualNode) checkExport() error {
	err := decision.ErrHistoryCheckPending
	for attempt := 0; attempt < 100 && errors.Is(err, decision.ErrHistoryCheckPending); attempt++ {
		n.scheduleInput(0, func(now clock.Now) { err = n.engine.CheckHistory(now, decision.ID{}, decision.ID{}, true) })
		n.fleet.runFor(50 * time.Millisecond)
	}
	return err
}

// The neighbors are as new as the lost disk, and the centre that answers has no report of the decision.
func TestExportInANewFleetWaitsForTheHolderDespiteACentresListing(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 19 * time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runVirtualFleet(t, 8, func(f *virtualFleet) {
				station, holder := f.stations[0], f.stations[4]
				f.dropReports()
				f.nodes[9].cutLink(time.Hour)
				holder.vote = protocol.VoteNo
				id := f.openDecision(station, buildOrder(station, holder))
				f.runFor(time.Second)
				for _, other := range f.stations[1:] {
					if other != holder {
						other.replaceDisk()
					}
				}
				station.disk = newVirtualDisk()
				station.disk.historyGap = &decision.HistoryGap{}
				station.startProcess()
				f.runFor(delay)
				require.ErrorContains(t, station.checkExport(), id.String())
			})
		})
	}
}

// rollBackCentre restores a snapshot of the first centre's disk in place. s3 and s4 have made a decision since, and are cut off.
// s1 and s2 have restarted, so no receipt shows the loss. The snapshot follows silence in which s3 and s4 were cut off too.
func (f *virtualFleet) rollBackCentre(silence time.Duration) (node *virtualNode, disk *vfs.MemFS) {
	node, disk = f.nodes[4], vfs.NewCrashableMem()
	reachable, cutOff := f.stations[:2], f.stations[2:]
	f.startCentreOnDisk(node, disk)
	f.runFor(time.Minute)
	for _, station := range cutOff {
		station.cutLink(silence)
	}
	f.runFor(silence)
	snapshot := disk.CrashClone(vfs.CrashCloneCfg{})
	f.runFor(silence)
	f.openDecision(cutOff[0], buildOrder(cutOff...))
	f.runFor(orderDuration + 20*time.Second)
	require.Equal(f.t, 1, node.countListedDecisions(), "decisions before the rollback")
	for index := range 2 {
		cutOff[index].cutLink(time.Hour)
		reachable[index].startProcess()
	}
	f.startCentreOnDisk(node, snapshot)
	return node, snapshot
}

func (n *virtualNode) countListedDecisions() int {
	views, err := n.centre.List(n.fleet.t.Context(), decision.ID{}, 10, false)
	require.NoError(n.fleet.t, err)
	return len(views)
}

func TestExportAtARolledBackCentreFailsUntilTheSilentStationsReturn(t *testing.T) {
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		node, disk := f.rollBackCentre(0)
		// The second start finds the alarms of the silent stations on its disk.
		for range 2 {
			for range 480 {
				require.Error(t, node.centre.CheckHistory(decision.ID{}, decision.ID{}), "at %v", f.getNow().Mono)
				f.runFor(250 * time.Millisecond)
			}
			err := node.centre.CheckHistory(decision.ID{}, decision.ID{})
			require.ErrorContains(t, err, "2 stations (s3,s4)")
			require.NotErrorIs(t, err, decision.ErrHistoryCheckPending)
			require.Error(t, node.centre.CheckHistory(decision.GetLowestID(time.Now().Add(-time.Minute)), decision.ID{}), "a range in their silence")
			f.startCentreOnDisk(node, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		for _, station := range f.stations {
			station.cutLink(0)
		}
		f.runFor(time.Minute)
		require.NoError(t, node.centre.CheckHistory(decision.ID{}, decision.ID{}), "after their return")
		require.Equal(t, 1, node.countListedDecisions(), "decisions after their return")
	})
}

// Two silent stations may have switched together, and one alone cannot have.
func TestExportFailsOnlyWhileSilentStationsCanFormAGroup(t *testing.T) {
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		node, disk := f.nodes[5], vfs.NewCrashableMem()
		f.startCentreOnDisk(node, disk)
		f.runFor(time.Minute)
		f.stations[4].stopProcess()
		f.runFor(2 * time.Minute)
		require.NoError(t, node.centre.CheckHistory(decision.ID{}, decision.ID{}), "with one silent station")
		f.stations[3].stopProcess()
		for _, restartsCentre := range []bool{false, true} {
			if restartsCentre {
				f.startCentreOnDisk(node, disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			f.runFor(2 * time.Minute)
			err := node.centre.CheckHistory(decision.ID{}, decision.ID{})
			require.ErrorContains(t, err, "2 stations (s4,s5) are silent")
			require.NotErrorIs(t, err, decision.ErrHistoryCheckPending)
			require.NoError(t, node.centre.CheckHistory(decision.ID{}, decision.GetLowestID(time.Now().Add(-2*time.Hour))), "a range before the silence")
		}
		f.stations[3].startProcess()
		f.runFor(time.Minute)
		require.NoError(t, node.centre.CheckHistory(decision.ID{}, decision.ID{}), "after the return of one")
	})
}

// The centre has the same disk and messages as if those stations had stayed dead.
func TestExportAtARolledBackCentreFailsForStationsThatWereSilentInTheSnapshot(t *testing.T) {
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		node, _ := f.rollBackCentre(time.Minute)
		f.runFor(2 * time.Minute)
		require.Zero(t, node.countListedDecisions(), "decisions after the rollback")
		require.ErrorContains(t, node.centre.CheckHistory(decision.ID{}, decision.ID{}), "2 stations (s3,s4)")
	})
}

package centre_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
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

func TestKnownIssueExportAtARolledBackCentreLacksDecisionsOfSilentStations(t *testing.T) {
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		node, disk := f.nodes[4], vfs.NewCrashableMem()
		f.startCentreOnDisk(node, disk)
		f.runFor(time.Minute)
		snapshot := disk.CrashClone(vfs.CrashCloneCfg{})
		reachable, cutOff := f.stations[:2], f.stations[2:]
		f.openDecision(cutOff[0], buildOrder(cutOff...))
		f.runFor(orderDuration + 20*time.Second)
		countDecisions := func() int {
			views, err := node.centre.List(t.Context(), decision.ID{}, 10, false)
			require.NoError(t, err)
			return len(views)
		}
		require.Equal(t, 1, countDecisions(), "decisions before the rollback")
		for index := range 2 {
			cutOff[index].cutLink(time.Hour)
			reachable[index].startProcess()
		}
		f.startCentreOnDisk(node, snapshot)
		f.runFor(2 * time.Minute)
		var violation error
		if node.centre.CheckHistory(decision.ID{}, decision.ID{}) == nil && countDecisions() == 0 {
			violation = errors.New("the export succeeds without a decision that the centre had stored")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

package centre_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

var narrowLink = fleet.Link{Rate: 64 * fleet.Kbit, Delay: virtualLinkDelay / 2}

// countMissingDecisions counts those that a station holds, that are older than minAge, and that the centre does not list.
func (n *virtualNode) countMissingDecisions(minAge time.Duration) (missingCount int) {
	views, err := n.centre.List(n.fleet.t.Context(), decision.ID{}, 10_000, false)
	require.NoError(n.fleet.t, err)
	for _, station := range n.fleet.stations {
		for id := range station.disk.records {
			_, isListed := slices.BinarySearchFunc(views, id, func(view decision.View, id decision.ID) int { return decision.CompareIDs(view.Spec.ID, id) })
			if !isListed && time.Since(id.CreatedAt()) > minAge {
				missingCount++
			}
		}
	}
	return missingCount
}

// requireHonestExport returns whether an export would succeed.
func (n *virtualNode) requireHonestExport() (isComplete bool) {
	n.fleet.t.Helper()
	if isComplete = n.centre.CheckHistory(decision.ID{}, decision.ID{}) == nil; isComplete {
		require.Zero(n.fleet.t, n.countMissingDecisions(65*time.Second), "old decisions that a successful export lacks")
	}
	return isComplete
}

func TestExportSucceedsUnderLoadOnlyWithEveryOldDecision(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for interval, expectsSuccess := range map[time.Duration]bool{time.Second: true, 50 * time.Millisecond: false} {
		runNodes(t, 3, 2, narrowLink, func(f *virtualFleet) {
			f.runFor(15 * time.Second)
			hasAlwaysSucceeded := true
			for range 28 {
				f.runTestDecisions(interval, 5*time.Second)
				hasAlwaysSucceeded = f.nodes[3].requireHonestExport() && hasAlwaysSucceeded
			}
			require.Equal(t, expectsSuccess, hasAlwaysSucceeded, "every export has succeeded with a decision in each %v", interval)
		})
	}
}

func TestExportWaitsForTheBacklogOfOneStation(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		station, node := f.stations[0], f.nodes[3]
		station.cutLink(80 * time.Second)
		request := decision.Request{Action: "commissioning", Test: true, Rounds: 10, Members: []string{"s1", "s2"}}
		for range 60 {
			station.scheduleInput(0, func(now clock.Now) { station.engine.Open(now, request) })
			f.runFor(50 * time.Millisecond)
		}
		f.runFor(70 * time.Second)
		for len(node.centre.Stations.ListStationAlarms()[client.AlarmSilent]) > 0 {
			f.runFor(10 * time.Millisecond)
		}
		require.NotZero(t, node.countMissingDecisions(time.Minute), "decisions in the backlog")
		require.False(t, node.requireHonestExport())
		f.runFor(30 * time.Second)
		require.True(t, node.requireHonestExport())
	})
}

func TestGetIsCurrentWhileOthersReadTheDecision(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		f.dropReports()
		f.stations[2].vote = protocol.VoteNone
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runCall(func(ctx context.Context) {
			var reads sync.WaitGroup
			for range 5 {
				reads.Go(func() {
					view, err := f.centres[0].Get(ctx, id)
					assert.Equal(t, []any{decision.StatusPending, nil}, []any{view.Status, err}, "a simultaneous first read")
				})
			}
			reads.Wait()
		})
		require.NoError(t, f.tryCancel(f.stations[0], id))
		require.Equal(t, decision.StatusNoGo, f.getView(f.centres[0], id).Status, "the read just after the cancellation")
	})
}

func (n *virtualNode) listAlarmHistory(alarmType client.AlarmType) (entries []database.HistoryEntry) {
	_, err := n.centre.Alarms.ScanAlarmHistory(database.HistorySpan{}, func(entry database.HistoryEntry) bool {
		if entry.StationAlarm.Type == alarmType || entry.Summary != nil && entry.Summary.Alarms[entry.Number-1].Type.String() == string(alarmType) {
			entries = append(entries, entry)
		}
		return true
	})
	require.NoError(n.fleet.t, err)
	return entries
}

func TestRestartOfTheCentreOrAControllerEndsNoAlarm(t *testing.T) {
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		rows, node, disk := slices.Clone(f.fleet.Stations()), f.nodes[4], vfs.NewCrashableMem()
		for index := range 3 {
			rows[index+1].Tower = fleet.Tower{Name: "north", Rate: fleet.Mbit}
		}
		f.replaceFleet(rows, nil)
		f.startCentreOnDisk(node, disk)
		report := newEquipmentReport(300)
		report.Devices[0].Fault = "no answer"
		f.stations[0].reportEquipment(report)
		f.runFor(2 * time.Minute)
		for _, station := range f.stations[1:] {
			station.cutLink(time.Hour)
		}
		for node.listAlarmHistory(client.AlarmTowerSilent) == nil {
			f.runFor(time.Second)
		}
		node.startProcess()
		f.startCentreOnDisk(node, disk.CrashClone(vfs.CrashCloneCfg{}))
		f.runFor(2 * time.Minute)
		for _, isConnected := range []bool{false, true} {
			f.stations[0].scheduleInput(0, func(now clock.Now) { f.stations[0].engine.SetControllerConnected(now, isConnected) })
			f.runFor(5 * time.Second)
		}
		for _, alarmType := range []client.AlarmType{client.AlarmTowerSilent, client.AlarmDeviceUnreadable} {
			history := node.listAlarmHistory(alarmType)
			require.Len(t, history, 1, alarmType)
			require.Zero(t, history[0].StationAlarm.EndedAt, alarmType)
		}
		report.Devices[0].Fault = ""
		f.stations[0].reportEquipment(report)
		f.runFor(5 * time.Second)
		require.NotZero(t, node.listAlarmHistory(client.AlarmDeviceUnreadable)[0].StationAlarm.EndedAt, "the end after the repair")
	})
}

func TestBacklogRaisesNoAlarmAndDelaysNoRealOne(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runNodes(t, 3, 2, narrowLink, func(f *virtualFleet) {
		f.runFor(15 * time.Second)
		node, members := f.nodes[3], buildOrder(f.stations...).Members
		runLoad := func(duration time.Duration) {
			for index := range int(duration / (80 * time.Millisecond)) {
				station, request := f.stations[index%3], decision.Request{Action: fmt.Sprint("order ", f.getNow().Mono), Rounds: 10, Deadline: 7 * time.Second, Members: members}
				station.scheduleInput(0, func(now clock.Now) { station.engine.Open(now, request) })
				f.runFor(80 * time.Millisecond)
			}
		}
		runLoad(time.Minute)
		require.NotZero(t, node.countMissingDecisions(15*time.Second), "decisions in the backlog")
		require.Empty(t, slices.Concat(node.listAlarmHistory(client.AlarmUnconfirmed), node.listAlarmHistory(client.AlarmSilent)), "alarms without a fault")

		failing := f.stations[1]
		failing.operateEquipment = func(clock.Now, string) {
			failing.result, failing.operateEquipment = decision.ResultFailed, func(clock.Now, string) { failing.result = decision.ResultSwitched }
		}
		runLoad(5 * time.Second)
		require.NotEmpty(t, node.listAlarmHistory(client.AlarmFailed), "the alarm of a partial switch")

		f.getView(node.centre, slices.MaxFunc(slices.Collect(maps.Keys(failing.disk.records)), decision.CompareIDs))
		for _, station := range f.stations {
			station.cutLink(time.Hour)
		}
		f.runFor(7*time.Second + 15*time.Second)
		require.NotEmpty(t, node.listAlarmHistory(client.AlarmUnconfirmed), "alarms after every member has lost contact")
	})
}

func TestManyNewPositionsAreShownOrMarkedWithinAHeartbeat(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		station, stations, report := f.stations[0], f.centres[0].Stations, newEquipmentReport(200)
		station.reportEquipment(report)
		f.runFor(2 * time.Minute)
		for index := range report.Devices {
			report.Devices[index].Position = "closed"
		}
		station.reportEquipment(report)
		isShown := func() bool {
			shown, _ := stations.Catalogue.GetReport(f.fleet, station.row.ID)
			return !slices.ContainsFunc(shown.Devices, func(device client.DeviceState) bool { return device.Position == "open" })
		}
		f.runFor(15 * time.Second)
		for range 20 {
			require.Equal(t, isShown(), stations.HasCurrentEquipment(station.row.ID), "the equipment counts as current")
			f.runFor(time.Second)
		}
		require.True(t, isShown())
	})
}

func TestResolutionReachesAMemberWhoseRemovalIsUndone(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		rows, member := f.fleet.Stations(), f.stations[2]
		f.stations[1].result = decision.ResultFailed
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(time.Minute)
		member.cutLink(time.Minute)
		f.replaceFleet(slices.Delete(slices.Clone(rows), 2, 3), nil)
		f.resolveDecision(f.nodes[3], id, 0, true)
		f.runFor(30 * time.Second)
		f.replaceFleet(rows, nil)
		f.runFor(2 * time.Minute)
		require.NotNil(t, member.getView(id).Resolution)
	})
}

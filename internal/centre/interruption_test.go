package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestCatalogueStaysIncompleteAcrossARestartDuringARefill(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		node, disk := f.nodes[2], vfs.NewCrashableMem()
		for _, station := range f.stations {
			station.reportEquipment(newEquipmentReport(400))
		}
		f.runFor(10 * time.Second)
		f.startCentreOnDisk(node, disk)
		require.NoError(t, node.centre.SaveNames())
		f.runFor(5 * time.Second)
		node.startProcess()
		f.startCentreOnDisk(node, disk.CrashClone(vfs.CrashCloneCfg{}))
		listActions := func() client.Catalogue {
			return node.centre.Stations.Catalogue.ListActions(f.fleet, client.CatalogueRequest{Limit: 1})
		}
		require.Empty(t, listActions().Actions)
		require.NotEmpty(t, listActions().Incomplete)
		f.runFor(3 * time.Minute)
		require.Empty(t, listActions().Incomplete)
	})
}

func TestSilenceOfAStationEndsNoAlarmAboutItsDevices(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		report := newEquipmentReport(1)
		report.Devices[0].Fault = "no answer"
		f.stations[0].reportEquipment(report)
		f.runFor(5 * time.Second)
		f.stations[0].cutLink(time.Minute)
		f.runFor(2 * time.Minute)
		history := f.nodes[2].listAlarmHistory(client.AlarmDeviceUnreadable)
		require.Len(t, history, 1)
		require.Zero(t, history[0].StationAlarm.EndedAt)
	})
}

func TestResolutionReachesAMemberThatFetchesTheDecisionLater(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		absent := f.stations[2]
		absent.stopProcess()
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(time.Minute)
		f.stations[0].reportConflictingSwitch(id)
		f.runFor(5 * time.Second)
		absent.startProcess()
		f.runFor(20 * time.Second)
		f.resolveDecision(f.nodes[3], id, 0, true)
		f.runFor(20 * time.Second)
		absent.getView(id)
		f.runFor(time.Minute)
		require.NotNil(t, absent.getView(id).Resolution)
		require.Equal(t, alarm.Counts{}, absent.getStatus().OpenAlarms)
	})
}

func TestConflictingResultReturnsAfterEveryDiskIsLost(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		id := f.stations[0].runFailedAttempt(f.stations...)
		f.stations[0].reportConflictingSwitch(id)
		f.runFor(20 * time.Second)
		require.Equal(t, 1, f.stations[0].getStatus().OpenAlarms[alarm.ConflictingResult], "before the loss")
		for _, station := range f.stations {
			station.replaceDisk()
		}
		f.runFor(2 * time.Minute)
		require.Equal(t, 1, f.stations[0].getStatus().OpenAlarms[alarm.ConflictingResult], "after the loss")
	})
}

func TestObservingCentreRepairsTheEffectOfAnEntryFromBeforeTheResolution(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		rows, member, observer := slices.Clone(f.fleet.Stations()), f.stations[0], f.nodes[3]
		rows[3].CanOperate = false
		f.replaceFleet(rows, f.nodes)
		id := member.runFailedAttempt(f.stations...)
		earlier := feed.NewRecordEntry(new(member.disk.records[id]), member.row.ID)
		f.resolveDecision(f.nodes[2], id, 0, true)
		f.runFor(20 * time.Second)
		observer.handleRPC(newReportEvent(centre.ReceivedReport{From: member.row.ID, Report: &feed.Report{Entries: []*feed.Entry{earlier}}}))
		f.runFor(5 * time.Second)
		require.True(t, f.getView(observer.centre, id).Members[0].HasResolution)
	})
}

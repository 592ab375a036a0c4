package centre_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/catalogue"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

func (n *virtualNode) reportEquipment(report client.EquipmentReport) {
	items, err := catalogue.ConvertReport(n.fleet.fleet, report)
	require.NoError(n.fleet.t, err)
	n.scheduleInput(0, func(now clock.Now) { n.engine.SetEquipment(now, items) })
}

func newEquipmentReport(bayCount int) (report client.EquipmentReport) {
	for bay := range bayCount {
		report.Devices = append(report.Devices, client.DeviceState{Name: fmt.Sprintf("Q%02d", bay), Position: "open"})
		report.Actions = append(report.Actions, client.ActionTemplate{Action: fmt.Sprintf("close tie %02d", bay), Members: []string{"s1", "s2"}, Description: "sets Q1 closed"})
	}
	return report
}

func TestCentresConvergeOnTheEquipmentDespiteLossAndRestarts(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(4) {
		if isRaceBuild && seed > 0 {
			break
		}
		runVirtualFleet(t, 2, func(f *virtualFleet) {
			random, station, report := rand.New(rand.NewPCG(seed, 0)), f.stations[0], newEquipmentReport(30)
			for range 5 {
				for range 8 {
					switch random.IntN(8) {
					case 0:
						report = newEquipmentReport(1 + random.IntN(30))
					case 1:
						station.startProcess()
					case 2:
						// The new centre has no catalogue.
						node := f.nodes[2+random.IntN(2)]
						node.startProcess()
						f.startCentre(node)
					case 3, 4:
						f.nodes[random.IntN(len(f.nodes))].cutLink(time.Duration(random.IntN(8000)) * time.Millisecond)
					default:
						report.Devices[random.IntN(len(report.Devices))].Position = fmt.Sprint("step ", random.IntN(100))
					}
					station.reportEquipment(report)
					f.runFor(time.Duration(random.IntN(3000)) * time.Millisecond)
				}
				f.runFor(4 * feed.HeartbeatInterval)
				for _, node := range f.nodes[2:] {
					actual, _ := node.centre.Stations.Catalogue.GetReport(f.fleet, station.row.ID)
					require.Equal(t, report, actual, "seed %d", seed)
				}
			}
		})
	}
}

func TestTextWithTwoGroupsStaysAmbiguousAfterARestartWhileOneIsSilent(t *testing.T) {
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		disk, node := vfs.NewCrashableMem(), f.nodes[len(f.nodes)-1]
		restartCentre := func() {
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			node.startProcess()
			f.startCentreOnDisk(node, disk)
		}
		findGroup := func() ([]string, error) {
			return catalogue.FindGroup("close tie", node.centre.Stations.Catalogue.ListActions(f.fleet, client.CatalogueRequest{Action: "close tie", Limit: 10}))
		}
		restartCentre()
		groups := [][]string{{"s1", "s2"}, {"s3", "s4"}}
		for index, station := range f.stations {
			station.reportEquipment(client.EquipmentReport{Actions: []client.ActionTemplate{{Action: "close tie", Members: groups[index/2]}}})
		}
		f.runFor(20 * time.Second)
		for _, station := range f.stations[:2] {
			station.cutLink(20 * time.Second)
		}
		restartCentre()
		f.runFor(15 * time.Second)
		_, err := findGroup()
		require.ErrorContains(t, err, "several groups")

		for _, station := range f.stations[:2] {
			station.reportEquipment(client.EquipmentReport{})
		}
		f.runFor(time.Minute)
		restartCentre()
		members, err := findGroup()
		require.NoError(t, err)
		require.Equal(t, groups[1], members)
	})
}

func TestNewDiskFillsInNoGroupWhileAnotherCanBeSilent(t *testing.T) {
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		groups, node := [][]string{{"s1", "s2"}, {"s3", "s4"}}, f.nodes[len(f.nodes)-1]
		for index, station := range f.stations[:4] {
			station.reportEquipment(client.EquipmentReport{Actions: []client.ActionTemplate{
				{Action: "close tie", Members: groups[index/2]}, {Action: fmt.Sprint("close tie ", index/2), Members: groups[index/2]},
			}})
		}
		findGroup := func(text string) string {
			return fmt.Sprint(catalogue.FindGroup(text, node.centre.Stations.Catalogue.ListActions(f.fleet, client.CatalogueRequest{Action: text, Limit: 10})))
		}
		f.runFor(20 * time.Second)
		f.stations[2].cutLink(2 * time.Minute)
		f.stations[3].cutLink(2 * time.Minute)
		f.stations[4].cutLink(time.Hour)
		node.replaceDisk()
		f.startCentre(node)
		require.NoError(t, node.centre.SaveNames())
		for range 1000 {
			f.runFor(100 * time.Millisecond)
			require.NotContains(t, findGroup("close tie"), "<nil>")
		}
		require.Contains(t, findGroup("close tie"), "lacks the actions of s3, s4, s5")
		f.runFor(2 * time.Minute)
		require.Contains(t, findGroup("close tie"), "several groups")
		require.Equal(t, "[s1 s2] <nil>", findGroup("close tie 0"))
	})
}

func TestOnlyChangesOfEquipmentAreSentAndOnlyAFaultAddsAReport(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		station, node, report := f.stations[0], f.nodes[2], newEquipmentReport(30)
		station.reportEquipment(report)
		f.runFor(time.Minute)
		var reportCount, updateBytes int
		node.handleRPC = func(event rpc.Event) {
			if received, err := centre.DecodeReport(&event); event.Kind == rpc.KindReport && event.Peer == station.row.ID && err == nil {
				received.Equipment = nil
				reportCount, updateBytes = reportCount+1, updateBytes+len(event.Body)-len(received.Encode())
			}
			node.centre.HandleEvent(event)
		}
		runRepeats := func(edit func(second int)) {
			reportCount, updateBytes = 0, 0
			for second := range 120 {
				edit(second)
				station.reportEquipment(report)
				f.runFor(time.Second)
			}
		}
		runRepeats(func(int) {})
		require.Zero(t, updateBytes)
		heartbeatCount := reportCount
		runRepeats(func(second int) { report.Devices[7].Position = fmt.Sprint("step ", second) })
		require.LessOrEqual(t, reportCount, heartbeatCount+1)
		require.InDelta(t, 28, updateBytes/reportCount, 4)

		report.Devices[3], report.Devices[4] = client.DeviceState{Name: "Q03", Fault: "no response"}, client.DeviceState{Name: "Q04", Fault: "no response"}
		station.reportEquipment(report)
		f.runFor(1500 * time.Millisecond)
		alarms := node.centre.Stations.ListStationAlarms()[client.AlarmDeviceUnreadable]
		require.Len(t, alarms, 1)
		require.Equal(t, "Q03: no response; also Q04", alarms[0].Detail)
		station.reportEquipment(newEquipmentReport(30))
		f.runFor(1500 * time.Millisecond)
		require.Empty(t, node.centre.Stations.ListStationAlarms()[client.AlarmDeviceUnreadable])
	})
}

func (s *scriptedFleet) setEquipment(station fleet.StationID, report client.EquipmentReport) {
	items, err := catalogue.ConvertReport(s.fleet, report)
	require.NoError(s.t, err)
	s.centre.Stations.Catalogue.ApplyUpdate(station, &feed.EquipmentUpdate{Process: rand.Uint32() | 1, To: 1, IsLast: true, Items: items})
}

func TestPageFillsTheGroupFromTheCatalogueAndShowsEquipment(t *testing.T) {
	f := startPageFixture(t, browsertest.Phone)
	group := []string{formatStationName(7), formatStationName(9)}
	incident := f.newIncident("failed")
	incident.Failed = 0b010
	f.saveRecord(incident, 2, 3)
	f.setEquipment(2, client.EquipmentReport{
		Actions: []client.ActionTemplate{{Action: incident.Spec.Action, LastFailure: &client.Failure{Decision: incident.Spec.ID.String(), Cause: "Q5: negative confirmation"}}},
	})
	f.setEquipment(7, client.EquipmentReport{
		Devices: []client.DeviceState{{Name: "Q1", Position: "open"}, {Name: "<Q2>", Fault: "no response"}},
		Actions: []client.ActionTemplate{{Action: "close tie 14", Members: group, Description: "sets Q1 closed"}},
	})
	f.setEquipment(9, client.EquipmentReport{})
	f.page.WaitForText(`[data-alarm="device_unreadable"]`, "<Q2>: no response")
	f.page.WaitForText(`[data-alarm="failed"]`, "Q5: negative confirmation")
	f.page.Click(`[data-alarm="device_unreadable"] .entry`)
	f.page.WaitForText(`[data-device="Q1"]`, "open")
	f.page.WaitForText("#equipment", "sets Q1 closed")

	f.page.TypeText("#action", "Close tie 14")
	f.page.WaitForText("#group", group[1])
	f.page.WaitForText("#suggestions", "the action is missing at "+group[1])
	f.page.RequireNoOverflow()
	f.page.SaveScreenshot()
	// Another text must not keep the group that was filled in for this one.
	f.setField("#action", "close tie 15")
	f.page.Click("#review")
	f.page.WaitForText("#message", "Add at least 2 stations")
	f.setField("#action", "close tie 14")
	f.page.Click("#review")
	f.page.WaitForText("#confirmation", "the action is missing at "+group[1])
	f.page.WaitForText("#confirmation", group[0]+" cannot read <Q2>")
	f.page.Click("#confirm")
	require.Eventually(t, func() bool { return f.lastSpec.Load() != nil }, time.Minute, 10*time.Millisecond)
	require.Equal(t, []fleet.StationID{7, 9}, f.lastSpec.Load().Members)
}

// The centre has the same disk and messages as in TestNewDiskFillsInNoGroupWhileAnotherCanBeSilent, where a group would be wrong.
func TestKnownIssueNewDiskFillsInNoGroupWhileTwoStationsAreDead(t *testing.T) {
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		node := f.nodes[len(f.nodes)-1]
		for index := range 2 {
			f.stations[index].reportEquipment(newEquipmentReport(1))
		}
		f.runFor(20 * time.Second)
		f.stations[2].stopProcess()
		f.stations[3].stopProcess()
		node.replaceDisk()
		f.startCentre(node)
		require.NoError(t, node.centre.SaveNames())
		f.runFor(5 * time.Minute)
		listed := node.centre.Stations.Catalogue.ListActions(f.fleet, client.CatalogueRequest{Action: "close tie 00", Limit: 10})
		require.Len(t, listed.Actions, 1)
		_, violation := catalogue.FindGroup("close tie 00", listed)
		testutil.RequireKnownIssue(t, violation)
	})
}

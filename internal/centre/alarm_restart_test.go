package centre_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func (f *virtualFleet) countOpenAlarms(alarmType alarm.Type) int {
	_, counts, err := f.centres[0].Alarms.ListDecisionAlarms(1)
	require.NoError(f.t, err)
	return counts[alarmType]
}

func (f *virtualFleet) resolveAllAlarms(id decision.ID) {
	entries, err := f.centres[0].Alarms.ListDecisionAlarmHistory(id)
	require.NoError(f.t, err)
	var numbers []int
	for _, entry := range entries {
		numbers = append(numbers, entry.Number)
	}
	f.runCall(func(ctx context.Context) {
		_, err = f.centres[0].Resolve(ctx, id, decision.Resolution{Note: "all checked"}, 0, numbers, "operator")
	})
	require.NoError(f.t, err)
}

func TestUnsavedAlarmEndsOnceTheMemberRunsOnAWorkingDisk(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, replacesDisk := range map[string]bool{"restart": false, "replaced disk": true} {
		t.Run(name, func(t *testing.T) {
			runVirtualFleet(t, 3, func(f *virtualFleet) {
				member := f.stations[2]
				member.extraSyncTime = time.Hour
				f.openDecision(f.stations[0], buildOrder(f.stations...))
				f.runFor(20 * time.Minute)
				require.Equal(t, 1, f.countOpenAlarms(alarm.Unsaved), "while the disk is stalled")
				if member.extraSyncTime = 0; replacesDisk {
					member.disk = newVirtualDisk()
				}
				member.startProcess()
				f.runFor(30 * time.Second)
				require.Zero(t, f.countOpenAlarms(alarm.Unsaved), "after the start")
			})
		})
	}
}

func TestUnsavedAlarmEndsIfNoStationHasStoredTheDecision(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s := startScriptedFleet(t)
	spec := &decision.Spec{ID: decision.NewID(time.Now(), 1, [6]byte{}), Members: []fleet.StationID{1, 2}, Action: "close tie", Rounds: 50, Deadline: time.Hour}
	s.setDownStations(1)
	report := s.newReport(1, &feed.Entry{ID: spec.ID, Spec: spec, Own: decision.MemberState{Status: decision.StatusUnsaved}})
	s.centre.HandleEvent(newReportEvent(report))
	testutil.WaitUntil(t, "the alarm is open", func() bool { return s.db.GetAlarmCounts()[alarm.Unsaved] == 1 })
	s.setDownStations()
	testutil.WaitUntil(t, "the alarm has ended", func() bool { return s.db.GetAlarmCounts()[alarm.Unsaved] == 0 })
}

func TestStationCountsAConflictingResultAcrossARestartUntilItIsResolved(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		member := f.stations[1]
		countAlarms := func() int { return member.engine.GetStatus(f.getNow()).OpenAlarms[alarm.ConflictingResult] }
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(orderDuration)
		member.scheduleInput(0, func(now clock.Now) { member.engine.ReportResult(now, id, decision.ResultFailed) })
		f.runFor(time.Minute)
		require.Equal(t, 1, countAlarms(), "before the restart")
		member.startProcess()
		require.Equal(t, 1, countAlarms(), "after the restart")
		f.runFor(time.Minute)
		f.resolveAllAlarms(id)
		f.runFor(time.Minute)
		require.Zero(t, countAlarms(), "after the resolution")

		f.stations[0].scheduleInput(0, func(now clock.Now) { f.stations[0].engine.ReportResult(now, id, decision.ResultFailed) })
		f.runFor(time.Second)
		require.Equal(t, 1, f.stations[0].engine.GetStatus(f.getNow()).OpenAlarms[alarm.ConflictingResult], "a conflict that the resolution did not know")
	})
}

func TestResolvedDecisionKeepsItsMarksAfterEveryDiskIsLost(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		conflicting, missing := f.stations[1], f.stations[2]
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(time.Until(new(f.getView(f.stations[0], id)).ExecuteAt()) - 100*time.Millisecond)
		paused := missing.engine
		missing.stopProcess()
		f.runFor(5 * time.Second)
		missing.engine = paused
		missing.scheduleInput(0, func(clock.Now) {})
		f.runFor(orderDuration)
		conflicting.scheduleInput(0, func(now clock.Now) { conflicting.engine.ReportResult(now, id, decision.ResultFailed) })
		f.runFor(time.Minute)
		f.resolveAllAlarms(id)
		f.runFor(time.Minute)
		for _, station := range f.stations {
			station.disk = newVirtualDisk()
			station.startProcess()
		}
		f.runFor(time.Minute)
		f.startCentre(f.nodes[4])
		f.runFor(time.Minute)
		for _, node := range []operatorAPI{conflicting, f.centres[2]} {
			view := f.getView(node, id)
			require.Equal(t, [][]fleet.StationID{{2}, {3}}, [][]fleet.StationID{view.ConflictingResultBy, view.MissedBy}, "conflicting and missed")
		}
		_, counts, err := f.centres[2].Alarms.ListDecisionAlarms(1)
		require.NoError(t, err)
		require.Zero(t, counts, "open alarms of the refilled centre")
	})
}

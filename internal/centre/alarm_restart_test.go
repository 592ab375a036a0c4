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
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// resolveDecision names no alarm unless namesAllAlarms.
func (f *virtualFleet) resolveDecision(node *virtualNode, id decision.ID, failed protocol.MemberSet, namesAllAlarms bool) {
	entries, err := node.centre.Alarms.ListDecisionAlarmHistory(id)
	require.NoError(f.t, err)
	var numbers []int
	for _, entry := range entries {
		if namesAllAlarms {
			numbers = append(numbers, entry.Number)
		}
	}
	f.runCall(func(ctx context.Context) {
		_, err = node.centre.Resolve(ctx, id, decision.Resolution{Note: "all checked", Failed: failed}, 0, numbers, "operator")
	})
	require.NoError(f.t, err)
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
		f.resolveDecision(f.nodes[3], id, 0, true)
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

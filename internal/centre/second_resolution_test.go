package centre_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A resolution closes only the alarms that its centre knew of, and an acknowledgement does not reach the members.
func TestSecondResolutionClosesALaterAlarmEverywhere(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		rebooted, centres := f.stations[1], f.nodes[2:]
		rebooted.operateEquipment = func(clock.Now, string) { rebooted.cutLink(time.Hour) }
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(orderDuration + 30*time.Second)
		rebooted.startProcess()
		f.runFor(10 * time.Second)
		expected := alarm.Counts{alarm.TimeUnverified: 1}
		require.Equal(t, 1, rebooted.getStatus().OpenAlarms[alarm.TimeUnverified], "time_unverified before the resolution")
		resolve := func(resolution decision.Resolution, number int) (err error) {
			f.runCall(func(ctx context.Context) {
				_, err = centres[0].centre.Resolve(ctx, id, resolution, 0, []int{number}, "operator")
			})
			return err
		}
		second := decision.Resolution{Note: "the time was right"}
		require.NoError(t, resolve(decision.Resolution{Note: "both have switched", Switched: 0b10}, 1))
		f.requireCode(resolve(second, 1), decision.CodeConflict)
		rebooted.cutLink(0)
		f.runFor(2 * time.Minute)
		open, counts, err := centres[0].centre.Alarms.ListDecisionAlarms(1)
		require.NoError(t, err)
		require.Equal(t, expected, counts, "open alarms after the first resolution")
		f.requireCode(resolve(second, 1), decision.CodeConflict)
		for range 2 {
			require.NoError(t, resolve(second, open[0].Number))
		}
		f.runFor(2 * time.Minute)
		for _, node := range centres {
			incidentCount, _ := node.centre.Alarms.CountIncidents()
			require.Zero(t, incidentCount, "incidents at %s", node.row.Name)
		}
		for _, member := range f.stations {
			require.Len(t, member.getView(id).Resolution.ListAll(), 2, "resolutions at %s", member.row.Name)
			require.Equal(t, alarm.Counts{}, member.getStatus().OpenAlarms, "open alarms at %s", member.row.Name)
		}
		f.requireCode(resolve(decision.Resolution{Note: "a third"}, open[0].Number), decision.CodeConflict)
	})
}

// resolveBeforeALaterAlarm returns a decision whose resolution has been followed by the open alarm 2, and the function that resolved it.
func resolveBeforeALaterAlarm(f *virtualFleet) (id decision.ID, resolve func(numbers ...int) error) {
	rebooted := f.stations[1]
	rebooted.operateEquipment = func(clock.Now, string) { rebooted.cutLink(time.Hour) }
	id = f.openDecision(f.stations[0], buildOrder(f.stations...))
	f.runFor(orderDuration + 30*time.Second)
	rebooted.startProcess()
	f.runFor(10 * time.Second)
	resolve = func(numbers ...int) (err error) {
		f.runCall(func(ctx context.Context) {
			_, err = f.centres[0].Resolve(ctx, id, decision.Resolution{Note: "checked", Switched: 0b10}, 0, numbers, "operator")
		})
		return err
	}
	require.NoError(f.t, resolve(1))
	rebooted.cutLink(0)
	f.runFor(2 * time.Minute)
	return id, resolve
}

// The second resolution has the operator, the note and the manual results of the first.
func TestAcknowledgedAlarmAfterAResolutionCountsUntilTheNextResolution(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		id, resolve := resolveBeforeALaterAlarm(f)
		alarms := f.centres[0].Alarms
		requireIncidentCount := func(expected int, when string) {
			incidentCount, counts := alarms.CountIncidents()
			listed, _ := alarms.ListAcknowledgedAlarms(1)
			require.Equal(t, []any{expected, expected, expected, expected, expected > 0},
				[]any{incidentCount, counts[alarm.TimeUnverified], len(listed), f.stations[0].getStatus().OpenAlarms[alarm.TimeUnverified], f.getView(f.centres[0], id).IsResolutionInDoubt}, when)
		}
		var err error
		f.runCall(func(ctx context.Context) { _, err = alarms.AcknowledgeAlarms(ctx, id, []int{2}, "operator") })
		require.NoError(t, err)
		requireIncidentCount(1, "after the acknowledgement")
		require.NoError(t, resolve(1))
		requireIncidentCount(1, "after a repeat of the first resolution")
		for range 2 {
			require.NoError(t, resolve(2))
			requireIncidentCount(0, "after the second resolution")
		}
		require.Len(t, f.getView(f.centres[0], id).Resolution.ListAll(), 2)
	})
}

package centre_test

import (
	"context"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/scada"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestTerminationComesWithinTheDeadlinePlus15Seconds(t *testing.T) {
	for name, isOpeningAnswered := range map[string]bool{"cut after the opening": true, "opening without an answer": false} {
		t.Run(name, func(t *testing.T) {
			runScadaFleet(t, func(f scadaFleet) {
				m := f.connectMaster(f.startServer(0))
				if !isOpeningAnswered {
					f.stations[0].cutAfterOpening = time.Hour
				}
				m.sendRequests(newSelectAndExecute(asdu.DoubleOff)...)
				confirmedAt := m.waitForResponseCount(2)
				f.nodes[len(f.stations)].cutLink(time.Hour)
				delay := m.waitForResponseCount(3).Sub(confirmedAt)
				m.requireResponses(confirmed, confirmed, notSwitched)
				require.Len(t, f.stations[0].disk.records, 1)
				for _, record := range f.stations[0].disk.records {
					require.LessOrEqual(t, delay, record.Spec.Deadline+15*time.Second)
				}
			})
		})
	}
}

// waitForResponseCount returns the time of that response, to within 10 ms.
func (m *master) waitForResponseCount(count int) time.Time {
	for deadline := time.Now().Add(3 * time.Minute); m.countResponses() < count; m.fleet.runFor(10 * time.Millisecond) {
		require.True(m.fleet.t, time.Now().Before(deadline), "fewer than %d responses", count)
	}
	return time.Now()
}

func TestCommandOpensTheTextOfTheFile(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m := f.connectMaster(f.startServer(0))
		m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
		m.requireResponses(confirmed, confirmed, terminated)
		require.Equal(t, "Close tie", f.findLatestDecision().Spec.Action)
	})
}

func TestAlarmAfterAResolutionIsAnIncidentAgain(t *testing.T) {
	runScadaFleet(t, func(f scadaFleet) {
		m, silent := f.connectMaster(f.startServer(0)), f.stations[2]
		silent.result, silent.operateEquipment = decision.ResultFailed, func(clock.Now, string) { silent.cutLink(time.Hour) }
		id := f.decideAtStation("close tie")
		f.runFor(time.Minute)
		closeAlarms := func(call func(ctx context.Context, numbers []int) (decision.View, error)) {
			open, _, err := f.centres[0].Alarms.ListDecisionAlarms(10)
			require.NoError(t, err)
			var numbers []int
			for _, entry := range open {
				numbers = append(numbers, entry.Number)
			}
			f.runCall(func(ctx context.Context) { _, err = call(ctx, numbers) })
			require.NoError(t, err)
			f.runFor(6 * time.Second)
		}
		resolve := func(resolution decision.Resolution) {
			closeAlarms(func(ctx context.Context, numbers []int) (decision.View, error) {
				return f.centres[0].Resolve(ctx, id, resolution, 0, numbers, "operator")
			})
		}
		resolve(decision.Resolution{Note: "s3 has switched", Switched: 0b100})
		m.requireLastValue(closeState, scada.StateResolved)
		silent.cutLink(0)
		f.runFor(time.Minute)
		m.requireLastValue(closeState, scada.StateFailed)
		m.sendRequests(newCommand(asdu.DoubleOn, true))
		m.requireResponses(refused)
		resolve(decision.Resolution{Note: "s3 has not switched", Failed: 0b100})
		// The two resolutions disagree, which raises conflicting_resolution.
		m.requireLastValue(closeState, scada.StateFailed)
		closeAlarms(func(ctx context.Context, numbers []int) (decision.View, error) {
			return f.centres[0].Alarms.AcknowledgeAlarms(ctx, id, numbers, "operator")
		})
		m.requireLastValue(closeState, scada.StateResolved)
		m.sendRequests(newCommand(asdu.DoubleOn, true))
		m.requireResponses(confirmed)
	})
}

package centre_test

import (
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

func makeResolveRequest(second, third client.Result) client.ResolveRequest {
	return client.ResolveRequest{Note: "checked", ManualResults: []client.ManualResult{{Station: formatStationName(2), Result: second}, {Station: formatStationName(3), Result: third}}}
}

func TestResolutionNeedsEveryPositionAndIsFinal(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record, completed := s.newIncident(decision.ConfirmationUnconfirmed), s.newIncident(decision.ConfirmationCompleted)
	s.saveRecord(record, 2, 3)
	s.saveRecord(completed)
	id, valid := record.Spec.ID.String(), makeResolveRequest(client.ResultSwitched, client.ResultFailed)
	for expected, change := range map[string]func(*client.ResolveRequest){
		"no result is known for Station <3>": func(r *client.ResolveRequest) { r.ManualResults = r.ManualResults[:1] },
		`"Station <4>" is not a member`:      func(r *client.ResolveRequest) { r.ManualResults[1].Station = formatStationName(4) },
		"is listed twice":                    func(r *client.ResolveRequest) { r.ManualResults[1].Station = formatStationName(2) },
		"switched, failed":                   func(r *client.ResolveRequest) { r.ManualResults[1].Result = "open" },
		"note: it has 1 bytes":               func(r *client.ResolveRequest) { r.Note = " " },
		"note: it has 121 bytes":             func(r *client.ResolveRequest) { r.Note = strings.Repeat("x", 121) },
	} {
		request := makeResolveRequest(client.ResultSwitched, client.ResultFailed)
		change(&request)
		_, err := s.client.Resolve(t.Context(), id, request)
		require.ErrorContains(t, err, expected)
	}
	_, err := s.client.Resolve(t.Context(), completed.Spec.ID.String(), valid)
	require.ErrorContains(t, err, "nothing to resolve")
	s.waitForAlarms(t, "1 unconfirmed [Station <2> Station <3>]")

	for range 2 {
		resolved, err := s.client.Resolve(t.Context(), id, valid)
		require.NoError(t, err)
		require.Equal(t, []any{"default@North", valid.ManualResults}, []any{resolved.Resolution.ResolvedBy, resolved.Resolution.ManualResults}, "resolution")
		require.Equal(t, []any{client.ConfirmationUnconfirmed, client.Result("")}, []any{resolved.Confirmation, resolved.MemberStates[1].Result}, "controllers' results")
	}
	s.waitForAlarms(t)
	_, err = s.client.Resolve(t.Context(), id, makeResolveRequest(client.ResultFailed, client.ResultFailed))
	require.ErrorContains(t, err, "a resolution is final")
}

func TestResolutionIsRefusedAfterAnAlarmThatWasNotShown(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record, request := s.newIncident(decision.ConfirmationUnconfirmed), makeResolveRequest(client.ResultSwitched, client.ResultSwitched)
	s.saveRecord(record, 2, 3)
	record.Confirmation, record.Failed, request.Alarms = decision.ConfirmationFailed, 0b010, []int{1}
	s.saveRecord(record, 2, 3)
	_, err := s.client.Resolve(t.Context(), record.Spec.ID.String(), request)
	require.ErrorContains(t, err, "alarm 2 (failed) was raised")
	s.waitForAlarms(t, "2 failed [Station <2>]", "1 unconfirmed [Station <3>]")
}

func TestReportThatContradictsAManualResultIsANewAlarm(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newIncident(decision.ConfirmationUnconfirmed)
	s.saveRecord(record, 2, 3)
	_, err := s.client.Resolve(t.Context(), record.Spec.ID.String(), makeResolveRequest(client.ResultFailed, client.ResultSwitched))
	require.NoError(t, err)
	record.Confirmation, record.Failed = decision.ConfirmationFailed, 0b010
	s.saveRecord(record, 2, 3)
	s.waitForAlarms(t)
	record.Failed = 0b110
	s.saveRecord(record, 2, 3)
	s.waitForAlarms(t, "2 failed [Station <3>]")
}

func TestRepeatsOfAResolutionDoNotAccumulateAtAStalledDisk(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		stalled := f.stations[1]
		stalled.result = decision.ResultFailed
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(orderDuration + 10*time.Second)
		stalled.extraSyncTime, stalled.maxEndedCallCount = 5*time.Minute, 0
		f.resolveDecision(f.nodes[2], id, 0, false)
		stalled.extraSyncTime = 0
		f.runFor(6 * time.Minute)
		require.NotNil(t, stalled.disk.records[id].Resolution, "saved resolution")
		// Each of the two centres repeats its call after 2.4 s, and a call lasts 6 s.
		require.LessOrEqual(t, stalled.maxEndedCallCount, 6, "calls that waited for the sync")
	})
}

func TestAbandonedCallIsFreedWhileASyncIsStalled(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		stalled := f.stations[1]
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(orderDuration + 10*time.Second)
		stalled.extraSyncTime = time.Hour
		var abandoned weak.Pointer[engine.Call]
		stalled.scheduleInput(0, func(now clock.Now) {
			abandoned = weak.Make(stalled.engine.ReportResult(now, id, decision.ResultFailed))
		})
		f.runFor(apiTimeout)
		require.False(t, abandoned.Value().IsDone, "end of the call before its sync")
		stalled.scheduleInput(0, func(now clock.Now) { stalled.engine.AbandonCall(now, abandoned.Value()) })
		f.runFor(time.Minute)
		runtime.GC()
		require.True(t, abandoned.Value() == nil, "the engine still holds the call")
	})
}

package engine_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
)

// restoreDiskFromBeforeReturn returns the view of a member that has reported NO-GO, and then restarts with level K.
func restoreDiskFromBeforeReturn(t *testing.T, isNoticed bool) decision.View {
	var snapshot []decision.Record
	f := startFleet(t, 2, func(station int, config *engine.Config) {
		if fixThreshold(1)(station, config); snapshot != nil {
			config.Recovered.Unfinished, config.Recovered.DiskLost = snapshot, isNoticed
		}
	})
	relays, others := f.splitByRole()
	ahead, behind := relays[0], others[0]
	request := f.buildRequest(ahead, behind)
	request.Deadline, request.RideThrough = 0, 10*time.Second
	id := f.open(ahead, request)
	var record decision.Record
	for timeoutAt := f.Now() + time.Minute; record.Level == 0; record, _ = f.ReadRecord(ahead, id) {
		require.Equal(t, "the wait for level K has timed out", f.Now() > timeoutAt, false)
		f.advance(time.Millisecond)
	}
	f.restartStations(time.Second, behind)
	f.advance(time.Minute)
	require.Equal(t, "status after the return", f.getView(ahead, id).Status, decision.StatusNoGo)
	snapshot = append(snapshot, record)
	f.restartStations(time.Second, ahead)
	f.advance(time.Minute)
	return f.getView(ahead, id)
}

func TestRestoredCopyAtThresholdDoesNotTurnNoGoIntoGo(t *testing.T) {
	view := restoreDiskFromBeforeReturn(t, true)
	// An abstention at K-1 does not prove all_no_go.
	require.Equal(t, "status and group", []any{view.Status, view.Group}, []any{decision.StatusNoGo, protocol.GroupUncertain})
}

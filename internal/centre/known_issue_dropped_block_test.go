package centre_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

// Recovery fetches a record only after a read has found it absent. In the span of a dropped block that read fails.
func TestKnownIssueStationNeverFetchesTheDecisionsOfADroppedBlock(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		initiator, damaged := f.stations[0], f.stations[1]
		droppedID := f.openDecision(initiator, buildOrder(f.stations...))
		f.runFor(orderDuration + time.Minute)
		require.True(t, damaged.disk.records[droppedID].Finished, "only a finished record is in the archive alone")
		damaged.stopProcess()
		request := buildOrder(f.stations...)
		request.Action, request.IdempotencyKey = "open tie 14", "order-8"
		missedID := f.openDecision(initiator, request)
		f.runFor(orderDuration + time.Second)
		delete(damaged.disk.records, droppedID)
		damaged.disk.droppedUntil = time.Now()
		damaged.startProcess()

		var violation error
		for index, id := range []decision.ID{droppedID, missedID} {
			status := []decision.Status{decision.StatusGo, decision.StatusNoGo}[index]
			_, _ = damaged.tryGetView(id) // A get starts the fetch of an absent record.
			f.runFor(2 * time.Minute)
			for _, holder := range []operatorAPI{initiator, f.centres[0], f.centres[1]} {
				require.Equal(t, status, f.getView(holder, id).Status, "status at another node")
			}
			if _, err := damaged.tryGetView(id); err != nil {
				f.requireCode(err, decision.CodeUnavailable)
				require.ErrorContains(t, err, store.ErrRecordsLost.Error())
				violation = errors.Join(violation, err)
			}
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

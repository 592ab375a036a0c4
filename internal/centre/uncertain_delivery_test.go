package centre

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestNearlyFullDiskTakesAnUncertainGroupAndItsEnd(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		d := newDeliveryTest(t, 1, 0.2)
		d.freeBytes.Store(1e6)
		require.NoError(t, d.db.CheckSpace())
		d.runFor(time.Minute)
		record := d.newRecord(partnerID, 0)
		record.Finished, record.Outcome, record.Group = false, protocol.OutcomeNoGo, protocol.GroupUncertain
		record.Confirmation, record.Execution, record.Result, record.Switched = decision.ConfirmationNone, decision.ExecutionNone, "", 0
		if d.saveRecord(record); isRestarted {
			d.restartStation()
		}
		countAlarms := func() int {
			d.runFor(time.Minute)
			_, err := d.db.Update(d.now.Wall, func(transaction *database.Transaction) { transaction.MarkOverdue(record.Spec.ID, d.now.Wall) })
			require.NoError(t, err)
			return d.db.GetAlarmCounts()[alarm.Uncertain]
		}
		require.Equal(t, 1, countAlarms(), "alarms of the uncertain group")
		record.Finished, record.Group = true, protocol.GroupAllNoGo
		d.saveRecord(record)
		require.Zero(t, countAlarms(), "alarms of the unanimous group")
	}
}

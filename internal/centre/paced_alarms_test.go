package centre

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// narrowReportRate is less than the reports to an unreachable centre take.
const narrowReportRate = 20

func (d *deliveryTest) saveFailedRecords(count int) {
	for range count {
		failed := d.newRecord(partnerID, 0)
		failed.Confirmation, failed.Switched, failed.Failed = decision.ConfirmationFailed, 0b01, 0b10
		d.saveRecord(failed)
		d.runFor(200 * time.Millisecond)
	}
}

func TestFewAlarmsDoNotWaitForTheReportRate(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	d.runFor(5 * time.Second)
	d.station.SetReportRate(d.now, narrowReportRate)
	d.saveFailedRecords(6)
	d.runFor(time.Second)
	require.Equal(t, 6, d.db.GetAlarmCounts()[alarm.Failed], "open alarms")
}

func TestOutageOfACentreDoesNotDelayLaterAlarms(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	d.runFor(5 * time.Second)
	d.station.SetReportRate(d.now, narrowReportRate)
	d.stopCentre()
	d.saveFailedRecords(2)
	d.runFor(10 * time.Minute)
	d.startCentre()
	d.runFor(20 * time.Second)
	d.saveFailedRecords(3)
	d.runFor(time.Second)
	require.Equal(t, 5, d.db.GetAlarmCounts()[alarm.Failed], "open alarms")
}

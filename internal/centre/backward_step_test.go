package centre

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// saveStampedRecord saves a completed decision of now, with the MaxWallTime that the store gives it after the clock showed maxWallTime.
func (d *deliveryTest) saveStampedRecord(maxWallTime time.Time) {
	record := d.newRecord(stationID, 0)
	record.MaxWallTime = maxWallTime.Add(-time.Hour + time.Second) // The last sample is as old as it can be.
	d.saveRecord(record)
}

func TestCentreGetsTheDecisionOfABackwardTimeStepAfterARestart(t *testing.T) {
	t.Parallel()
	for _, isCorrected := range []bool{true, false} {
		for _, restartInterval := range []time.Duration{time.Second, 20 * time.Second} {
			d := newDeliveryTest(t, 1, 0)
			d.runFor(time.Minute)
			d.stopCentre()
			steppedAt := d.now.Wall
			d.now.Wall = steppedAt.Add(-2 * time.Hour)
			d.saveStampedRecord(steppedAt)
			if d.runFor(time.Minute); isCorrected {
				d.now.Wall = d.now.Wall.Add(2 * time.Hour)
			} else {
				d.runFor(2 * time.Hour)
			}
			d.startCentre()
			for range 2 {
				d.restartStation()
				d.runFor(restartInterval)
			}
			d.runFor(5 * time.Minute)
			d.requireAllDelivered()
		}
	}
}

func TestRestartOfAStationRepeatsNoOldRecord(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	for range 1000 {
		d.saveStampedRecord(d.now.Wall.Add(time.Hour))
	}
	d.runFor(10 * time.Minute)
	d.now.Wall = d.now.Wall.Add(time.Hour)
	d.runFor(time.Minute)
	d.sentBytes = 0
	d.restartStation()
	d.runFor(5 * time.Minute)
	require.True(t, d.sentBytes < 2000, "the station sent only heartbeats")
}

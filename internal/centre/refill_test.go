package centre

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func (d *deliveryTest) copyDisk() *vfs.MemFS { return d.fs.CrashClone(vfs.CrashCloneCfg{}) }

func (d *deliveryTest) restoreCentre(backup *vfs.MemFS) {
	d.stopCentre()
	d.fs = backup.CrashClone(vfs.CrashCloneCfg{})
	d.startCentre()
}

func TestAnyBackupIsRefilledAfterAnyOther(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDeliveryTest(t, seed, 0.2)
			backups := []*vfs.MemFS{vfs.NewCrashableMem()}
			for range 8 {
				d.runFor(time.Duration(d.random.IntN(10)) * time.Minute)
				backups = append(backups, d.copyDisk())
				d.saveRecord(d.newRecord(stationID, 0))
				d.runFor(time.Minute)
				d.now.Wall = d.now.Wall.Add(2 * time.Hour)
				for _, duration := range []time.Duration{time.Duration(d.random.IntN(60)) * time.Second, 3 * time.Minute} {
					d.restoreCentre(backups[d.random.IntN(len(backups))])
					d.runFor(duration)
				}
				d.requireAllDelivered()
			}
		})
	}
}

func TestStationCatchesUpOnlyOnceTheCentreHasItsEarlierRecords(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := newDeliveryTest(t, 1, 0.3)
	for round := range 24 {
		backup := d.copyDisk()
		d.stopCentre()
		for range 100 {
			d.saveRecord(d.newRecord(stationID, 0))
		}
		d.runFor(time.Duration(d.random.IntN(40)) * time.Second)
		if round%2 == 1 {
			d.restartStation()
		}
		if round%8 >= 6 {
			backup = vfs.NewCrashableMem()
		}
		d.restoreCentre(backup)
		for timeoutAt := d.now.Mono + time.Hour; d.db.ListStations()[stationID].CaughtUpAt.IsZero(); d.runFor(step) {
			require.Less(t, d.now.Mono, timeoutAt, "time of the catch-up")
		}
		d.requireAllDelivered()
	}
}

func TestRestartOfTheCentreRepeatsNoRecord(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0.2)
	for range 2000 {
		d.saveRecord(d.newRecord(partnerID, 0))
	}
	d.runFor(10 * time.Minute)
	d.sentBytes = 0
	for range 10 {
		d.restoreCentre(d.copyDisk())
		d.runFor(time.Minute)
	}
	if d.sentBytes > 5000 {
		t.Errorf("the station sent %d bytes, expected only heartbeats", d.sentBytes)
	}
}

func TestChangeOfAnOldDecisionArrivesAfterARestartOrARestore(t *testing.T) {
	t.Parallel()
	for _, isRestore := range []bool{false, true} {
		d := newDeliveryTest(t, 1, 0.2)
		conflicting, late := d.newRecord(partnerID, 0), d.newRecord(partnerID, 0)
		unconfirmed := late
		unconfirmed.Confirmation, unconfirmed.Switched, unconfirmed.Finished = decision.ConfirmationUnconfirmed, 0b01, false
		d.saveRecord(conflicting)
		d.saveRecord(unconfirmed)
		d.runFor(time.Minute)
		d.now.Wall = d.now.Wall.AddDate(0, 0, 30)
		d.runFor(time.Minute)
		backup := d.copyDisk()
		if !isRestore {
			d.stopCentre()
		}
		conflicting.HasConflictingResult, late.WasUnconfirmed = true, true
		d.saveRecord(conflicting)
		d.saveRecord(late)
		if d.runFor(time.Minute); !isRestore {
			d.restartStation()
		}
		d.restoreCentre(backup)
		d.runFor(time.Minute)
		require.Equal(t, alarm.Counts{alarm.ConflictingResult: 1}, d.db.GetAlarmCounts(), "open alarms")
	}
}

func TestAlarmsOvertakeTheHistoryAfterADiskReplacement(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0.2)
	for age := 3 * time.Hour; age > 10*time.Minute; age -= time.Second {
		d.records = append(d.records, d.newRecord(partnerID, age))
	}
	failed, conflicting := d.newRecord(partnerID, 5*time.Minute), d.newRecord(partnerID, 5*time.Minute)
	failed.Confirmation, failed.Switched, failed.Failed, failed.Finished = decision.ConfirmationFailed, 0b01, 0b10, false
	conflicting.HasConflictingResult = true
	d.saveRecord(failed)
	d.saveRecord(conflicting)
	d.runFor(time.Minute)
	d.restoreCentre(vfs.NewCrashableMem())
	d.runFor(20 * time.Second)
	require.Equal(t, alarm.Counts{alarm.Failed: 1, alarm.ConflictingResult: 1}, d.db.GetAlarmCounts(), "open alarms")
}

func TestRecordFromTheEndOfAnOutageOvertakesItsBacklog(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0.2)
	d.runFor(5 * time.Second)
	d.stopCentre()
	for range 6000 {
		d.saveRecord(d.newRecord(partnerID, 0))
		d.runFor(step)
	}
	d.startCentre()
	// The station has not yet noticed the centre's return.
	newest := d.newRecord(partnerID, 0)
	d.saveRecord(newest)
	d.runFor(time.Minute)
	require.True(t, d.isStored(&newest), "arrival of the new record")
	d.runFor(20 * time.Minute)
	d.requireAllDelivered()
}

// saveRecordDuringBackwardStep sets both clocks back by 2 hours for one minute.
func (d *deliveryTest) saveRecordDuringBackwardStep() *decision.Record {
	d.now.Wall = d.now.Wall.Add(-2 * time.Hour)
	record := d.newRecord(stationID, 0)
	d.saveRecord(record)
	d.runFor(time.Minute)
	d.now.Wall = d.now.Wall.Add(2 * time.Hour)
	return &record
}

func TestRestoredCentreGetsTheDecisionsOfABackwardTimeStep(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	d.runFor(time.Minute)
	backup := d.copyDisk()
	d.saveRecordDuringBackwardStep()
	d.restoreCentre(backup)
	d.runFor(time.Minute)
	d.requireAllDelivered()
}

func TestPositionFromAClockThatWasAheadSkipsNothing(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	d.now.Wall = testStart.AddDate(19, 0, 0)
	d.runFor(time.Minute)
	d.stopCentre()
	d.now.Wall = testStart
	d.saveRecord(d.newRecord(stationID, 0))
	d.runFor(5 * time.Minute)
	d.restartStation()
	d.startCentre()
	d.runFor(time.Minute)
	d.requireAllDelivered()
}

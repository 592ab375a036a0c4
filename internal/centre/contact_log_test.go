package centre

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseOfTheCentreIsNoSilenceOfAStation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log contactLog
		log.restoreSilence(nil)
		requireSilenceAfter := func(duration time.Duration, expected ...bool) {
			t.Helper()
			for range duration / time.Second {
				log.isSilent(stationID)
				time.Sleep(time.Second)
			}
			require.Equal(t, expected, []bool{log.isSilent(stationID), log.isSilent(partnerID)}, "silence")
		}
		log.recordContact(partnerID, log.findEarliestArrival())
		requireSilenceAfter(20*time.Second, false, false)
		log.recordContact(stationID, log.findEarliestArrival())
		requireSilenceAfter(14*time.Second, false, true)
		time.Sleep(42 * time.Second)
		requireSilenceAfter(29*time.Second, false, true)
		requireSilenceAfter(2*time.Second, true, true)
	})
}

func TestReportThatHasWaitedInTheSocketIsDatedBeforeThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log contactLog
		log.restoreSilence(nil)
		pausedAt := time.Now()
		for range 2 {
			time.Sleep(time.Minute)
			require.Equal(t, pausedAt, log.findEarliestArrival())
		}
		log.recordContact(stationID, pausedAt)
		require.False(t, log.hasRecentContact(stationID), "contact after the queued report")
		time.Sleep(pauseDrainTime)
		require.Equal(t, time.Now(), log.findEarliestArrival())
	})
}

package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestStationFetchesWhatItDidWhileItsDiskWasNotMounted(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		station := f.stations[0]
		original, lostBefore := station.disk, station.disk.lostBefore
		station.startProcess()
		f.runFor(15 * time.Minute)
		require.Equal(t, lostBefore, original.lostBefore, "the time of the loss after a plain restart")

		station.replaceDisk()
		f.runFor(20 * time.Second)
		id := f.openDecision(station, buildOrder(f.stations...))
		f.runFor(time.Minute)
		original.historyGap = &decision.HistoryGap{IsClosed: true}
		station.restartOn(original)
		f.runFor(30 * time.Second)
		require.Contains(t, original.records, id)
		require.NoError(t, station.checkExport())
	})
}

package daemon

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

// seedLoss initialises the data directory of station as if its first boot had been 3 days ago.
func seedLoss(t *testing.T, config Config, station fleet.StationID, gap decision.HistoryGap, records ...decision.Record) {
	t.Helper()
	stored, _, err := store.Open(store.Options{Directory: config.DataDirectory, Station: station})
	require.NoError(t, err)
	err = stored.Write(&decision.Batch{LostBefore: time.Now().Add(-72 * time.Hour), HistoryGap: &gap, Records: records})
	require.NoError(t, errors.Join(err, stored.Close()))
}

func TestExportAtAReplacedDiskFailsAndAtANewStationSucceeds(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	configs, _ := createFleet(t, 3)
	seedLoss(t, configs[0], 1, decision.HistoryGap{IsClosed: true}, decision.Record{
		Spec: decision.Spec{
			ID: decision.NewID(time.Now().Add(-48*time.Hour), 1, [decision.IDRandomBytes]byte{}), Members: []fleet.StationID{1, 2}, Action: testAction, Rounds: 10,
		},
		Durable: protocol.Durable{Vote: protocol.VoteNo, Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Finished: true,
	})
	stations := startReadyStations(t, configs)
	exportHistory := func(station *testStation, filter client.Filter) error {
		return station.Export(t.Context(), filter, client.FormatCSV, &strings.Builder{})
	}
	testutil.WaitUntil(t, "the export of s1 names its lack", func() bool {
		err := exportHistory(stations[1], client.Filter{})
		return err != nil && strings.Contains(err.Error(), "lacks decisions that another node holds")
	})
	page, err := stations[1].List(t.Context(), client.ListRequest{})
	require.NoError(t, err)
	require.True(t, page.Incomplete != "", "Incomplete is set")
	testutil.WaitUntil(t, "s1 exports the time after the loss", func() bool { return exportHistory(stations[1], client.Filter{Since: time.Now()}) == nil })
	testutil.WaitUntil(t, "s2 exports its history", func() bool { return exportHistory(stations[2], client.Filter{}) == nil })
}

package daemon

import (
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestDecisionOfARelayOnlyHolderIsReportedAndFetched(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	configs, rows := createFleet(t, 3)
	rows[0].RelayOnly = true
	fleettest.Save(t, configs[0].FleetFile, rows)
	id := decision.NewID(time.Now().Add(-48*time.Hour), 2, [decision.IDRandomBytes]byte{})
	seedLoss(t, configs[0], 1, decision.HistoryGap{IsClosed: true}, decision.Record{
		Spec: decision.Spec{
			ID: id, Members: []fleet.StationID{1, 2}, Action: testAction, Rounds: 10,
		},
		Durable: protocol.Durable{Vote: protocol.VoteNo, Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Finished: true,
	})
	stations := startReadyStations(t, configs)
	testutil.WaitUntil(t, "the export of s1 names the decision", func() bool {
		err := stations[1].Export(t.Context(), client.Filter{}, client.FormatCSV, &strings.Builder{})
		return err != nil && strings.Contains(err.Error(), id.String())
	})
	testutil.WaitUntil(t, "s1 fetches the decision", func() bool {
		_, err := stations[1].Get(t.Context(), id.String(), 0)
		return err == nil
	})
	testutil.WaitUntil(t, "the export of s1 succeeds with the decision", func() bool {
		var exported strings.Builder
		return stations[1].Export(t.Context(), client.Filter{}, client.FormatCSV, &exported) == nil && strings.Contains(exported.String(), id.String())
	})
}

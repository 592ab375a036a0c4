package daemon

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
)

// The history check asks only the centres and the stations that can be members now.
func TestKnownIssueHistoryCheckSkipsARelayOnlyHolder(t *testing.T) {
	t.Parallel()
	configs, rows := createFleet(t, 3)
	rows[0].RelayOnly = true
	fleettest.Save(t, configs[0].FleetFile, rows)
	moveDataToMemory(t, configs)
	seedLoss(t, configs[0], 1, decision.HistoryGap{IsClosed: true}, decision.Record{
		Spec: decision.Spec{
			ID: decision.NewID(time.Now().Add(-48*time.Hour), 1, [decision.IDRandomBytes]byte{}), Members: []fleet.StationID{1, 2}, Action: testAction, Rounds: 10,
		},
		Durable: protocol.Durable{Vote: protocol.VoteNo, Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Finished: true,
	})
	stations := startReadyStations(t, configs)
	var violation error
	require.WaitUntil(t, "the export of s1 succeeds or names its lack", func() bool {
		err := stations[1].Export(t.Context(), client.Filter{}, client.FormatCSV, &strings.Builder{})
		if err == nil {
			violation = errors.New("the export of s1 lacks a decision that s0 holds, and succeeds")
		}
		return err == nil || strings.Contains(err.Error(), "lacks decisions that another node holds")
	})
	require.KnownIssue(t, violation)
}

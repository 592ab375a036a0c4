package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
	"github.com/stretchr/testify/require"
)

// scheduleOverdueChecks has each centre ask the initiators about all orders after confirm_timeout, as it does for those whose
// reports are late.
func scheduleOverdueChecks(f *testFleet, orders []decision.ID) {
	for _, centre := range f.GetFleet().ListCentres() {
		f.Call(f.Now()+10*time.Second, scenario.ToIndex(centre.ID), func(now clock.Now, e sim.Engine) {
			for _, id := range orders {
				body := (&feed.Call{Operation: feed.OperationGet, Decision: id}).Encode()
				_, err := e.(recordingEngine).RPC().Start(now, rpc.Call{Kind: rpc.KindCentreCall, Peers: []fleet.StationID{id.Initiator()}, Body: body, Timeout: 5 * time.Second})
				require.NoError(f.t, err)
			}
		})
	}
}

// Replies to a centre's calls are urgent control messages, which have no budget and for which admission reserves nothing.
func TestKnownIssueOverdueChecksOfManyOrdersGiveNoGo(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(1); seed <= 5 && violation == nil; seed++ {
		if noGoCount, admittedCount := countNoGoAfterAlarmFlood(t, seed, "1Mbit", "tower_rate: 400kbit, ", scheduleOverdueChecks); noGoCount > 0 {
			violation = fmt.Errorf("%d of %d admitted decisions of seed %d are NO-GO", noGoCount, admittedCount, seed)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}

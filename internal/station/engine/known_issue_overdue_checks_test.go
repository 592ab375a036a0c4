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

// scheduleUrgentCalls has each centre ask the initiators about all orders at once, as it does if its clients read them.
func scheduleUrgentCalls(f *testFleet, orders []decision.ID) {
	for _, centre := range f.GetFleet().ListCentres() {
		f.Call(f.Now()+10*time.Second, scenario.ToIndex(centre.ID), func(now clock.Now, e sim.Engine) {
			for _, id := range orders {
				body := (&feed.Call{Operation: feed.OperationGet, Decision: id}).Encode()
				_, err := e.(recordingEngine).RPC().Start(now, rpc.Call{Kind: rpc.KindCentreCall, Peers: []fleet.StationID{id.Initiator()}, Body: body, Priority: rpc.PriorityUrgent, Timeout: 5 * time.Second})
				require.NoError(f.t, err)
			}
		})
	}
}

// Urgent control messages have no budget, and admission reserves nothing for them.
func TestKnownIssueOverdueChecksOfManyOrdersGiveNoGo(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(1); seed <= 5 && violation == nil; seed++ {
		if noGoCount, admittedCount := countNoGoAfterAlarmFlood(t, seed, "1Mbit", "tower_rate: 400kbit, ", scheduleUrgentCalls); noGoCount > 0 {
			violation = fmt.Errorf("%d of %d admitted decisions of seed %d are NO-GO", noGoCount, admittedCount, seed)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}

package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// scheduleOverdueChecks has each centre ask the initiators about all orders after confirm_timeout, as it does for those whose
// reports are late. It repeats the calls, since the replies queue for longer than its interval between attempts.
func scheduleOverdueChecks(f *testFleet, orders []decision.ID) {
	const attemptCount, attemptInterval = 3, 300 * time.Millisecond
	var calls []feed.Envelope
	for index, id := range orders {
		calls = append(calls, feed.Envelope{Peer: id.Initiator(), Payload: feed.Encode(&feed.Call{ID: uint64(index + 1), Operation: feed.OperationGet, Decision: id}), IsUrgent: true})
	}
	for _, centre := range f.GetFleet().ListCentres() {
		for attempt := range time.Duration(attemptCount) {
			f.Call(f.Now()+10*time.Second+attempt*attemptInterval, scenario.ToIndex(centre.ID), func(now clock.Now, e sim.Engine) {
				e.(recordingEngine).SendCentreMessages(now, calls)
			})
		}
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

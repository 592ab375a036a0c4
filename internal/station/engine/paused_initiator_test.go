package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// No other member has a record, so only the initiator's NO can prove the group's outcome at a threshold of 1.
func TestInitiatorThatIsPausedPastTheDeadlineEndsTheWaitForVotes(t *testing.T) {
	t.Parallel()
	for _, timing := range []decision.Timing{decision.TimingFixed, decision.TimingEarliest} {
		// The first pause starts before the route's answer is overdue.
		for _, delay := range []time.Duration{50 * time.Millisecond, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(timing, ",", delay), func(t *testing.T) {
				t.Parallel()
				f := startScenario(t, "fleet: {stations: 6, towers: 2}\nnetwork: {loss: 0.1}", fixThreshold(1))
				f.timing = timing
				f.advance(10 * time.Second)
				_, others := f.splitByRole()
				members := others[:3]
				f.cutTower(members[:1])
				request := f.buildRequest(members...)
				request.Deadline = 20 * time.Second
				id := f.open(members[0], request)
				f.advance(delay)
				f.applyFault(scenario.FaultSpec{Kind: scenario.FaultPause, For: 25 * time.Second}, members[0])
				f.advance(26 * time.Second)
				f.hooks.OnSend = nil
				f.advance(time.Minute)
				record, _ := f.ReadRecord(members[0], id)
				require.Equal(t, protocol.GroupAllNoGo, record.Group, "group")
			})
		}
	}
}

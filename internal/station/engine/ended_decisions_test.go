package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestVetoedScheduledDecisionsHoldNoSlots(t *testing.T) {
	t.Parallel()
	const vetoCount, expectedLimit = 1100, 1024
	f := startFleet(t, 3, nil)
	f.votes[1] = protocol.VoteNo
	request := f.buildRequest(0, 1)
	request.Deadline, request.Timing = 50*time.Minute, decision.TimingFixed
	ids := make([]decision.ID, vetoCount)
	for index := range ids {
		ids[index] = f.open(0, request)
		f.advance(100 * time.Millisecond)
	}
	f.advance(time.Second)
	for _, id := range ids[:3] {
		f.requireNoGo(0, id, decision.ReasonVetoed, 1)
		f.requireNoGo(1, id, decision.ReasonVetoed, 1)
		require.Equal(t, 1, f.countEvents(1, id, decision.EventDecided))
	}
	for station := range 2 {
		require.LessOrEqual(t, f.getStatus(station).LiveDecisions, expectedLimit, "live decisions of station %d", station)
	}
	delete(f.votes, 1)
	f.requireExecuted(f.decide(0, 1), 0, 1)
}

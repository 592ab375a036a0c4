package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestRestartWithSlowClockProvesNoRetrySafe(t *testing.T) {
	f := startFleet(t, 4, fixThreshold(1))
	_, others := f.splitByRole()
	member := others[1]
	request := f.buildRequest(others[0], member)
	request.CancelTime = new(time.Second)
	id := f.open(others[0], request)
	f.advanceToCommit(id, 0)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: time.Minute}, member)
	f.stepClock(member, -10*time.Second)
	f.restartStations(100*time.Millisecond, member)
	f.advance(30 * time.Second)
	view := f.getView(member, id)
	require.Equal(t, []any{protocol.VoteYes, decision.StatusRecovering, protocol.GroupNone}, []any{view.Vote, view.Status, view.Group}, "vote, status and group")
	f.advance(2 * time.Minute)
	require.Equal(t, decision.StatusAbstained, f.getView(member, id).Status, "status after the outage")
}

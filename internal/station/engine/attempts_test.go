package engine_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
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
	require.Equal(t, "vote, status and group", []any{view.Vote, view.Status, view.Group}, []any{protocol.VoteYes, decision.StatusRecovering, protocol.GroupNone})
	f.advance(2 * time.Minute)
	require.Equal(t, "status after the outage", f.getView(member, id).Status, decision.StatusAbstained)
}

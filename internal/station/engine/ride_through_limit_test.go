package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// This is a documented limit: a restarted member must abstain, so it adopts no level.
func TestRestartOneLevelBelowThresholdSplitsDespiteRideThrough(t *testing.T) {
	f, members := startFleet(t, 4, fixThreshold(5)), []int{0, 1, 2}
	request := f.buildRequest(members...)
	request.Deadline, request.RideThrough = 0, 10*time.Second
	id := f.open(0, request)
	var behind []int
	for timeoutAt := f.Now() + decision.MaxDeadline; len(behind)%len(members) == 0; {
		require.False(t, f.Now() > timeoutAt, "timeout before a member is alone at level K")
		f.advance(time.Millisecond)
		behind = slices.DeleteFunc(slices.Clone(members), func(member int) bool {
			record, found := f.ReadRecord(member, id)
			return found && record.Level >= record.Threshold
		})
	}
	f.Kill(behind[0], time.Second, scenario.DiskKeep)
	f.advance(2 * time.Minute)
	require.Equal(t, decision.StatusAbstained, f.getView(behind[0], id).Status, "status of the restarted member")
	for _, member := range members {
		require.Equal(t, protocol.GroupSplit, f.getView(member, id).Group, "group at station %d", member)
	}
}

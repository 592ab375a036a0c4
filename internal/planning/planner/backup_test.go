package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

func getCellularLink(int) fleet.Link {
	return fleet.Link{Rate: 1_000_000, Delay: 30 * time.Millisecond}
}

func TestBackupHubTakesThePlaceOfARefusalWhileTheTowerHasRoom(t *testing.T) {
	p := newTestPlanner(t, 0, getCellularLink)
	conditions := makeConditions(p, 0.2, 0)
	conditions.MessageShare = 0.1 // The tower cannot carry a star for every decision.
	require.Equal(t, wire.Backup{}, requirePlan(t, p, makeRequest(p, 30, 50, 20*time.Second), conditions).Pace.Backup, "the backup with time to spare")

	request := makeRequest(p, 30, 50, 12800*time.Millisecond)
	plan := requirePlan(t, p, request, conditions)
	if firstLevel := plan.Pace.Backup.FirstLevel; plan.Pace.Topology != wire.TopologyArea || firstLevel < 10 {
		t.Errorf("the topology is %v with a hub from level %d, expected the area route for at least 10 levels", plan.Pace.Topology, firstLevel)
	}
	require.NoError(t, checkPlan(p, request, conditions, plan))

	conditions.RelayedShare, conditions.Sharing = maxTowerShare, 1
	_, err := p.Plan(request, conditions)
	_ = requireRefusal(t, err, decision.CodeBusy)
}

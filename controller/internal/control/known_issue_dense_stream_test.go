package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

const knownIssueGone = "the known issue did not occur: make this a regression test, and remove its row from the known issues"

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueAdmittedStreamLeavesNoTimeForTheLastChecks(t *testing.T) {
	// Each order needs four requests in its window and two for its last check, which together exceed orderInterval.
	const requestTime, orderInterval, commitLead = 60 * time.Millisecond, 300 * time.Millisecond, 2800 * time.Millisecond
	s := startSubstation(t, "50ms")
	load := timing.Load{Address: "gateway", ResponseTime: requestTime, ReadTime: requestTime}
	s.switchgear.devices["Q11"] = equipment.Device{LoadEstimator: fixedLoad(load)}
	load.WriteTime = 2 * requestTime
	s.switchgear.devices["Q1"] = equipment.Device{LoadEstimator: fixedLoad(load)}
	var holders []string
	for index := range 60 {
		executeAt := scriptedTime.Add(time.Duration(index) * orderInterval)
		decision := client.Decision{ID: fmt.Sprint(index), CommitAt: executeAt.Add(-commitLead), ExecuteAt: executeAt}
		planned := s.switchgear.planOperation(decision, s.switchgear.actions["close 1"])
		require.NoError(t, s.schedule.admitOperation(planned, commandBudget, func() []string { return holders }), knownIssueGone)
		holders = append(holders, decision.ID)
	}
}

package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// formatOpenAlarms returns the type and the set of members of each open alarm.
func formatOpenAlarms(t *testing.T, node *centre.Centre) (text string) {
	t.Helper()
	alarms, _, err := node.Alarms.ListDecisionAlarms(10)
	require.NoError(t, err)
	for _, alarm := range alarms {
		text += fmt.Sprintf("%v %03b;", alarm.Type, uint64(alarm.Members))
	}
	return text
}

// Nodes of different wire versions drop each other's datagrams, so an upgrade is a partition that each station leaves by a restart.
func TestUpgradeLeavesACentreWithOnlyTheTrueAlarms(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		vote     protocol.Vote
		result   decision.Result
		expected string
		// delay of 3 hours is beyond the time that a station reports again after each start.
		delay time.Duration
	}{
		"completed": {protocol.VoteYes, decision.ResultSwitched, "", time.Minute},
		"veto":      {protocol.VoteNo, decision.ResultSwitched, "", 3 * time.Hour},
		"failed":    {protocol.VoteYes, decision.ResultFailed, "failed 100;", time.Minute},
		"no result": {protocol.VoteYes, decision.ResultNone, "unconfirmed 100;", time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 3, func(f *virtualFleet) {
				last, upgradedCentre := f.stations[2], f.nodes[3]
				last.vote, last.result, last.extraSyncTime = test.vote, test.result, time.Second
				f.openDecision(f.centres[0], buildOrder(f.stations...))
				upgradedCentre.partition, last.extraSyncTime = 1, 0
				f.runFor(time.Minute)
				require.Equal(t, "unconfirmed 111;", formatOpenAlarms(t, f.centres[0]), "alarms during the upgrade")
				for _, node := range f.stations {
					node.stopProcess()
				}
				f.runFor(test.delay)
				for _, node := range f.stations {
					node.partition = 1
					node.startProcess()
					f.runFor(10 * time.Second)
				}
				f.runFor(time.Minute)
				require.Equal(t, test.expected, formatOpenAlarms(t, f.centres[0]), "alarms after the upgrade")
			})
		})
	}
}

package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestAlarmKeepsTheInterlockOfARenamedDevice(t *testing.T) {
	s := startSubstation(t, "50ms")
	saved := map[string]string{"former Q1": "close 1", "Q11": "close 1", "former Q3": "close 3"}
	s.interlocks = s.station.NewInterlocks(saved, func(map[string]string) error { return nil })
	s.renamedHolderIDs = s.switchgear.listHoldersOfUnknownNames(saved)
	s.updateDecision("close 1", func(d *client.Decision) { d.Outcome, d.Confirmation = client.OutcomeGo, client.ConfirmationFailed })
	s.updateDecision("close 3", func(d *client.Decision) { d.Outcome, d.Confirmation = client.OutcomeGo, client.ConfirmationPending })
	s.updateDecision("only require", func(d *client.Decision) { d.VoteBy = scriptedTime })
	require.Contains(t, s.proposeAction("only require").Note, "close 1 holds the interlock of Q1")
	require.Empty(t, s.interlocks.GetHolder("Q3"), "it may still execute, and its vote has not checked that device")
}

package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestAlarmKeepsTheInterlockOfARenamedDevice(t *testing.T) {
	// The second name now belongs to another device.
	for _, formerName := range []string{"former Q1", "Q5"} {
		t.Run(formerName, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				saved := map[string]string{formerName: "close 1", "Q11": "close 1", "former Q3": "close 3"}
				s.replaceInterlocks(saved)
				s.restoration.needsFirstReview.Store(true)
				s.updateDecision("close 1", func(d *client.Decision) {
					d.Outcome, d.Confirmation, d.Result = client.OutcomeGo, client.ConfirmationFailed, client.ResultSwitched
				})
				s.updateDecision("close 3", func(d *client.Decision) { d.Outcome, d.Confirmation = client.OutcomeGo, client.ConfirmationPending })
				s.updateDecision("only require", func(d *client.Decision) { d.VoteBy = scriptedTime })
				s.startSupervision()
				require.Contains(t, s.proposeAction("only require").Note, "close 1 holds the interlock of Q1")
				require.Empty(t, s.interlocks.GetHolder("Q3"), "it may still execute, and its vote has not checked that device")
			})
		})
	}
}

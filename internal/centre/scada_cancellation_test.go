package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Two NO-GO decisions of one action text have ended, and an operator cancels one of them before the master's command.
func TestCommandIsRefusedAfterTheCancellationOfAnEarlierNoGo(t *testing.T) {
	for _, reason := range []decision.Reason{decision.ReasonRefused, decision.ReasonVetoed} {
		for _, cancelledIndex := range []int{0, 1} {
			for _, hasReports := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s,index=%d,reports=%t", reason, cancelledIndex, hasReports), func(t *testing.T) {
					runScadaFleet(t, func(f scadaFleet) {
						m, initiator := f.connectMaster(f.startServer(0)), f.stations[0]
						var ids []decision.ID
						startedAt := time.Now()
						for range 2 {
							if reason == decision.ReasonRefused {
								initiator.extraSyncTime = 3 * time.Second
							} else {
								f.stations[1].vote = protocol.VoteNo
							}
							_, err := f.tryOpen(initiator, decision.Request{Members: []string{"s1", "s2", "s3"}, Action: "close tie"})
							require.Equal(t, reason == decision.ReasonRefused, err != nil, err)
							initiator.extraSyncTime = 0
							f.runFor(7 * time.Second)
							f.stations[1].vote = protocol.VoteYes
							view := f.findLatestDecision()
							require.Equal(t, decision.StatusNoGo, view.Status)
							require.Equal(t, reason == decision.ReasonRefused, view.Reason == decision.ReasonRefused)
							ids = append(ids, view.Spec.ID)
						}
						require.NotEqual(t, ids[0], ids[1])
						if !hasReports {
							f.dropReports()
						}
						require.NoError(t, f.tryCancel(initiator, ids[cancelledIndex]))
						f.runFor(3 * time.Second)
						require.Less(t, time.Since(startedAt), 28*time.Second)
						m.sendRequests(newSelectAndExecute(asdu.DoubleOn)...)
						m.requireResponses(refused, refused)
						f.runFor(time.Minute)
						f.requireExecutionCount(0)
					})
				})
			}
		}
	}
}

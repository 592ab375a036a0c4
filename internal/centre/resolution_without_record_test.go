package centre_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestResolutionReachesMembersThatHaveNoRecord(t *testing.T) {
	t.Parallel()
	for _, timing := range []decision.Timing{decision.TimingEarliest, decision.TimingFixed} {
		for _, delay := range []time.Duration{0, 5 * time.Minute} {
			t.Run(fmt.Sprint(timing, " after ", delay), func(t *testing.T) {
				t.Parallel()
				runVirtualFleet(t, 4, func(f *virtualFleet) {
					partner, initiator := f.stations[2], f.stations[3]
					order := buildOrder(partner, initiator)
					order.Timing = timing
					partner.stopProcess()
					id := f.openDecision(initiator, order)
					f.runFor(3 * time.Second)
					initiator.disk = newVirtualDisk()
					initiator.startProcess()
					partner.startProcess()
					f.runFor(2*orderDuration + delay)
					require.Equal(t, "alarms before the resolution", formatOpenAlarms(t, f.centres[1]), "unconfirmed 011;")
					require.Equal(t, "records before the resolution", len(partner.disk.records)+len(initiator.disk.records), 0)
					f.runCall(func(ctx context.Context) {
						if _, err := f.centres[0].Resolve(ctx, id, decision.Resolution{Note: "both checked", Failed: 0b11}, 0, nil, "operator"); err != nil {
							t.Error(err)
						}
					})
					f.runFor(time.Minute)
					for _, member := range []*virtualNode{partner, initiator} {
						record := member.disk.records[id]
						require.Equal(t, member.row.Name+" has the resolution", record.Resolution != nil, true)
						require.Equal(t, member.row.Name+" has GO", record.Outcome == protocol.OutcomeGo, false)
					}
					require.Equal(t, "open alarms", formatOpenAlarms(t, f.centres[0])+formatOpenAlarms(t, f.centres[1]), "")
					require.Equal(t, "executions", len(f.executed), 0)
				})
			})
		}
	}
}

func TestResolutionReachesAReplacedDiskWhileItsPartnerIsDown(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		partner, initiator := f.stations[2], f.stations[3]
		partner.stopProcess()
		id := f.openDecision(initiator, buildOrder(partner, initiator))
		f.runFor(3 * time.Second)
		initiator.disk = newVirtualDisk()
		initiator.startProcess()
		f.runFor(2 * orderDuration)
		f.runCall(func(ctx context.Context) {
			if _, err := f.centres[0].Resolve(ctx, id, decision.Resolution{Note: "both checked", Failed: 0b11}, 0, nil, "operator"); err != nil {
				t.Error(err)
			}
		})
		f.runFor(time.Minute)
		require.Equal(t, "the initiator has the resolution", initiator.disk.records[id].Resolution != nil, true)
		require.Equal(t, "open alarms of the other centre", formatOpenAlarms(t, f.centres[1]), "")
	})
}

package centre_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestResolutionReachesMembersThatHaveNoRecord(t *testing.T) {
	testutil.SkipIfShort(t)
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
					require.Equal(t, "unconfirmed 011;", formatOpenAlarms(t, f.centres[1]), "alarms before the resolution")
					require.Zero(t, len(partner.disk.records)+len(initiator.disk.records), "records before the resolution")
					f.runCall(func(ctx context.Context) {
						if _, err := f.centres[0].Resolve(ctx, id, decision.Resolution{Note: "both checked", Failed: 0b11}, 0, nil, "operator"); err != nil {
							t.Error(err)
						}
					})
					f.runFor(time.Minute)
					for _, member := range []*virtualNode{partner, initiator} {
						record := member.disk.records[id]
						require.True(t, record.Resolution != nil, member.row.Name+" has the resolution")
						require.False(t, record.Outcome == protocol.OutcomeGo, member.row.Name+" has GO")
					}
					require.Zero(t, formatOpenAlarms(t, f.centres[0])+formatOpenAlarms(t, f.centres[1]), "open alarms")
					require.Zero(t, len(f.executed), "executions")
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
		require.True(t, initiator.disk.records[id].Resolution != nil, "the initiator has the resolution")
		require.Zero(t, formatOpenAlarms(t, f.centres[1]), "open alarms of the other centre")
	})
}

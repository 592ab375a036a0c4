package centre_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// pastCatchUp is longer than a station repeats its catch-up after a restart, and than the age of the decisions that it lists.
const pastCatchUp = 11 * time.Minute

// requireNoQuorumAlone reruns order, which has switched, at the lower ID of its pair while the other is down. Only a disk
// that counts as intact would be a quorum, deny the switch and allow a retry.
func (f *virtualFleet) requireNoQuorumAlone(replaced *virtualNode, order decision.Request) {
	f.t.Helper()
	rerun := f.openDecision(replaced, order)
	f.requireExecutionCount(1)
	var err error
	f.runCall(func(ctx context.Context) { _, err = replaced.ReadAction(ctx, rerun) })
	f.requireCode(err, decision.CodeTimeout)
	_, err = f.tryOpen(replaced, buildExplicitRetry(rerun, f.stations[0], replaced))
	f.requireCode(err, decision.CodeUnavailable)
	f.requireExecutionCount(1)
}

func TestReplacedDiskIsRememberedAfterARestart(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		decisionAge    time.Duration
		areCentresDown bool
	}{
		"only the neighbors suspect it":             {decisionAge: time.Second, areCentresDown: true},
		"the centres hold only an earlier decision": {decisionAge: decision.MaxDeadline + pastCatchUp},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 3, func(f *virtualFleet) {
				replaced, order := f.stations[1], buildOrder(f.stations[1:]...)
				f.openDecision(replaced, order)
				f.requireExecutionCount(1)
				f.runFor(test.decisionAge)
				f.stations[2].stopProcess()
				if test.areCentresDown {
					f.nodes[3].cutLink(time.Hour)
					f.nodes[4].cutLink(time.Hour)
				}
				replaced.disk = newVirtualDisk()
				replaced.startProcess()
				f.runFor(pastCatchUp)
				replaced.startProcess()
				f.runFor(5 * time.Second)
				f.nodes[3].cutLink(time.Hour) // A centre would answer with the first decision.
				f.nodes[4].cutLink(time.Hour)
				f.requireNoQuorumAlone(replaced, order)
			})
		})
	}
}

func TestCentresWithoutTheDecisionDoNotRefuteAReplacedDisk(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		replaced, order := f.stations[1], buildOrder(f.stations[1:]...)
		f.nodes[3].cutLink(time.Hour)
		f.nodes[4].cutLink(time.Hour)
		f.openDecision(replaced, order)
		f.requireExecutionCount(1)
		f.stations[2].stopProcess()
		replaced.stopProcess()
		f.stations[0].startProcess() // The relay holds reports for the centres.
		f.nodes[3].cutLink(0)
		f.nodes[4].cutLink(0)
		f.runFor(time.Minute)
		replaced.disk = newVirtualDisk()
		replaced.startProcess()
		f.runFor(time.Minute)
		replaced.startProcess()
		f.runFor(5 * time.Second)
		f.requireNoQuorumAlone(replaced, order)
	})
}

func TestStationsThatAreNewInAnOldFleetRetryWithoutADeadMember(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		added := f.stations[1:]
		f.runFor(pastCatchUp)
		for _, station := range added {
			station.disk = newVirtualDisk()
			station.startProcess()
		}
		f.runFor(pastCatchUp)
		added[0].startProcess()
		f.runFor(5 * time.Second)
		// Any other key may have opened an attempt that was lost with the disks.
		order := buildOrder(added...)
		order.KeyUse = decision.KeyUseFirst
		first := f.runVetoedDecision(added[0], order)
		added[2].stopProcess()
		f.openDecision(added[0], buildExplicitRetry(first, added[:2]...))
		f.requireExecutionCount(1)
	})
}

func TestRestartsOfANewFleetAreNoDiskLoss(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		for _, station := range append(f.stations[:3:3], f.stations...) {
			station.startProcess()
			f.runFor(3 * time.Second)
		}
		f.stations[2].stopProcess()
		f.openDecision(f.stations[0], buildOrder(f.stations...))
	})
}

func TestLookupOfAMissedDecisionAtARestartedMemberIsNoDiskLoss(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 24, func(f *virtualFleet) {
		intact, others := f.stations[1], f.stations[22:]
		for _, member := range others {
			member.startProcess()
		}
		f.runFor(5 * time.Second)
		intact.cutLink(orderDuration)
		order := buildOrder(intact, others[0], others[1])
		order.Deadline, order.ExecuteAt = 0, time.Now().Add(25*time.Second)
		first := f.openDecision(others[0], order)
		f.runFor(orderDuration)
		require.Equal(f.t, first, f.openDecision(intact, order), "repeat")
		f.runFor(5 * time.Second)
		require.Equal(f.t, decision.DiskOriginFirstBoot, intact.disk.diskOrigin, "origin of the disk")
	})
}

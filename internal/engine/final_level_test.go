package engine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// The crash comes when the first member has saved level K, which is the only moment at which it can split the group.
func TestRandomRestartWithinRideThroughNeverSplits(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		f.advance(5 * time.Second)
		members := random.Perm(len(f.world.Stations))[:2+random.IntN(10)]
		request := f.buildRequest(members...)
		request.Deadline, request.RideThrough = 0, 10*time.Second
		id := f.open(members[0], request)
		behind := members
		for timeoutAt := f.Now() + 30*time.Second; len(behind) == len(members); f.advance(time.Millisecond) {
			if f.Now() > timeoutAt {
				f.t.Fatalf("no member saved level K; the initiator's reason is %q", f.getView(members[0], id).Reason)
			}
			behind = nil
			for _, member := range members {
				if record, found := f.ReadRecord(member, id); !found || record.Level < record.Threshold {
					behind = append(behind, member)
				}
			}
		}
		if behind == nil {
			behind = members // All have saved it within a millisecond.
		}
		crashed := drawChoice(random, behind...)
		if random.IntN(2) == 0 {
			f.EndBoot(crashed)
		}
		f.Kill(crashed, drawDuration(random, 100*time.Millisecond, 8*time.Second), scenario.DiskKeep)
		f.advance(time.Millisecond)
		record, _ := f.ReadRecord(crashed, id)
		f.advance(2 * time.Minute)
		for _, member := range members {
			require.Equal(f.t, "the member has GO", f.getView(member, id).Status == decision.StatusGo, record.Level >= record.Threshold)
		}
		if record.Level < record.Threshold {
			require.Equal(f.t, "status of the crashed member", f.getView(crashed, id).Status, decision.StatusAbstained)
			require.Equal(f.t, "execution count", len(f.executeTimes[id]), 0)
		}
	})
}

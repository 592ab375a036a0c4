package centre_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A restarted station does not know what it has delivered, so it sends the last hour's decisions again.
func TestHistoryIsCompleteSoonAfterARestartOfEveryNode(t *testing.T) {
	testutil.SkipIfShort(t)
	const orderCount = 400
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		disk, node := vfs.NewCrashableMem(), f.nodes[3]
		node.startProcess()
		f.startCentreOnDisk(node, disk)
		for number := range orderCount {
			request := buildOrder(f.stations...)
			request.IdempotencyKey = ""
			request.Action = fmt.Sprintf("close disconnector Q%d of the northern feeder", number)
			f.openDecision(f.stations[number%2], request)
			f.runFor(100 * time.Millisecond)
		}
		f.runFor(2 * time.Minute)
		require.NoError(t, node.centre.CheckHistory(decision.ID{}, decision.ID{}), "before the restart")

		for _, station := range f.nodes[:4] {
			station.startProcess()
		}
		f.startCentreOnDisk(node, disk.CrashClone(vfs.CrashCloneCfg{}))
		restarted, restartedAt := node.centre, time.Now()
		for restarted.CheckHistory(decision.ID{}, decision.ID{}) != nil && time.Since(restartedAt) < 2*time.Minute {
			f.runFor(time.Second)
		}
		require.Less(t, time.Since(restartedAt), 10*time.Second, "the time for which an export waits")
		views, err := restarted.List(t.Context(), decision.ID{}, 2*orderCount, false)
		require.NoError(t, err)
		require.Len(t, views, orderCount)
	})
}

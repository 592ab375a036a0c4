package centre_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentOpeningCallsShareSyncs(t *testing.T) {
	const callCount, syncTime = 24, 10 * time.Millisecond
	runVirtualFleet(t, 2*callCount, func(f *virtualFleet) {
		var syncCount atomic.Int64
		node := f.nodes[len(f.stations)]
		f.startCentreOnDisk(node, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
				time.Sleep(syncTime)
			}
			return nil
		})))
		f.runFor(5 * time.Second)
		syncCount.Store(0)
		var err error
		f.runCall(func(ctx context.Context) {
			var calls errgroup.Group
			for index := range callCount {
				request := buildOrder(f.stations[2*index : 2*index+2]...)
				request.IdempotencyKey = fmt.Sprint("key ", index)
				calls.Go(func() error {
					_, _, err := node.centre.Open(ctx, request)
					return err
				})
			}
			err = calls.Wait()
		})
		require.NoError(f.t, err)
		require.Positive(f.t, syncCount.Load())
		require.Less(f.t, syncCount.Load(), int64(2*callCount), "syncs of %d calls, each of which needs 5 by itself", callCount)
	})
}

package centre_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre/scada"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// getStatusAfterCancellation cancels a decision at a centre whose syncs take syncTime, and reads it there 3 s after the answer no_go.
// The members' replies to that read are lost.
func getStatusAfterCancellation(t *testing.T, syncTime time.Duration) (status decision.Status) {
	runNodes(t, 3, 1, virtualLink, func(f *virtualFleet) {
		var isSlow atomic.Bool
		node := f.nodes[len(f.stations)]
		f.startCentreOnDisk(node, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && isSlow.Load() {
				time.Sleep(syncTime)
			}
			return nil
		})))
		f.runFor(5 * time.Second)
		request := buildOrder(f.stations...)
		request.Deadline, request.VoteTime, request.CancelTime = 5*time.Second, 3*time.Second, new(3*time.Second)
		id := f.openDecision(node.centre, request)
		f.runFor(2 * time.Second)

		// The report of another decision starts the write that the cancellation's write waits for.
		isSlow.Store(true)
		f.stations[0].openAttempt(decision.Request{Vote: protocol.VoteNo}, f.stations...)
		f.runFor(300 * time.Millisecond)
		var cancelled decision.View
		var err error
		f.runCall(func(ctx context.Context) {
			cancelled, _, err = node.centre.Cancel(ctx, id, cancellationNote, "operator")
		})
		require.NoError(f.t, err)
		require.Equal(f.t, decision.StatusNoGo, cancelled.Status, "the answer to the cancellation")

		node.cutLink(5 * time.Second)
		f.runFor(3 * time.Second)
		status = f.getView(node.centre, id).Status
		isSlow.Store(false)
		f.requireExecutionCount(0)
		require.Equal(f.t, decision.StatusNoGo, f.getView(node.centre, id).Status, "the outcome after the queued writes")
	})
	return status
}

// The answer to a cancellation includes a member's reply even if the centre has not saved it yet.
func TestCentreKeepsTheNoGoOfACancellationWhileItsWriteIsQueued(t *testing.T) {
	t.Parallel()
	require.Equal(t, decision.StatusNoGo, getStatusAfterCancellation(t, 0), "the outcome without queued writes")
	require.Equal(t, decision.StatusNoGo, getStatusAfterCancellation(t, 8*time.Second), "the outcome with queued writes")
}

// runTestDecisions requests a test decision of all stations in each interval, at each station in turn.
func (f *virtualFleet) runTestDecisions(interval, duration time.Duration) {
	request := decision.Request{Action: "commissioning", Test: true, Rounds: 10, Deadline: 7 * time.Second, Members: buildOrder(f.stations...).Members}
	for index := range int(duration / interval) {
		station := f.stations[index%len(f.stations)]
		station.scheduleInput(0, func(now clock.Now) { station.engine.Open(now, request) })
		f.runFor(interval)
	}
}

// getStatePointUnderLoad returns the state point of an action at least 30 s after it has switched, with a test decision in each interval.
// The action's previous decision was NO-GO, and both were opened at a station.
func getStatePointUnderLoad(t *testing.T, interval time.Duration) (value string) {
	runNodes(t, 3, 2, fleet.Link{Rate: 64 * fleet.Kbit, Delay: virtualLinkDelay / 2}, func(f *virtualFleet) {
		for _, station := range f.stations {
			station.scheduleInput(0, func(now clock.Now) { station.engine.SetEquipment(now, station.describeBreaker("")) })
		}
		f.runFor(15 * time.Second)
		m := scadaFleet{f}.connectMaster(scadaFleet{f}.startServer(0))
		request := decision.Request{Action: "close tie", Deadline: 7 * time.Second}
		f.stations[0].runVetoedAttempt(request, f.stations...)
		m.requireLastValue(closeState, scada.StateNoGo)

		f.runTestDecisions(interval, time.Minute)
		id, err := f.stations[0].tryAttempt(request, f.stations...)
		for attemptCount := 1; decision.GetErrorCode(err) == decision.CodeBusy && attemptCount < 20; attemptCount++ {
			f.runTestDecisions(interval, time.Second)
			id, err = f.stations[0].tryAttempt(request, f.stations...)
		}
		require.NoError(f.t, err)
		f.runTestDecisions(interval, request.Deadline+time.Second)
		for _, station := range f.stations {
			require.True(f.t, slices.Contains(station.executedIDs, id), "%s has executed", station.row.Name)
		}
		f.runTestDecisions(interval, 30*time.Second)
		values := m.listValues(closeState)
		value = values[len(values)-1]
	})
	return value
}

func TestStatePointKeepsNoEarlierNoGoInAnOverload(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	require.Equal(t, fmt.Sprint(scada.StateSwitched, " good"), getStatePointUnderLoad(t, time.Second), "the point at one decision a second")
	require.NotEqual(t, fmt.Sprint(scada.StateNoGo, " good"), getStatePointUnderLoad(t, 50*time.Millisecond), "the point 30 s after every member has switched")
}

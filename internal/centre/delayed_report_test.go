package centre_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// The heartbeats from the start of the stall wait in the centre's queue, and no later report arrives.
func TestReportThatHasWaitedForTheDiskProvesNothingAboutLaterChanges(t *testing.T) {
	runNodes(t, 2, 1, virtualLink, func(f *virtualFleet) {
		var stallEnd atomic.Pointer[time.Time]
		stallEnd.Store(new(time.Now()))
		node := f.nodes[2]
		f.startCentreOnDisk(node, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Until(*stallEnd.Load()))
			}
			return nil
		})))
		f.runFor(time.Minute)
		members := []fleet.StationID{1, 2}
		require.NoError(t, node.centre.CheckGroup(members, 1), "before the stall")
		stallEnd.Store(new(time.Now().Add(100 * time.Second)))
		f.runFor(16 * time.Second)
		node.cutLink(95 * time.Second)
		f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(90 * time.Second)
		require.ErrorContains(t, node.centre.CheckGroup(members, 1), "are current")
		f.runFor(40 * time.Second)
		require.NoError(t, node.centre.CheckGroup(members, 1), "after new reports")
		require.NoError(t, node.centre.CheckHistory(decision.ID{}, decision.ID{}), "after new reports")
		f.requireExecutionCount(1)
	})
}

// The estimate of an entry's size omits its texts.
func TestReportsKeepUpWithEntriesThatHaveLongTexts(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runNodes(t, 2, 1, fleet.Link{Rate: 10 * fleet.Mbit, Delay: virtualLinkDelay / 2}, func(f *virtualFleet) {
		f.runFor(15 * time.Second)
		request := decision.Request{
			Action: "commissioning", Members: []string{"s1", "s2"}, Test: true, Rounds: 10, Deadline: 7 * time.Second, Vote: protocol.VoteNo, Note: strings.Repeat("n", decision.MaxNoteBytes),
		}
		f.openDecision(f.stations[0], request)
		for index := range 1000 {
			station := f.stations[index%2]
			station.scheduleInput(0, func(now clock.Now) { station.engine.Open(now, request) })
			f.runFor(50 * time.Millisecond)
		}
		require.Greater(t, len(f.stations[0].disk.records), 900, "admitted decisions")
		require.NoError(t, f.centres[0].CheckGroup([]fleet.StationID{1, 2}, 2))
		require.Zero(t, f.nodes[2].countMissingDecisions(15*time.Second))
	})
}

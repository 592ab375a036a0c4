package centre_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// The centre tolerates a lag of a minute, so that an export does not fail under every load.
func TestKnownIssueExportAtACentreLacksTheLastMinute(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		node := f.nodes[3]
		f.runFor(time.Minute)
		f.dropReports()
		request := buildOrder(f.stations...)
		request.Deadline, request.VoteTime, request.CancelTime = 10*time.Second, 0, nil
		f.openDecision(f.stations[0], request)
		f.runFor(request.Deadline + time.Second)
		require.Len(t, f.executed, 1)
		var violation error
		if node.centre.CheckHistory(decision.ID{}, decision.ID{}) == nil && node.countListedDecisions() == 0 {
			violation = errors.New("the export succeeds without a decision that has switched")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

// This is TestExportInANewFleetWaitsForTheHolderDespiteACentresListing with a holder beyond the 80 nearest nodes.
func TestKnownIssueExportInANewFleetMissesADistantHolder(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runNodes(t, 120, 1, virtualLink, func(f *virtualFleet) {
		station, holder := f.stations[0], f.stations[110]
		f.dropReports()
		holder.vote = protocol.VoteNo
		id := f.openDecision(station, buildOrder(station, holder))
		f.runFor(time.Second)
		require.Contains(f.t, holder.disk.records, id)
		for _, other := range f.stations[1:] {
			if other != holder {
				other.replaceDisk()
			}
		}
		station.disk = newVirtualDisk()
		station.disk.historyGap = &decision.HistoryGap{}
		station.startProcess()
		f.runFor(time.Second)
		err := station.checkExport()
		var violation error
		if _, isHeld := station.disk.records[id]; err == nil && !isHeld {
			violation = fmt.Errorf("the export succeeds without decision %s, which a running station holds", id)
		}
		testutil.RequireKnownIssue(f.t, violation)
	})
}

package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Neighbors take a station that is new in a running fleet for one with a replaced disk.
func TestKnownIssueRefusalTimesOutIfEveryMemberWasAddedToARunningFleet(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		added, rows := f.stations[2:], f.fleet.Stations()
		for _, station := range added {
			station.stopProcess()
		}
		f.replaceFleet(slices.Delete(slices.Clone(rows), 2, 4), f.nodes)
		f.runFor(10 * time.Minute)
		f.replaceFleet(slices.Clone(rows), f.nodes)
		for _, station := range added {
			station.replaceDisk()
		}
		f.runFor(time.Minute)

		order := buildOrder(added...)
		order.Deadline = time.Second
		_, err := f.tryOpen(f.centres[0], order)
		if decision.GetErrorCode(err) == decision.CodeInfeasible {
			err = nil
		} else {
			require.ErrorContains(f.t, err, "old enough")
		}
		testutil.RequireKnownIssue(f.t, err)
	})
}

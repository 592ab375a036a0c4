package centre_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// The centre knows no name of the request, so it asks no station.
func TestKnownIssueRepeatIsInvalidOnceEveryMemberIsRenamed(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		members := f.stations[2:]
		order := buildOrder(members...)
		for _, station := range f.stations {
			station.partition = 1
		}
		id := f.openDecision(members[0], order)
		f.requireExecutionCount(1)
		rows := slices.Clone(f.fleet.Stations())
		rows[2].Name, rows[3].Name = "renamed-3", "renamed-4"
		f.replaceFleet(rows, f.nodes)

		var violation error
		if _, err := f.tryOpen(f.centres[0], order); decision.GetErrorCode(err) == decision.CodeInvalid {
			violation = fmt.Errorf("the repeat of decision %s, which has switched, is invalid: %w", id, err)
		}
		testutil.RequireKnownIssue(f.t, violation)
	})
}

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

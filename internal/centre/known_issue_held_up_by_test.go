package centre_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// runInterruptedDecision calls startFault 1 s before commit_at, and ends every partition 4 s later.
func (f *virtualFleet) runInterruptedDecision(startFault func()) decision.ID {
	initiator, request := f.stations[0], buildOrder(f.stations...)
	request.Deadline, request.VoteTime, request.CancelTime = 6*time.Second, time.Second, new(3*time.Second)
	f.runFor(20 * time.Second)
	id := f.openDecision(initiator, request)
	f.runFor(time.Until(id.CreatedAt().Add(initiator.disk.records[id].Spec.CommitAt - time.Second)))
	startFault()
	f.runFor(4 * time.Second)
	for _, station := range f.stations {
		station.partition = 0
	}
	f.runFor(2 * time.Minute)
	require.Equal(f.t, decision.StatusNoGo, initiator.getView(id).Status)
	return id
}

func TestKnownIssueCentreThatWasCutOffNamesNoMember(t *testing.T) {
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		dead := f.stations[4]
		id := f.runInterruptedDecision(func() {
			dead.stopProcess()
			f.nodes[5].cutLink(time.Minute)
		})
		require.Equal(t, []fleet.StationID{dead.row.ID}, f.getView(f.centres[1], id).HeldUpBy, "at the centre that was in contact")
		var violation error
		if len(f.getView(f.centres[0], id).HeldUpBy) == 0 {
			violation = errors.New("held_up_by is empty")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

func TestKnownIssueShortCutOfAMajorityNamesTheOtherMembers(t *testing.T) {
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		id := f.runInterruptedDecision(func() {
			for _, station := range f.stations[:3] {
				station.partition = 1
			}
		})
		var violation error
		if named := f.getView(f.centres[0], id).HeldUpBy; slices.Contains(named, f.stations[3].row.ID) || slices.Contains(named, f.stations[4].row.ID) {
			violation = fmt.Errorf("held_up_by is %v, which includes a member that kept its link to the centre", named)
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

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

// The accounts are the same as if the other three stations had been cut off.
func TestKnownIssueCentreThatWasDownNamesTheHealthySideOfACut(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		f.nodes[len(f.stations)].cutLink(2 * time.Minute)
		f.stations[0].partition, f.stations[1].partition = 1, 1
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(time.Minute)
		f.stations[0].partition, f.stations[1].partition = 0, 0
		f.runFor(2 * time.Minute)
		view := f.getView(f.centres[0], id)
		require.Equal(t, decision.StatusNoGo, view.Status)
		var err error
		if slices.Contains(view.HeldUpBy, f.stations[2].row.ID) {
			err = fmt.Errorf("held_up_by is %v, expected stations 1 and 2, or none", view.HeldUpBy)
		}
		testutil.RequireKnownIssue(t, err)
	})
}

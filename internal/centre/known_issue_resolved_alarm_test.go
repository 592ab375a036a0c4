package centre_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A resolution closes only the alarms that its centre knew of, and is final. An acknowledgement does not reach the members.
func TestKnownIssueTimeUnverifiedAfterAResolutionCannotBeClosedAtTheMembers(t *testing.T) {
	runVirtualFleet(t, 2, func(f *virtualFleet) {
		rebooted, centres := f.stations[1], f.nodes[2:]
		rebooted.operateEquipment = func(clock.Now, string) { rebooted.cutLink(time.Hour) }
		id := f.openDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(orderDuration + 30*time.Second)
		rebooted.startProcess()
		f.runFor(10 * time.Second)
		expected := alarm.Counts{alarm.TimeUnverified: 1}
		require.Equal(t, 1, rebooted.getStatus().OpenAlarms[alarm.TimeUnverified], "time_unverified before the resolution")
		resolve := func(note string) (err error) {
			f.runCall(func(ctx context.Context) {
				_, err = centres[0].centre.Resolve(ctx, id, decision.Resolution{Note: note, Switched: 0b10}, 0, []int{1}, "operator")
			})
			return err
		}
		require.NoError(t, resolve("both have switched"))
		rebooted.cutLink(0)
		f.runFor(2 * time.Minute)
		f.requireCode(resolve("the time was right"), decision.CodeConflict)

		for _, node := range centres {
			open, counts, err := node.centre.Alarms.ListDecisionAlarms(1)
			require.NoError(t, err)
			require.Equal(t, expected, counts, "open alarms at %s", node.row.Name)
			f.runCall(func(ctx context.Context) {
				_, err = node.centre.Alarms.AcknowledgeAlarms(ctx, id, []int{open[0].Number}, "operator")
			})
			require.NoError(t, err)
			open, _, err = node.centre.Alarms.ListDecisionAlarms(1)
			require.NoError(t, err)
			acknowledged, _ := node.centre.Alarms.ListAcknowledgedAlarms(1)
			require.Empty(t, append(open, acknowledged...), "alarms that %s lists after the acknowledgement", node.row.Name)
		}
		f.runFor(2 * time.Minute)
		var violation error
		for _, member := range f.stations {
			require.NotNil(t, member.getView(id).Resolution, "the resolution that releases the interlocks of %s", member.row.Name)
			if counts := member.getStatus().OpenAlarms; counts != (alarm.Counts{}) {
				require.Equal(t, expected, counts, "open alarms at %s", member.row.Name)
				violation = errors.Join(violation, fmt.Errorf("time_unverified is still open at %s", member.row.Name))
			}
		}
		testutil.RequireKnownIssue(t, violation)
	})
}

package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCancellationCoversAChangedAutomaticRetryOfARepeat(t *testing.T) {
	t.Parallel()
	for _, addsMember := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator, member, group := f.stations[4], f.stations[2], f.stations[2:]
			first := f.runVetoedDecision(member, buildOrder(group...))
			retry := buildExplicitRetry(first, group...)
			initiator.cutAfterOpening = 2 * orderDuration
			f.openDecision(initiator, retry)
			require.NoError(f.t, f.tryCancel(member, first))
			f.runFor(6 * time.Second)
			repeated := f.openDecision(member, retry)
			f.runFor(orderDuration)
			initiator.cutLink(0)
			automatic := buildAutomaticRetryOf(repeated, group...)
			if addsMember {
				automatic = buildAutomaticRetryOf(repeated, f.stations[1:]...)
			} else {
				automatic.Action += " (attempt 2)"
			}
			f.openDecision(member, automatic)
			f.runFor(orderDuration)
			require.Zero(f.t, len(f.executed), "execution count")
		})
	}
}

package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The repetition with the members' time must not wait for the dead members again, within the same writeTimeout.
func TestCancellationAtASlightlySlowCentreSucceedsWithTwoDeadMembers(t *testing.T) {
	t.Parallel()
	for _, centreLag := range []time.Duration{0, 100 * time.Millisecond} {
		runVirtualFleet(t, 7, func(f *virtualFleet) {
			for _, node := range f.nodes {
				node.clockOffset = centreLag
			}
			initiator := f.stations[2]
			f.stations[6].stopProcess()
			first := f.openDecision(initiator, buildOrder(f.stations[2:]...))
			f.runFor(orderDuration)
			second := f.openDecision(initiator, buildExplicitRetry(first, f.stations[2:6]...))
			f.stations[5].stopProcess()
			f.runFor(orderDuration)
			third := buildExplicitRetry(second, f.stations[1:4]...)
			third.IdempotencyKey = "order-7-c"
			f.openDecision(initiator, third)
			f.runFor(2 * time.Second)
			require.NoError(f.t, f.tryCancel(f.centres[0], second))
			f.requireExecutionCount(0)
		})
	}
}

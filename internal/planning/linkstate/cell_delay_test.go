package linkstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// watchJitteryTower adds jitter to every link of the first tower of an idle cluster. For 3 minutes it calls check each
// second, with that tower's relay and a member of the other tower.
func watchJitteryTower(t *testing.T, jitter time.Duration, check func(elapsed time.Duration, relay, observer *station)) {
	t.Helper()
	c := startCluster(t)
	for _, s := range c.cells[0] {
		s.addedJitter = jitter
	}
	for elapsed := time.Second; elapsed <= 3*time.Minute; elapsed += time.Second {
		c.advance(time.Second)
		check(elapsed, c.cells[0][0], c.cells[1][2])
	}
}

func TestJitterOfAWholeTowerReplacesNoRelay(t *testing.T) {
	for _, jitter := range []time.Duration{150 * time.Millisecond, 250 * time.Millisecond} {
		watchJitteryTower(t, jitter, func(_ time.Duration, relay, observer *station) {
			require.False(t, observer.conditions.GetAnomaly(relay.self.ID).IsReplaced, "IsReplaced")
		})
	}
}

func TestJitterOfAnIdleTowerLowersNoCapacity(t *testing.T) {
	for _, jitter := range []time.Duration{70 * time.Millisecond, 150 * time.Millisecond, 250 * time.Millisecond} {
		watchJitteryTower(t, jitter, func(_ time.Duration, relay, _ *station) {
			require.EqualValues(t, 1, relay.config.Scheduler.GetCapacityShare(), "the capacity share")
		})
	}
}

func TestCrossingCoversJitterThatPoolingHides(t *testing.T) {
	for _, jitter := range []time.Duration{50 * time.Millisecond, 70 * time.Millisecond} {
		meanDelay := (testLink.Delay + (maxJitter+jitter)/2).Seconds()
		watchJitteryTower(t, jitter, func(elapsed time.Duration, relay, observer *station) {
			if delay := observer.conditions.GetCrossing(relay.self).Delay; elapsed > time.Minute && delay < meanDelay {
				t.Fatalf("the crossing after %v of jitter %v is %g s, expected at least %g s", elapsed, jitter, delay, meanDelay)
			}
		})
	}
}

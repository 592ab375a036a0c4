package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

func TestReplacedDiskGetsEveryOpenAlarmBack(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		age        time.Duration
		alarmCount int
	}{{20 * time.Minute, 1}, {20 * time.Hour, 1}, {2 * time.Hour, 2*maxListedIDs + 1}, {2 * time.Hour, lifecycle.MaxWaitingEntries + 10}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 2, 1)
			replaced := c.stations[0]
			c.executeDecision(switched, switched)
			for range test.alarmCount {
				c.executeDecision(switched, failed)
			}
			c.runFor(test.age)
			c.executeDecision(switched, switched)
			c.runFor(time.Minute)
			replaced.startOnLostDisk()
			c.runFor(10 * time.Minute)
			replaced.assertAlarms(alarm.Counts{alarm.Failed: test.alarmCount})
			require.Equal(t, test.alarmCount+1, len(replaced.disk.records), "records, with the recent completed one")
		})
	}
}

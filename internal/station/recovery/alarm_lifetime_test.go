package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
)

func TestLateAlarmKeepsItsLifetimeAcrossRestart(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, id := c.stations[0], c.executeDecision(switched, noResult)
	c.runFor(alarmLifetime + time.Hour)
	require.NoError(t, c.stations[1].reportResult(id, failed))
	c.runFor(time.Minute)
	s.start()
	c.runFor(alarmLifetime - time.Hour)
	s.assertAlarms(alarm.Counts{alarm.Failed: 1})
	c.runFor(time.Hour)
	s.assertAlarms(alarm.Counts{})
}

func TestStepBeyondRetentionLeavesUnconfirmedOpen(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	c.executeDecision(switched, noResult)
	for _, c.wallOffset = range []time.Duration{0, 2 * testRetention, 0} {
		c.runFor(2 * minAlarmLifetime)
	}
	c.stations[0].assertAlarms(alarm.Counts{alarm.Unconfirmed: 1})
}

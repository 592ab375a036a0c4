package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// The cut-off member compares its timers only after the pause, which the other members' relay has shared.
func TestKnownIssuePauseBeforeACutOffMemberComparesRaisesAFalseAlarm(t *testing.T) {
	t.Parallel()
	f, trial := openWithoutRelays(t)
	f.advanceToDeadline(trial.id, -500*time.Millisecond)
	f.cutTower(trial.members[:1])
	f.advance(5 * time.Second)
	f.hooks.OnSend = nil
	remote := trial.members[2]
	for timeoutAt := f.Now() + time.Minute; f.countResults(remote, trial.id) < len(trial.members); f.advance(5 * time.Millisecond) {
		require.False(t, f.Now() > timeoutAt, "the wait for the results has timed out")
	}
	f.cutTower(trial.members[:1])
	f.advance(20 * time.Second)
	record, _ := f.ReadRecord(remote, trial.id)
	require.True(t, record.Finished, "the record is finished before the pause")
	f.pauseSecondTower()
	f.advance(10 * time.Second)
	f.hooks.OnSend = nil
	f.advance(2 * time.Minute)
	f.requireInsideWindow(trial)
	var violation error
	if alarmCount := f.countTimeAlarms(remote, trial.id); alarmCount > 0 {
		violation = fmt.Errorf("%d time alarms after timely executions", alarmCount)
	}
	testutil.RequireKnownIssue(t, violation)
}

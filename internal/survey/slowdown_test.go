package survey

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestSlowdownFollowsManySlowLevelsAndForgetsThem(t *testing.T) {
	var s Survey
	const predicted, decisionCount = 200 * time.Millisecond, 100
	predict := func() time.Duration { return predicted }
	s.RecordLevelTime(0, 2*predicted, predict)
	require.Near(t, "the ratio after one slow sample", s.slowdown.getRatio(0), 1, 0.2)
	var now time.Duration
	for ; now < 20*time.Second; now += 2 * predicted / decisionCount {
		s.RecordLevelTime(now, 2*predicted, predict)
	}
	require.Near(t, "the ratio while every level takes twice its prediction", s.slowdown.getRatio(now), 2, 0.1)
	require.Near(t, "the ratio a minute later", s.slowdown.getRatio(now+time.Minute), 1, 0.01)
}

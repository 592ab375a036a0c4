package linkstate

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/planning/prediction"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestSlowdownFollowsManySlowLevelsAndForgetsThem(t *testing.T) {
	var s Monitor
	const predicted, decisionCount = 200 * time.Millisecond, 100
	predict := func() prediction.LevelTime {
		return prediction.LevelTime{Mean: predicted.Seconds(), Deviation: predicted.Seconds()}
	}
	s.RecordLevelTime(0, 2*predicted, 2*predicted, predict)
	require.Near(t, "the ratio after one slow sample", s.slowdown.getRatio(0), 1, 0.2)
	var now time.Duration
	for ; now < 20*time.Second; now += 2 * predicted / decisionCount {
		s.RecordLevelTime(now, 2*predicted, 2*predicted, predict)
	}
	require.Near(t, "the ratio while every level takes twice its prediction", s.slowdown.getRatio(now), 2, 0.1)
	require.Near(t, "the ratio a minute later", s.slowdown.getRatio(now+time.Minute), 1, 0.01)
}

// recordLevels records a batch of levels every 50 ms from start to end. The model gives each level 200 ms with a deviation of 20 ms.
func recordLevels(s *Monitor, start, end time.Duration, batch ...time.Duration) {
	for now := start; now < end; now += 50 * time.Millisecond {
		for _, observed := range batch {
			s.RecordLevelTime(now, observed, observed, func() prediction.LevelTime { return prediction.LevelTime{Mean: 0.2, Deviation: 0.02} })
		}
	}
}

func TestSlowdownFollowsAStepWithinASecond(t *testing.T) {
	var s Monitor
	recordLevels(&s, 0, 20*time.Second, 200*time.Millisecond)
	recordLevels(&s, 20*time.Second, 21*time.Second, 400*time.Millisecond)
	require.Near(t, "the ratio 1 s after a step from 1 to 2", s.slowdown.getRatio(21*time.Second), 2, 0.35)
	recordLevels(&s, 21*time.Second, 40*time.Second, 400*time.Millisecond)
	recordLevels(&s, 40*time.Second, 41*time.Second, 200*time.Millisecond)
	require.Near(t, "the ratio 1 s after a step from 2 to 1", s.slowdown.getRatio(41*time.Second), 1, 0.35)
}

func TestSlowdownIsNotBiasedByTheFirstLevelOfABatch(t *testing.T) {
	var s Monitor
	const unit = 100 * time.Millisecond
	recordLevels(&s, 0, 20*time.Second, unit, 2*unit, 2*unit, 2*unit, 2*unit, 2*unit, 3*unit)
	require.Near(t, "the ratio", s.slowdown.getRatio(20*time.Second), 1, 0.1)
}

package linkstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

func TestSlowdownFollowsManySlowLevelsAndForgetsThem(t *testing.T) {
	s := Monitor{view: &view{}}
	const predicted, decisionCount = 200 * time.Millisecond, 100
	predict := func() prediction.LevelTime {
		return prediction.LevelTime{Mean: predicted.Seconds(), Deviation: predicted.Seconds()}
	}
	s.RecordLevelTime(0, 2*predicted, 2*predicted, predict)
	require.InDelta(t, 1, s.slowdown.getRatio(0), 0.2, "the ratio after one slow sample")
	var now time.Duration
	for ; now < 20*time.Second; now += 2 * predicted / decisionCount {
		s.RecordLevelTime(now, 2*predicted, 2*predicted, predict)
	}
	require.InDelta(t, 2, s.slowdown.getRatio(now), 0.1, "the ratio while every level takes twice its prediction")
	require.InDelta(t, 1, s.slowdown.getRatio(now+time.Minute), 0.01, "the ratio a minute later")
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
	s := Monitor{view: &view{}}
	recordLevels(&s, 0, 20*time.Second, 200*time.Millisecond)
	recordLevels(&s, 20*time.Second, 21*time.Second, 400*time.Millisecond)
	require.InDelta(t, 2, s.slowdown.getRatio(21*time.Second), 0.35, "the ratio 1 s after a step from 1 to 2")
	recordLevels(&s, 21*time.Second, 40*time.Second, 400*time.Millisecond)
	recordLevels(&s, 40*time.Second, 41*time.Second, 200*time.Millisecond)
	require.InDelta(t, 1, s.slowdown.getRatio(41*time.Second), 0.35, "the ratio 1 s after a step from 2 to 1")
}

func TestSlowdownIsNotBiasedByTheFirstLevelOfABatch(t *testing.T) {
	s := Monitor{view: &view{}}
	const unit = 100 * time.Millisecond
	recordLevels(&s, 0, 20*time.Second, unit, 2*unit, 2*unit, 2*unit, 2*unit, 2*unit, 3*unit)
	require.InDelta(t, 1, s.slowdown.getRatio(20*time.Second), 0.1, "the ratio")
}

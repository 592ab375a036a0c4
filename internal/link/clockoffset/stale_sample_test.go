package clockoffset

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestSamplesFromBeforePauseDoNotConfirmClock(t *testing.T) {
	const pause, roundTrip = 5 * time.Second, 10 * time.Millisecond
	var e Estimator
	now := clock.Now{Mono: time.Second, Wall: time.Unix(1_800_000_000, 0)}
	for peer := range fleet.StationID(7) {
		e.AddSample(now, peer+1, Sample{UnixMillis: now.Wall.UnixMilli()}, roundTrip)
	}
	require.Equal(t, "disputed before the pause", e.IsDisputed(now, time.Second), false)
	e.AddSample(now, 1, Sample{UnixMillis: now.Wall.Add(pause).UnixMilli()}, roundTrip)
	require.Equal(t, "disputed after the pause", e.IsDisputed(now, time.Second), true)
	require.Equal(t, "offset that one peer proves", e.GetOffset(now).Proven, 0)
	require.Near(t, "MinOffsetMillis", float64(e.MakeSample(now).MinOffsetMillis), -float64(pause.Milliseconds()), 50)
}

func TestPauseIsDatedByTheLatestSampleOfAPeerThatShowsIt(t *testing.T) {
	const pause, roundTrip = 5 * time.Second, 10 * time.Millisecond
	const oldPeer, recentPeer, pausedPeer = 1, 2, 3
	for _, order := range [][]fleet.StationID{{oldPeer, recentPeer, pausedPeer}, {pausedPeer, recentPeer, oldPeer}} {
		var e Estimator
		addSample := func(at time.Duration, peer fleet.StationID, lead time.Duration) {
			now := clock.Now{Mono: at, Wall: time.Unix(1_800_000_000, 0).Add(at)}
			e.AddSample(now, peer, Sample{UnixMillis: now.Wall.Add(lead).UnixMilli()}, roundTrip)
		}
		addSample(10*time.Second, oldPeer, 0)
		addSample(50*time.Second, recentPeer, 0)
		addSample(55*time.Second, pausedPeer, 0)
		for _, peer := range order {
			addSample(60*time.Second, peer, map[fleet.StationID]time.Duration{oldPeer: pause + 5*roundTrip, recentPeer: pause}[peer])
		}
		require.Equal(t, "pause start", e.GetPauseStart(), 50*time.Second)
	}
}

package clockoffset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestSamplesFromBeforePauseDoNotConfirmClock(t *testing.T) {
	const pause, roundTrip = 5 * time.Second, 10 * time.Millisecond
	var e Estimator
	now := clock.Now{Mono: time.Second, Wall: time.Unix(1_800_000_000, 0)}
	for peer := range fleet.StationID(7) {
		e.AddSample(now, peer+1, Sample{UnixMillis: now.Wall.UnixMilli()}, roundTrip)
	}
	require.False(t, e.IsDisputed(now, time.Second), "disputed before the pause")
	e.AddSample(now, 1, Sample{UnixMillis: now.Wall.Add(pause).UnixMilli()}, roundTrip)
	require.True(t, e.IsDisputed(now, time.Second), "disputed after the pause")
	require.Zero(t, e.GetOffset(now).Proven, "offset that one peer proves")
	require.InDelta(t, -float64(pause.Milliseconds()), float64(e.MakeSample(now).MinOffsetMillis), 50, "MinOffsetMillis")
}

func TestPauseIsDatedByTheLatestSampleOfAPeerThatShowsIt(t *testing.T) {
	const pause, roundTrip = 5 * time.Second, 10 * time.Millisecond
	const oldPeer, recentPeer, pausedPeer = 1, 2, 3
	for _, order := range [][]fleet.StationID{{oldPeer, recentPeer, pausedPeer}, {pausedPeer, recentPeer, oldPeer}} {
		var e Estimator
		addSample := func(at time.Duration, peer fleet.StationID, lead time.Duration) {
			now := clock.Now{Mono: at, Wall: time.Unix(1_800_000_000, 0).Add(at)}
			e.RecordAck(peer, at)
			e.AddSample(now, peer, Sample{UnixMillis: now.Wall.Add(lead).UnixMilli()}, roundTrip)
		}
		addSample(10*time.Second, oldPeer, 0)
		addSample(50*time.Second, recentPeer, 0)
		addSample(55*time.Second, pausedPeer, 0)
		for _, peer := range order {
			addSample(60*time.Second, peer, map[fleet.StationID]time.Duration{oldPeer: pause + 5*roundTrip, recentPeer: pause}[peer])
		}
		require.Equal(t, 50*time.Second, e.GetPauseStart(), "pause start")
	}
}

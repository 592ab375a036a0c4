package network

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestSlowdownFollowsManySlowLevelsAndForgetsThem(t *testing.T) {
	var h host
	const planned, decisionCount = 200 * time.Millisecond, 100
	h.RecordLevelTime(clock.Now{}, time.Minute, planned)
	require.Near(t, "the ratio after one stalled level", h.load.slowdown.getRatio(0), 1, 0.1)
	var now time.Duration
	for ; now < 20*time.Second; now += 2 * planned / decisionCount {
		h.RecordLevelTime(clock.Now{Mono: now}, 2*planned, planned)
	}
	require.Near(t, "the ratio while every level takes twice its plan", h.load.slowdown.getRatio(now), 2, 0.1)
	require.Near(t, "the ratio a minute later", h.load.slowdown.getRatio(now+time.Minute), 1, 0.01)
}

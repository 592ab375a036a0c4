package clockoffset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

func TestRelayDatesOnlyAPauseThatTheMemberHasShared(t *testing.T) {
	const relay, pause, roundTrip = 1, 5 * time.Second, 10 * time.Millisecond
	// The relay's monotonic clock loses relayLoss to the member's between 20 s and 40 s.
	for relayLoss, expected := range map[time.Duration]time.Duration{0: pause, pause: 0} {
		var e Estimator
		addSample := func(at, lead, reported time.Duration) {
			now := clock.Now{Mono: at, Wall: time.Unix(1_800_000_000, 0).Add(at)}
			e.RecordAck(relay, at)
			e.AddSample(now, relay, Sample{UnixMillis: now.Wall.Add(lead).UnixMilli(), PausedMillis: reported.Milliseconds()}, roundTrip)
		}
		addSample(time.Second, 0, 0)
		addSample(20*time.Second, 0, 0)
		addSample(40*time.Second, -relayLoss, pause)
		require.Len(t, e.ListUndatedReporters(), 1, "undated reporters")
		e.AdoptPauses(relay, 41*time.Second, []Pause{{Start: 15 * time.Second, Duration: pause}})
		require.Empty(t, e.ListUndatedReporters(), "undated reporters after AdoptPauses")
		require.Equal(t, expected, e.SumPausesAfter(10*time.Second), "pauses after 10 s with relayLoss %v", relayLoss)
		require.Zero(t, e.SumPausesAfter(26*time.Second), "pauses after the relay's last sample")
	}
}

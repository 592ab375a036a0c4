package clockoffset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

var relayIDs = [...]fleet.StationID{1, 2}

func TestLostTimeCountsEachPauseOfTheStationOnce(t *testing.T) {
	const pause = 5 * time.Second
	// A sample has the lead of the peer's monotonic clock, and the pauses that the peer has proven or only suspects.
	type sample struct {
		peer                    int
		lead, proven, suspected time.Duration
	}
	for name, test := range map[string]struct {
		samples  []sample
		expected time.Duration
	}{
		"shared":                           {[]sample{{proven: pause}}, pause},
		"shared, in increments":            {[]sample{{proven: pause / 2}, {proven: pause}}, pause},
		"shared with both peers":           {[]sample{{proven: pause}, {peer: 1}, {peer: 1, proven: pause}}, pause},
		"shared, then shown by another":    {[]sample{{proven: pause}, {peer: 1, lead: pause}}, pause},
		"shown by another, then shared":    {[]sample{{peer: 1, lead: pause}, {}, {proven: pause}}, pause},
		"shared in part":                   {[]sample{{lead: -pause / 2}, {lead: -pause / 2, proven: pause}}, pause / 2},
		"of the peer alone":                {[]sample{{lead: -pause}, {lead: -pause, proven: pause}}, 0},
		"only suspected by the peer":       {[]sample{{suspected: pause}}, 0},
		"after one that the peer has lost": {[]sample{{lead: -pause}, {}}, pause},
	} {
		var e Estimator
		for index, s := range append([]sample{{}, {peer: 1}}, test.samples...) {
			at, peer := time.Duration(index+1)*time.Second, relayIDs[s.peer]
			e.RecordAck(peer, at)
			e.AddSample(readClock(at, 0), peer, Sample{
				UnixMillis: readClock(at, s.lead).Wall.UnixMilli(), PausedMillis: (s.proven + s.suspected).Milliseconds(), SuspectedMillis: s.suspected.Milliseconds(),
			}, 0)
		}
		require.InDelta(t, test.expected, e.GetLostTime(), float64(tolerance), name)
	}
}

func TestSamplesThatWaitedThroughAPauseProveItOnce(t *testing.T) {
	const pause, resumedAt = 5 * time.Second, 2 * time.Second
	var e Estimator
	addSample := func(peerIndex int, sentAt, at, lead time.Duration) {
		e.RecordAck(relayIDs[peerIndex], sentAt)
		e.AddSample(readClock(at, 0), relayIDs[peerIndex], Sample{UnixMillis: readClock(at, lead).Wall.UnixMilli()}, 0)
	}
	addSample(0, time.Second, time.Second, 0)
	addSample(1, time.Second, time.Second, 0)
	addSample(0, time.Second, resumedAt, pause)
	addSample(1, time.Second, resumedAt, pause/5)
	addSample(1, resumedAt+time.Second, resumedAt+time.Second, pause)
	require.InDelta(t, pause, e.GetPossiblePausedTime(), float64(tolerance))
}

package timing

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
)

func buildLargestMessage() *message {
	m := &message{wall: maxTime.Truncate(time.Millisecond), steadyTime: time.Hour, knowsOwnDecisions: true, newestOwn: time.Minute, needsPauses: true}
	for index := range key(maxRunCount) {
		m.runs = append(m.runs, run{first: index % 2 << 62, last: math.MaxUint64 - index, runTraits: runTraits{hasClock: true, holdsResult: true}, lead: -m.wall})
	}
	for range clockoffset.MaxListedPauses {
		m.pauses = append(m.pauses, clockoffset.Pause{Start: time.Hour, Duration: time.Second})
	}
	return m
}

func TestLargestMessageFitsAndDecodesWithAppendedFields(t *testing.T) {
	encoded := buildLargestMessage().encode()
	require.LessOrEqual(t, len(encoded), rpc.MaxBodyBytes, "encoded bytes")
	decoded, err := decodeMessage(append(encoded, 1, 2, 3))
	require.NoError(t, err)
	require.Equal(t, *buildLargestMessage(), decoded)
}

// A receiver follows a run's clock, so that must never be ahead of any of its decisions' clocks.
func TestRunNeverStatesAClockAboveADecisionsOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		var sent message
		leads := make([]time.Duration, 100)
		for index := range leads {
			leads[index] = time.Duration(random.IntN(20)/19)*time.Second - time.Duration(random.Int64N(int64(3*runTolerance/2)))
			sent.runs.add(run{first: key(index), runTraits: runTraits{hasClock: true}, lead: leads[index]})
		}
		received, err := decodeMessage(sent.encode())
		require.NoError(t, err)
		require.Less(t, len(received.runs), len(leads), "run count")
		var next key
		for _, r := range received.runs {
			for require.Equal(t, next, r.first, "first key"); next <= r.last; next++ {
				require.True(t, r.lead <= leads[next] && leads[next] < r.lead+runTolerance+time.Millisecond, "lead %v of a decision with %v", r.lead, leads[next])
			}
		}
		require.Len(t, leads, int(next), "decisions in runs")
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(buildLargestMessage().encode())
	f.Add((&message{}).encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, err := decodeMessage(body)
		if err != nil {
			return
		}
		for _, r := range decoded.runs {
			require.LessOrEqual(t, r.first, r.last, "keys of a run")
		}
		again, err := decodeMessage(decoded.encode())
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}

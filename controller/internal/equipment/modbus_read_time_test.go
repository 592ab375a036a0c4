package equipment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

func TestLatestTimeFollowsASlowdownAndIgnoresOutliers(t *testing.T) {
	const usualTime = 55
	for name, test := range map[string]struct {
		// rounds follow five with usualTime. Each has the response times of the three units, in order.
		rounds   [][3]time.Duration
		expected [3]time.Duration
	}{
		"one outlier":           {[][3]time.Duration{{55, 55, 400}}, [3]time.Duration{55, 55, 55}},
		"two outliers":          {[][3]time.Duration{{55, 400, 400}}, [3]time.Duration{55, 55, 55}},
		"outlier beside jitter": {[][3]time.Duration{{57, 58, 400}}, [3]time.Duration{57, 57, 57}},
		"gateway slows":         {[][3]time.Duration{{120, 120, 120}}, [3]time.Duration{120, 120, 120}},
		"gateway has recovered": {[][3]time.Duration{{120, 120, 120}, {55, 55, 55}}, [3]time.Duration{55, 55, 55}},
		"one unit slows":        {[][3]time.Duration{{55, 400, 55}, {55, 410, 55}}, [3]time.Duration{55, 400, 55}},
		"one faster round":      {[][3]time.Duration{{10, 10, 10}}, [3]time.Duration{55, 55, 55}},
	} {
		var connection modbusConnection
		var times [3]latency.Window
		recordRound := func(samples [3]time.Duration) {
			for index, sample := range samples {
				connection.recordReadTime(&times[index], sample)
			}
		}
		for range 5 {
			recordRound([3]time.Duration{usualTime, usualTime, usualTime})
		}
		for _, round := range test.rounds {
			recordRound(round)
		}
		for index, expected := range test.expected {
			require.Equal(t, expected, connection.estimateLatestTime(&times[index]), "%s: unit %d", name, index)
		}
	}
}

func TestLatestShareOfRefusalsIgnoresTheResponsesBeforeThem(t *testing.T) {
	const requestTime = 1000
	for name, test := range map[string]struct {
		history  uint32
		expected time.Duration
	}{
		"every second request":  {0b1010101010101010, 3000},
		"two refused requests":  {0b1010, 1133},
		"one repeated request":  {0b11110, 1285},
		"refusals have stopped": {0b101010 << 26, 1206},
	} {
		var connection modbusConnection
		connection.busyHistory.Store(test.history)
		require.Equal(t, test.expected, connection.addRepeatTime(requestTime, true), name)
	}
}

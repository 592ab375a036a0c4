package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		var connection Connection
		device := connection.NewDevice("")
		recordRound := func(samples [3]time.Duration) {
			for index, sample := range samples {
				device.RecordRead(index, sample)
			}
		}
		for range 5 {
			recordRound([3]time.Duration{usualTime, usualTime, usualTime})
		}
		for _, round := range test.rounds {
			recordRound(round)
		}
		for index, expected := range test.expected {
			require.Equal(t, expected, connection.estimateLatestTime(device.GetReadTimes(index)), "%s: unit %d", name, index)
		}
	}
}

package linkstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/link/wire"
)

func TestPooledClassWeighsRelaysByTheirSamplesAndExcludesAnOutlier(t *testing.T) {
	makeAdvert := func(mean, sync time.Duration, sampleCount int) *wire.Advert {
		return &wire.Advert{Classes: []wire.ClassDelay{{Mean: mean, Deviation: mean / 2, Sync: sync, SampleCount: sampleCount}}}
	}
	pooled := poolClasses([]*wire.Advert{
		makeAdvert(4*time.Millisecond, usualSync, 30), makeAdvert(faultDelay, faultDelay, 200), makeAdvert(8*time.Millisecond, usualSync, 10),
	}, wire.MaxSampleCount)[0]
	require.InDelta(t, 0.005, pooled.Mean.Seconds(), 1e-6, "the mean")
	require.Equal(t, 40, pooled.SampleCount, "the sample count")
	require.Equal(t, usualSync, pooled.Sync, "the sync time")
}

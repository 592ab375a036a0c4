package linkstate

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestPooledClassWeighsRelaysByTheirSamplesAndExcludesAnOutlier(t *testing.T) {
	makeAdvert := func(mean, sync time.Duration, sampleCount int) *wire.Advert {
		return &wire.Advert{Classes: []wire.ClassDelay{{Mean: mean, Deviation: mean / 2, Sync: sync, SampleCount: sampleCount}}}
	}
	pooled := poolClasses([]*wire.Advert{
		makeAdvert(4*time.Millisecond, usualSync, 30), makeAdvert(faultDelay, faultDelay, 200), makeAdvert(8*time.Millisecond, usualSync, 10),
	}, wire.MaxSampleCount)[0]
	require.Near(t, "the mean", pooled.Mean.Seconds(), 0.005, 1e-6)
	require.Equal(t, "the sample count", pooled.SampleCount, 40)
	require.Equal(t, "the sync time", pooled.Sync, usualSync)
}

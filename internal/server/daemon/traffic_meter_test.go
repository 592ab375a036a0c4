package daemon

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestTrafficMeterCountsEachMonthAndOutlastsAWrongClock(t *testing.T) {
	type counts = [fleet.UplinkCount]uint64
	january, meter := time.Date(2030, time.January, 31, 23, 59, 0, 0, time.UTC), new(trafficMeter)
	for _, step := range []struct {
		at       time.Time
		totals   counts
		expected feed.Traffic
	}{
		{january, counts{100, 10}, feed.Traffic{Month: 203001, Bytes: counts{100, 10}}},
		{time.Unix(0, 0), counts{101, 10}, feed.Traffic{Month: 197001, Bytes: counts{1, 0}}},
		{january.In(time.FixedZone("", 3600)), counts{151, 15}, feed.Traffic{Month: 203001, Bytes: counts{150, 15}}},
		{january.Add(time.Minute), counts{171, 15}, feed.Traffic{Month: 203002, Bytes: counts{20, 0}}},
	} {
		require.Equal(t, step.expected, meter.recordTotals(step.at, step.totals))
	}
}

func TestMonthBytesOutlastRestartsAndReachTheCentre(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	configs, _ := createSignedFleet(t, 3)
	startStation(t, configs[1]).stop(t)
	saved := fmt.Sprintf(`[{"month":%d,"bytes":[7000000,3000000]}]`, feed.GetMonth(time.Now()))
	require.NoError(t, os.WriteFile(configs[1].getTrafficFile(), []byte(saved), 0o644))
	station := startStation(t, configs[1])
	station.waitForMetric(t, `gonogo_month_bytes{link="primary"} 7\.0\d+e\+06`)
	station.stop(t)
	startStation(t, configs[1])
	for range 2 {
		centre := startStation(t, configs[0])
		centre.waitForMetric(t, `gonogo_centre_station_month_bytes{link="backup",station="s1"} 3e\+06`)
		testutil.WaitUntil(t, "the count includes the earlier process's bytes", func() bool {
			listing, err := centre.ListStations(t.Context())
			return err == nil && listing.Stations[0].MonthBytes.Primary > 7_000_000 && listing.Stations[1].MonthBytes == nil
		})
		centre.stop(t)
	}
}

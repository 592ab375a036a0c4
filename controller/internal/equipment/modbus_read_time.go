package equipment

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// slowdownReadCount is how many consecutive slow reads show that a connection has slowed. Two may be outliers, as in a latency.Window.
const slowdownReadCount = 3

// recordReadTime adds sample to times, the response times of one addressRange.
func (c *modbusConnection) recordReadTime(times *latency.Window, sample time.Duration) {
	if median := getMedianTime(times); median > 0 {
		c.readExcesses.AddSample(sample - median)
	}
	times.AddSample(sample)
	c.readTimes.AddSample(sample)
}

// getSlowdown returns by how much each of the last slowdownReadCount reads has exceeded the median of its addressRange.
func (c *modbusConnection) getSlowdown() time.Duration {
	excesses := c.readExcesses.ListSamples()
	if len(excesses) < slowdownReadCount {
		return 0
	}
	return slices.Min(excesses[len(excesses)-slowdownReadCount:])
}

func getMedianTime(times *latency.Window) time.Duration {
	median, _ := times.GetStatistics()
	return median
}

func (c *modbusConnection) estimateLatestTime(times *latency.Window) time.Duration {
	return times.GetConfirmedLatest(c.getSlowdown())
}

func (d *modbusDriver) GetReadTime() (readTime time.Duration) {
	for _, times := range d.readTimes.Range {
		readTime = max(readTime, getMedianTime(times.(*latency.Window)))
	}
	return cmp.Or(readTime, d.getAssumedReadTime())
}

func (d *modbusDriver) AssumeReadTime(readTime time.Duration) { d.assumedReadTime.Store(&readTime) }

func (d *modbusDriver) getAssumedReadTime() time.Duration {
	if readTime := d.assumedReadTime.Load(); readTime != nil {
		return cmp.Or(*readTime, getMedianTime(&d.connection.readTimes))
	}
	return 0
}

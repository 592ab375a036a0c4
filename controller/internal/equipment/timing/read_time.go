package timing

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// slowdownReadCount is how many consecutive slow reads show that a connection has slowed. Two may be outliers, as in a latency.Window.
const slowdownReadCount = 3

// GetReadTimes returns the response times of an element of Check.Reads.
func (d *Device) GetReadTimes(read any) *latency.Window {
	times, _ := d.readTimes.LoadOrStore(read, new(latency.Window))
	return times.(*latency.Window)
}

// RecordRead takes a response time of an element of Check.Reads.
func (d *Device) RecordRead(read any, sample time.Duration) {
	times := d.GetReadTimes(read)
	if median := times.GetMedian(); median > 0 {
		d.connection.readExcesses.AddSample(sample - median)
	}
	times.AddSample(sample)
	d.connection.readTimes.AddSample(sample)
}

// getSlowdown returns by how much each of the last slowdownReadCount reads has exceeded the median of its kind.
func (c *Connection) getSlowdown() time.Duration {
	excesses := c.readExcesses.ListSamples()
	if len(excesses) < slowdownReadCount {
		return 0
	}
	return slices.Min(excesses[len(excesses)-slowdownReadCount:])
}

func (c *Connection) estimateLatestTime(times *latency.Window) time.Duration {
	return times.GetConfirmedLatest(c.getSlowdown())
}

// GetReadTime returns the median of the connection's last reads, of any device, or zero.
func (c *Connection) GetReadTime() time.Duration { return c.readTimes.GetMedian() }

// GetReadTime returns the usual time of the device's slowest read, or zero if none is known.
func (d *Device) GetReadTime() (readTime time.Duration) {
	for _, times := range d.readTimes.Range {
		readTime = max(readTime, times.(*latency.Window).GetMedian())
	}
	return cmp.Or(readTime, d.GetAssumedReadTime())
}

// AssumeReadTime sets the time of each read that has yet to be measured. Zero stands for that of the connection's other reads.
func (d *Device) AssumeReadTime(readTime time.Duration) { d.assumedReadTime.Store(&readTime) }

// GetAssumedReadTime returns zero unless AssumeReadTime has been called.
func (d *Device) GetAssumedReadTime() time.Duration {
	if readTime := d.assumedReadTime.Load(); readTime != nil {
		return cmp.Or(*readTime, d.connection.GetReadTime())
	}
	return 0
}

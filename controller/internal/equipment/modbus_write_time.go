package equipment

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// writeExcess holds by how much the writes to one device, or to all devices of one connection, have exceeded the reads of their time.
// Only a GO permits a write, so this lets reads replace the part of a write's time that was common to all requests.
type writeExcess struct{ commands, ends latency.Window }

// measureExcess never returns zero, which stands for no sample.
func (d *modbusDriver) measureExcess(writeTime time.Duration) time.Duration {
	return max(writeTime-d.getResponseTime(), time.Nanosecond)
}

func (d *modbusDriver) recordCommandTime(sample time.Duration) {
	excess := d.measureExcess(sample)
	d.commandTimes.AddSample(sample)
	d.writeExcess.commands.AddSample(excess)
	d.connection.writeExcess.commands.AddSample(excess)
}

func (d *modbusDriver) recordEndTime(sample time.Duration) {
	excess := d.measureExcess(sample)
	d.endTimes.AddSample(sample)
	d.writeExcess.ends.AddSample(excess)
	d.connection.writeExcess.ends.AddSample(excess)
}

// estimateWriteExcess returns the medians of the device's samples or, where it has none, of its connection's.
func (d *modbusDriver) estimateWriteExcess() (commandExcess, endExcess time.Duration) {
	getMedian := func(samples *latency.Window) time.Duration {
		median, _ := samples.GetStatistics()
		return median
	}
	return cmp.Or(getMedian(&d.writeExcess.commands), getMedian(&d.connection.writeExcess.commands)),
		cmp.Or(getMedian(&d.writeExcess.ends), getMedian(&d.connection.writeExcess.ends))
}

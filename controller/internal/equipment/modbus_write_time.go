package equipment

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// minUnmeasuredCommandTime is a write on a serial line of 9,600 bit/s. It applies until a connection has had a command, since a gateway
// may answer reads from a cache. A longer time would refuse a few dozen coinciding commands on a fast server.
const minUnmeasuredCommandTime = 30 * time.Millisecond

// WriteTimes is the stored form of the writeExcess of devices and connections. A key includes the address and the unit,
// so a device that is moved starts with no measurement.
type WriteTimes map[string]writeExcessSamples

type writeExcessSamples struct {
	Commands []time.Duration `json:"commands_ns,omitempty"`
	Ends     []time.Duration `json:"ends_ns,omitempty"`
}

// writeExcess holds by how much the writes to one device, or to all devices of one connection, have exceeded the reads of their time.
// Only a GO permits a write, so this lets reads replace the part of a write's time that was common to all requests.
type writeExcess struct{ commands, ends latency.Window }

// measureExcess never returns zero, which stands for no sample.
func (d *modbusDriver) measureExcess(writeTime time.Duration) time.Duration {
	return max(writeTime-d.getResponseTime(), time.Nanosecond)
}

func (d *modbusDriver) recordCommandTime(sample time.Duration) {
	d.commandTimes.AddSample(sample)
	if d.connection.mayHaveWaitedForBus() {
		return
	}
	excess := d.measureExcess(sample)
	d.writeExcess.commands.AddSample(excess)
	d.connection.writeExcess.commands.AddSample(excess)
}

func (d *modbusDriver) recordEndTime(sample time.Duration) {
	d.endTimes.AddSample(sample)
	if d.connection.mayHaveWaitedForBus() {
		return
	}
	excess := d.measureExcess(sample)
	d.writeExcess.ends.AddSample(excess)
	d.connection.writeExcess.ends.AddSample(excess)
}

// estimateWriteExcess returns the medians of the device's samples or, where it has none, of its connection's.
func (d *modbusDriver) estimateWriteExcess() (commandExcess, endExcess time.Duration) {
	getMedian := func(samples *latency.Window) time.Duration {
		median, _ := samples.GetStatistics()
		return median
	}
	return cmp.Or(getMedian(&d.writeExcess.commands), getMedian(&d.connection.writeExcess.commands), max(minUnmeasuredCommandTime-d.getResponseTime(), 0)),
		cmp.Or(getMedian(&d.writeExcess.ends), getMedian(&d.connection.writeExcess.ends))
}

func (d *modbusDriver) listWriteExcesses() map[string]*writeExcess {
	return map[string]*writeExcess{
		d.settings.Address: &d.connection.writeExcess,
		fmt.Sprintf("%s unit %d %s", d.settings.Address, *d.settings.Unit, d.name): &d.writeExcess,
	}
}

func (d *modbusDriver) ExportWriteTimes(times WriteTimes) {
	for key, excess := range d.listWriteExcesses() {
		if samples := (writeExcessSamples{excess.commands.ListSamples(), excess.ends.ListSamples()}); len(samples.Commands)+len(samples.Ends) > 0 {
			times[key] = samples
		}
	}
}

func (d *modbusDriver) ImportWriteTimes(times WriteTimes) {
	for key, excess := range d.listWriteExcesses() {
		excess.commands.ReplaceSamples(times[key].Commands)
		excess.ends.ReplaceSamples(times[key].Ends)
	}
}

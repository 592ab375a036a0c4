package timing

import (
	"cmp"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// minUnmeasuredCommandTime is a write on a serial line of 9,600 bit/s. It applies until a connection has had a command, since a gateway
// may answer reads from a cache. A longer time would refuse a few dozen coinciding commands on a fast server.
const minUnmeasuredCommandTime = 30 * time.Millisecond

// WriteTimes is the stored form of what a command needs and no check measures, by the key of a device or of a unit, or the address of a connection.
type WriteTimes map[string]savedWriteTimes

type savedWriteTimes struct {
	Commands    []time.Duration `json:"commands_ns,omitempty"`
	Ends        []time.Duration `json:"ends_ns,omitempty"`
	RequestGap  time.Duration   `json:"request_gap_ns,omitempty"`
	Runs        []time.Duration `json:"runs_ns,omitempty"`
	Concurrency concurrency     `json:"concurrency,omitempty"`
}

// writeExcess holds by how much the writes to one device, or to all devices of one connection, have exceeded the reads of their time.
// Only a GO permits a write, so this lets reads replace the part of a write's time that was common to all requests.
type writeExcess struct{ commands, ends latency.Window }

// getResponseTime returns the time of the slowest read of check.
func (d *Device) getResponseTime(check Check) (responseTime time.Duration) {
	for _, read := range check.Reads {
		responseTime = max(responseTime, d.GetReadTimes(read).GetMedian())
	}
	return responseTime
}

// measureExcess never returns zero, which stands for no sample.
func (d *Device) measureExcess(check Check, writeTime time.Duration) time.Duration {
	return max(writeTime-d.getResponseTime(check), time.Nanosecond)
}

// RecordCommand takes the response time of a command, and the check that precedes one.
func (d *Device) RecordCommand(check Check, sample time.Duration) {
	excess := d.measureExcess(check, sample)
	d.writeExcess.commands.AddSample(excess)
	d.connection.writeExcess.commands.AddSample(excess)
}

// RecordEnd is RecordCommand for the write that ends a command.
func (d *Device) RecordEnd(check Check, sample time.Duration) {
	excess := d.measureExcess(check, sample)
	d.writeExcess.ends.AddSample(excess)
	d.connection.writeExcess.ends.AddSample(excess)
}

// estimateWriteExcess returns the medians of the device's samples or, where it has none, of its connection's.
func (d *Device) estimateWriteExcess(check Check) (commandExcess, endExcess time.Duration) {
	own, shared := &d.writeExcess, &d.connection.writeExcess
	unmeasuredExcess := max(minUnmeasuredCommandTime-d.getResponseTime(check), 0)
	if check.HasSelect {
		unmeasuredExcess += max(minUnmeasuredCommandTime, d.GetReadTime())
	}
	return cmp.Or(own.commands.GetMedian(), shared.commands.GetMedian(), unmeasuredExcess),
		cmp.Or(own.ends.GetMedian(), shared.ends.GetMedian())
}

// getUnitKey identifies the device's Unit in WriteTimes.
func (d *Device) getUnitKey() string { return "commands of " + cmp.Or(d.Unit, d.connection.Address) }

// ExportWriteTimes adds the measurements of the device and of its connection to times.
func (d *Device) ExportWriteTimes(times WriteTimes) {
	exportEntry := func(key string, excess *writeExcess, saved savedWriteTimes) {
		saved.Commands, saved.Ends = excess.commands.ListSamples(), excess.ends.ListSamples()
		if len(saved.Commands)+len(saved.Ends)+len(saved.Runs) > 0 || saved.RequestGap > 0 || saved.Concurrency != concurrencyUnknown {
			times[key] = saved
		}
	}
	atOneUnit, acrossUnits := d.getConcurrencies()
	exportEntry(d.connection.Address, &d.connection.writeExcess, savedWriteTimes{Concurrency: acrossUnits})
	exportEntry(d.getUnitKey(), new(writeExcess), savedWriteTimes{Concurrency: atOneUnit})
	exportEntry(d.key, &d.writeExcess, savedWriteTimes{RequestGap: d.GetRequestGap(), Runs: d.runTimes.ListSamples()})
}

// ImportWriteTimes replaces those measurements by the ones in times, which may be nil. It never shortens the request gap.
func (d *Device) ImportWriteTimes(times WriteTimes) {
	for key, excess := range map[string]*writeExcess{d.connection.Address: &d.connection.writeExcess, d.key: &d.writeExcess} {
		excess.commands.ReplaceSamples(times[key].Commands)
		excess.ends.ReplaceSamples(times[key].Ends)
	}
	d.runTimes.ReplaceSamples(times[d.key].Runs)
	d.setConcurrencies(times[d.getUnitKey()].Concurrency, times[d.connection.Address].Concurrency)
	d.SetRequestGap(max(d.GetRequestGap(), times[d.key].RequestGap))
}

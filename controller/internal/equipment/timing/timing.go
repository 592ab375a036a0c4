// Package timing predicts how long an operation occupies a connection, from the response times that a driver of any protocol records.
package timing

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// Connection has the measurements of a connection that carries one request at a time. It is safe for concurrent use.
type Connection struct {
	// Address identifies the connection.
	Address string
	Busy    BusyHistory
	Stalls  StallCounter
	Running RunningCommands
	// writeExcess stands in for that of a device that has had no command yet.
	writeExcess writeExcess
	// readExcesses has by how much each of the last reads has exceeded the median of its kind.
	readExcesses latency.Window
	// readTimes has the last reads of all devices.
	readTimes latency.Window
}

// Device has the measurements of one device. It is safe for concurrent use.
type Device struct {
	// Unit names a part of the server that may run its commands independently of the others. It is constant, and may be empty.
	Unit       string
	connection *Connection
	// key identifies the device in WriteTimes.
	key string
	// readTimes maps each element of Check.Reads to its *latency.Window.
	readTimes sync.Map
	// assumedReadTime is nil unless AssumeReadTime has been called.
	assumedReadTime atomic.Pointer[time.Duration]
	writeExcess     writeExcess
	// runTimes are from the acceptance of a command to its end.
	runTimes latency.Window
	// requestGap is a time.Duration.
	requestGap atomic.Int64
}

// NewDevice returns a device with no measurements. key must be unique, and should change if the device is moved.
func (c *Connection) NewDevice(key string) *Device { return &Device{connection: c, key: key} }

// GetRequestGap returns the silence that the device needs between a response and its next request.
func (d *Device) GetRequestGap() time.Duration { return time.Duration(d.requestGap.Load()) }

// SetRequestGap records a measurement of that silence.
func (d *Device) SetRequestGap(gap time.Duration) { d.requestGap.Store(int64(gap)) }

// Check is what a driver sends for one reading of a device.
type Check struct {
	// Reads has a comparable key for each request.
	Reads []any
	// SharedRead is that of Load.
	SharedRead any
	// HasSelect means that a command takes two requests.
	HasSelect bool
	// RequestTimeout and IsSilent are those of Load.
	RequestTimeout time.Duration
	IsSilent       bool
	// SetupTime is that of Load, and SetupShare each request's part of it.
	SetupTime, SetupShare time.Duration
}

// Operation is a check, and the command that may follow it.
type Operation struct {
	Check
	HasCommand, HasPulse bool
	// SharedOutput is that of Load, and IdleHoldTime the part of its HoldTime that is not spent on requests.
	SharedOutput string
	IdleHoldTime time.Duration
}

// Load is the time for which one operation of a device occupies its connection.
type Load struct {
	// Address identifies the connection.
	Address string
	// ResponseTime is that of one request.
	ResponseTime time.Duration
	// SetupTime is that of a new connection to a server with a request limit. The other times include their share of it.
	SetupTime time.Duration
	// ReadTime is that of the check, and WriteTime that of the command and the end of its pulse.
	ReadTime, WriteTime time.Duration
	// SharedRead, unless nil, is a comparable key of the devices whose checks are one request if they coincide.
	SharedRead any
	// CommandTime is the command's part of WriteTime.
	CommandTime time.Duration
	// ExclusiveTime is for how long the server may then refuse other commands. It is zero if the server does not, or if it is unmeasured,
	// and a nanosecond if it is negligible. RemainingExclusiveTime is what is left of that for the commands that are running.
	ExclusiveTime, RemainingExclusiveTime time.Duration
	// Unit is that of the Device. IsExclusivePerUnit means that only the commands of that unit are refused.
	Unit               string
	IsExclusivePerUnit bool
	// SharedOutput, unless empty, identifies an output that no other device can use for HoldTime.
	SharedOutput string
	HoldTime     time.Duration
	// RequestTimeout is the longest time of one read.
	RequestTimeout time.Duration
	// IsSilent means that the device has not answered its last request in time, so the next may hold a gateway's bus.
	IsSilent bool
	// HasOutlier means that the latest time of a read is far above its estimate.
	HasOutlier bool
	// HasRefusals means that the times of a latest load include a share of busy refusals, which more reads may lower.
	HasRefusals bool
	// Uncertainty is the fraction by which those times may be too low, because few responses have shown that share. More reads lower it to 0.
	Uncertainty float64
	// StallTime is the total time, so far, of the connection's requests to any device whose response was overdue or missing.
	StallTime time.Duration
}

// EstimateLoad uses the medians of recent response times.
func (d *Device) EstimateLoad(operation Operation) Load {
	return d.calculateLoad(operation, (*latency.Window).GetMedian, d.connection.Busy.estimateUsualShare())
}

// EstimateLatestLoad uses the latest response times that another sample confirms.
func (d *Device) EstimateLatestLoad(operation Operation) Load {
	share, worstShare := d.connection.Busy.estimateLatestShares()
	load := d.calculateLoad(operation, d.connection.estimateLatestTime, share)
	load.HasRefusals, load.Uncertainty = share > 0, getRepeatFactor(worstShare)/getRepeatFactor(share)-1
	return load
}

// getRepeatFactor returns by how much a share of busy refusals multiplies the time of requests. A refused command also costs a new check.
func getRepeatFactor(busyShare float64) float64 { return 1 + 2*busyShare/(1-busyShare) }

func (d *Device) calculateLoad(operation Operation, estimateReadTime func(*latency.Window) time.Duration, busyShare float64) Load {
	addRepeatTime := func(requestTime time.Duration) time.Duration {
		return time.Duration(float64(requestTime) * getRepeatFactor(busyShare))
	}
	load := Load{
		Address: d.connection.Address, RequestTimeout: operation.RequestTimeout, IsSilent: operation.IsSilent,
		SharedRead: operation.SharedRead, SetupTime: operation.SetupTime, StallTime: d.connection.Stalls.getTotal(),
	}
	for _, read := range operation.Reads {
		readTime := cmp.Or(estimateReadTime(d.GetReadTimes(read)), d.GetAssumedReadTime())
		load.HasOutlier = load.HasOutlier || d.GetReadTimes(read).EndsWithOutlier(readTime)
		readTime += operation.SetupShare + d.GetRequestGap()
		load.ReadTime, load.ResponseTime = load.ReadTime+addRepeatTime(readTime), max(load.ResponseTime, readTime)
	}
	if !operation.HasCommand {
		return load
	}
	load.Unit = d.Unit
	load.ExclusiveTime, load.RemainingExclusiveTime, load.IsExclusivePerUnit = d.estimateExclusiveTimes()
	commandExcess, endExcess := d.estimateWriteExcess(operation.Check)
	writeTime := load.ResponseTime + commandExcess
	load.CommandTime = addRepeatTime(writeTime)
	if operation.HasPulse {
		writeTime += load.ResponseTime + endExcess
	}
	load.WriteTime = addRepeatTime(writeTime)
	if load.SharedOutput = operation.SharedOutput; load.SharedOutput != "" {
		// The end of the hold may find a request in progress, and the next command repeats its check.
		load.HoldTime = load.WriteTime + operation.IdleHoldTime + load.ResponseTime + load.ReadTime
	}
	return load
}

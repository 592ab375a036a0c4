package timing

import (
	"sync"
	"time"
)

// Many servers run one command at a time, and refuse another until the first has ended. This file measures how long each device's
// command runs, and finds out whether its server is one of those.

// minRunTime is the time below which a command has ended before the next request of a real server.
const minRunTime = 10 * time.Millisecond

// concurrency is what a server has shown of its commands. It is saved.
type concurrency string

const (
	concurrencyUnknown concurrency = ""
	// concurrencyParallel follows a command that was accepted while another one ran.
	concurrencyParallel concurrency = "parallel"
	// concurrencySerial follows one that was refused then, and is final.
	concurrencySerial concurrency = "serial"
)

// runningCommand is a command that its server may have accepted, and has not terminated.
type runningCommand struct {
	position             string
	startedAt, timeoutAt time.Time
	// travellingAt is the last reading of another position. It is zero if there has been none since the start.
	travellingAt time.Time
	// overlappedAt is when the server first accepted a later command, or zero.
	overlappedAt time.Time
	// hasArrived means that the device has been read in position. wasInPosition means that it was there before.
	hasArrived, wasInPosition bool
	isAccepted                bool
}

// RunningCommands holds those of one server. It is safe for concurrent use.
type RunningCommands struct {
	// IsSerialByDefault applies until the server has shown its concurrency. It is constant.
	IsSerialByDefault bool

	mutex       sync.Mutex
	concurrency concurrency
	commands    map[*Device]*runningCommand
	// lastPositions has the latest reading of each device.
	lastPositions map[*Device]string
	terminatedAt  time.Time
}

// StartCommand takes a command for position that the server may run. isAccepted means that its answer rules out that it is busy.
func (d *Device) StartCommand(position string, operateTimeout time.Duration, isAccepted bool) {
	r, now := &d.connection.Running, time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.commands == nil {
		r.commands = map[*Device]*runningCommand{}
	}
	for _, earlier := range r.commands {
		if isAccepted && earlier.isAccepted && earlier.overlappedAt.IsZero() {
			earlier.overlappedAt = now
		}
	}
	isInPosition := r.lastPositions[d] == position
	r.commands[d] = &runningCommand{position: position, startedAt: now, timeoutAt: now.Add(operateTimeout), hasArrived: isInPosition, wasInPosition: isInPosition, isAccepted: isAccepted}
}

// TerminateCommand takes the server's statement that the device's command has ended.
func (d *Device) TerminateCommand(isSuccess bool) {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if command := r.commands[d]; command != nil && isSuccess && !command.wasInPosition && time.Now().Before(command.timeoutAt) {
		d.runTimes.AddSample(time.Since(command.startedAt))
		r.recordRunning(command, time.Now())
	}
	delete(r.commands, d)
	r.terminatedAt = time.Now()
}

// RecordPosition takes each reading, with the start of its request. For a server that terminates no command, the travel is the run time.
func (d *Device) RecordPosition(position string, readAt time.Time) {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastPositions == nil {
		r.lastPositions = map[*Device]string{}
	}
	r.lastPositions[d] = position
	switch command := r.commands[d]; {
	case command == nil || command.hasArrived || readAt.Before(command.startedAt) || readAt.After(command.timeoutAt):
	case position != command.position:
		command.travellingAt = readAt
	default:
		command.hasArrived = true
		d.runTimes.AddSample(max(command.travellingAt.Sub(command.startedAt), time.Nanosecond))
		r.recordRunning(command, command.travellingAt)
	}
}

// IsInPosition reports whether the latest reading has shown position.
func (d *Device) IsInPosition(position string) bool {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastPositions[d] == position
}

// recordRunning takes a time at which command was still running. It requires the mutex.
func (r *RunningCommands) recordRunning(command *runningCommand, runningAt time.Time) {
	if !command.overlappedAt.IsZero() && runningAt.Sub(command.overlappedAt) > minRunTime && r.concurrency == concurrencyUnknown {
		r.concurrency = concurrencyParallel
	}
}

// MayBeBusy reports whether a command has been neither terminated nor started longer ago than its operate_timeout.
func (r *RunningCommands) MayBeBusy() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, command := range r.commands {
		if time.Now().Before(command.timeoutAt) {
			return true
		}
	}
	return false
}

// RecordBusyRefusal must follow the refusal of a command that was sent while MayBeBusy.
func (r *RunningCommands) RecordBusyRefusal() { r.setConcurrency(concurrencySerial) }

// GetTerminationTime returns when the server last terminated a command, or zero.
func (r *RunningCommands) GetTerminationTime() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.terminatedAt
}

func (r *RunningCommands) getConcurrency() concurrency {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.concurrency
}

func (r *RunningCommands) setConcurrency(shown concurrency) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.concurrency = shown
}

// estimateExclusiveTimes returns for how long a command of d would make its server refuse others, and for how much longer the
// running commands will. A command that is unmeasured or overdue may run until its operate_timeout.
func (d *Device) estimateExclusiveTimes() (runTime, remainingTime time.Duration) {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.concurrency == concurrencyParallel || r.concurrency == concurrencyUnknown && !r.IsSerialByDefault {
		return 0, 0
	}
	for device, command := range r.commands {
		_, usualTime := device.runTimes.GetStatistics()
		endsAt := command.startedAt.Add(usualTime)
		if !command.hasArrived && (usualTime == 0 || command.travellingAt.After(endsAt.Add(usualTime/4))) {
			endsAt = command.timeoutAt
		}
		remainingTime = max(remainingTime, time.Until(endsAt))
	}
	if _, runTime = d.runTimes.GetStatistics(); runTime > 0 && runTime < minRunTime {
		runTime = time.Nanosecond
	}
	return runTime, remainingTime
}

package timing

import (
	"sync"
	"time"
)

// Many servers run one command at a time, and refuse another until the first has ended. This file measures how long each device's
// command runs, and finds out whether its server is one of those.

// minRunTime is the time below which a command has ended before the next request of a real server.
const minRunTime = 10 * time.Millisecond

// concurrency is what a server has shown of its commands, at one unit or at different ones. It is saved.
type concurrency string

const (
	concurrencyUnknown concurrency = ""
	// concurrencyParallel follows a command that was accepted while another one ran.
	concurrencyParallel concurrency = "parallel"
	// concurrencySerial follows one that was refused then, and is final.
	concurrencySerial concurrency = "serial"
)

// relation is that of the units of two devices. A gateway may run one command at a time in each unit, and its units independently.
type relation int

const (
	relationSameUnit relation = iota
	relationOtherUnit
	relationCount
)

func (d *Device) getRelation(other *Device) relation {
	if d.Unit == other.Unit {
		return relationSameUnit
	}
	return relationOtherUnit
}

// runningCommand is a command that its server may have accepted, and has not terminated.
type runningCommand struct {
	position             string
	startedAt, timeoutAt time.Time
	// travellingAt is the last reading of another position. It is zero if there has been none since the start.
	travellingAt time.Time
	// answeredAt is the end of the last reading, or else startedAt.
	answeredAt time.Time
	// overlapTimes has when the server first accepted a later command, or zero.
	overlapTimes [relationCount]time.Time
	// hasArrived means that the device has been read in position. wasInPosition means that it was there before.
	hasArrived, wasInPosition bool
	isAccepted                bool
}

// isTravelling returns false for nil.
func (c *runningCommand) isTravelling() bool {
	return c != nil && !c.hasArrived && time.Now().Before(c.timeoutAt)
}

// RunningCommands holds those of one server. It is safe for concurrent use.
type RunningCommands struct {
	// IsSerialByDefault applies until the server has shown its concurrency. It is constant.
	IsSerialByDefault bool

	mutex             sync.Mutex
	concurrencyByUnit map[string]concurrency
	acrossUnits       concurrency
	commands          map[*Device]*runningCommand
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
	for device, earlier := range r.commands {
		if overlappedAt := &earlier.overlapTimes[d.getRelation(device)]; isAccepted && earlier.isAccepted && overlappedAt.IsZero() {
			*overlappedAt = now
		}
	}
	isInPosition := r.lastPositions[d] == position
	r.commands[d] = &runningCommand{position: position, startedAt: now, answeredAt: now, timeoutAt: now.Add(operateTimeout), hasArrived: isInPosition, wasInPosition: isInPosition, isAccepted: isAccepted}
}

// TerminateCommand takes the server's statement that the device's command has ended.
func (d *Device) TerminateCommand(isSuccess bool) {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if command := r.commands[d]; command != nil && isSuccess && !command.wasInPosition && time.Now().Before(command.timeoutAt) {
		d.runTimes.AddSample(time.Since(command.startedAt))
		d.recordRunning(command, time.Now())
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
		command.travellingAt, command.answeredAt = readAt, time.Now()
	default:
		command.hasArrived = true
		d.runTimes.AddSample(max(command.travellingAt.Sub(command.startedAt), time.Nanosecond))
		d.recordRunning(command, command.travellingAt)
	}
}

// IsTravelling reports whether the device has a command that is neither overdue nor known to have reached its position.
func (d *Device) IsTravelling() bool {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.commands[d].isTravelling()
}

// IsInPosition reports whether the latest reading has shown position.
func (d *Device) IsInPosition(position string) bool {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastPositions[d] == position
}

// recordRunning takes a time at which command was still running. It requires the mutex.
func (d *Device) recordRunning(command *runningCommand, runningAt time.Time) {
	for index, overlappedAt := range command.overlapTimes {
		if !overlappedAt.IsZero() && runningAt.Sub(overlappedAt) > minRunTime {
			// A server that is serial as a whole would have refused either overlap.
			d.recordConcurrency(relation(index), concurrencyParallel)
			d.recordConcurrency(relationOtherUnit, concurrencyParallel)
		}
	}
}

// recordConcurrency takes what the server has shown of a command of d and one that is related to it. It requires the mutex.
func (d *Device) recordConcurrency(related relation, shown concurrency) {
	r := &d.connection.Running
	if related == relationOtherUnit && r.acrossUnits != concurrencySerial {
		r.acrossUnits = shown
	} else if related == relationSameUnit && r.concurrencyByUnit[d.Unit] != concurrencySerial {
		r.setUnitConcurrency(d.Unit, shown)
	}
}

// setUnitConcurrency requires the mutex.
func (r *RunningCommands) setUnitConcurrency(unit string, shown concurrency) {
	if r.concurrencyByUnit == nil {
		r.concurrencyByUnit = map[string]concurrency{}
	}
	r.concurrencyByUnit[unit] = shown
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

// RecordBusyRefusal must follow the refusal of a command that was sent while MayBeBusy. It blames another unit only if
// the device's own has no running command.
func (d *Device) RecordBusyRefusal() {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var isRunning [relationCount]bool
	for device, command := range r.commands {
		if time.Now().Before(command.timeoutAt) {
			isRunning[d.getRelation(device)] = true
		}
	}
	if isRunning[relationOtherUnit] && !isRunning[relationSameUnit] {
		d.recordConcurrency(relationOtherUnit, concurrencySerial)
	} else {
		d.recordConcurrency(relationSameUnit, concurrencySerial)
	}
}

// RecordBusyRead takes a read that the server has refused as busy. The travels that it may hide count as lasting until now.
func (r *RunningCommands) RecordBusyRead() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, command := range r.commands {
		if command.isTravelling() {
			command.travellingAt = time.Now()
		}
	}
}

// RecordBusyReadTimeout takes a read that the server has refused as busy from startedAt until its timeout. During the travel of
// another device, that shows a server which runs one command at a time, unless the travelling device could be read meanwhile.
func (d *Device) RecordBusyReadTimeout(startedAt time.Time) {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for device, command := range r.commands {
		if command.isTravelling() && !command.answeredAt.After(startedAt) && !r.commands[d].isTravelling() {
			d.recordConcurrency(d.getRelation(device), concurrencySerial)
		}
	}
}

// GetTerminationTime returns when the server last terminated a command, or zero.
func (r *RunningCommands) GetTerminationTime() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.terminatedAt
}

func (d *Device) getConcurrencies() (atOneUnit, acrossUnits concurrency) {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.concurrencyByUnit[d.Unit], r.acrossUnits
}

func (d *Device) setConcurrencies(atOneUnit, acrossUnits concurrency) {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.setUnitConcurrency(d.Unit, atOneUnit)
	r.acrossUnits = acrossUnits
}

// estimateExclusiveTimes returns for how long a command of d would make its server refuse others, and for how much longer the
// running commands will. A command that is unmeasured or overdue may run until its operate_timeout.
// isPerUnit means that both apply only to the commands of the device's unit.
func (d *Device) estimateExclusiveTimes() (runTime, remainingTime time.Duration, isPerUnit bool) {
	r := &d.connection.Running
	r.mutex.Lock()
	defer r.mutex.Unlock()
	atOneUnit, acrossUnits := r.concurrencyByUnit[d.Unit], r.acrossUnits
	if acrossUnits != concurrencySerial && (atOneUnit == concurrencyParallel || atOneUnit == concurrencyUnknown && !r.IsSerialByDefault) {
		return 0, 0, false
	}
	isPerUnit = acrossUnits == concurrencyParallel
	for device, command := range r.commands {
		if isPerUnit && device.Unit != d.Unit {
			continue
		}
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
	return runTime, remainingTime, isPerUnit
}

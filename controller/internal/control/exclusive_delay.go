package control

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// A server that runs one command at a time delays a command by the run times of those before it, which can far exceed a window.
// An operation sends its longest command last. Among operations any order is possible.

// exclusiveLoad is what one operation needs of such a server, besides its requests.
type exclusiveLoad struct {
	// totalTime is that of all its commands, and lastTime the part that follows the sending of the last.
	totalTime, lastTime time.Duration
	hasUnmeasured       bool
	// remainingTime is that of the commands which were running at the estimate, of any operation.
	remainingTime time.Duration
}

// addCommand includes the refused attempt and the new check of the command that follows.
func (l *exclusiveLoad) addCommand(device timing.Load) {
	runTime := device.ExclusiveTime
	if runTime > time.Nanosecond {
		runTime += equipment.CommandRepeatInterval + device.ResponseTime + device.CommandTime
	}
	l.totalTime, l.lastTime, l.remainingTime = l.totalTime+runTime, max(l.lastTime, runTime), device.RemainingExclusiveTime
	if l.hasUnmeasured = l.hasUnmeasured || runTime == 0; l.hasUnmeasured {
		l.lastTime = 0
	}
}

// getExclusiveUnit returns the unit to which the server limits the refusals of command, or "" for the whole server.
func getExclusiveUnit(command timing.Load) string {
	if command.IsExclusivePerUnit {
		return command.Unit
	}
	return ""
}

// sumExclusiveLoad takes a result of getExclusiveUnit, and reports whether the operation has a command there.
func (l connectionLoad) sumExclusiveLoad(unit string) (sum exclusiveLoad, hasCommand bool) {
	for index := range l.commands {
		if unit == "" || l.commands[index].Unit == unit {
			sum.addCommand(l.commands[index])
			hasCommand = true
		}
	}
	return sum, hasCommand
}

// findPredecessors returns, for each of devices whose server may run one command at a time, the device whose command goes just before its own.
// An unmeasured command goes last.
func findPredecessors(devices []*deviceOperation) map[*deviceOperation]*deviceOperation {
	type scope struct{ address, unit string }
	devicesByScope, runTimes := map[scope][]*deviceOperation{}, map[*deviceOperation]time.Duration{}
	for _, device := range devices {
		load := device.EstimateLoad(device.target)
		key := scope{load.Address, getExclusiveUnit(load)}
		devicesByScope[key], runTimes[device] = append(devicesByScope[key], device), load.ExclusiveTime
	}
	predecessors := map[*deviceOperation]*deviceOperation{}
	for _, group := range devicesByScope {
		if !slices.ContainsFunc(group, func(device *deviceOperation) bool { return runTimes[device] > time.Nanosecond }) {
			continue
		}
		slices.SortStableFunc(group, func(a, b *deviceOperation) int {
			return cmp.Compare(cmp.Or(runTimes[a], time.Hour), cmp.Or(runTimes[b], time.Hour))
		})
		for index, device := range group[1:] {
			predecessors[device] = group[index]
		}
	}
	return predecessors
}

// checkExclusiveDelays refuses planned if it, or an operation that it would delay, could not send a command within budget. It requires the mutex.
func (s *operationSchedule) checkExclusiveDelays(planned plannedOperation, budget time.Duration) error {
	for _, address := range slices.Sorted(maps.Keys(planned.loads)) {
		var units []string
		for _, command := range planned.loads[address].commands {
			units = append(units, getExclusiveUnit(command))
		}
		slices.Sort(units)
		for _, unit := range slices.Compact(units) {
			if err := s.checkExclusiveDelay(planned, address, unit, budget); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkExclusiveDelay is checkExclusiveDelays for one connection, and one result of getExclusiveUnit.
func (s *operationSchedule) checkExclusiveDelay(planned plannedOperation, address, unit string, budget time.Duration) error {
	own, _ := planned.loads[address].sumExclusiveLoad(unit)
	var others []plannedOperation
	isExclusive := own.totalTime+own.remainingTime > time.Millisecond
	for _, other := range s.operations {
		if load, hasCommand := other.loads[address].sumExclusiveLoad(unit); hasCommand {
			others, isExclusive = append(others, other), isExclusive || load.totalTime > time.Millisecond
		}
	}
	if !isExclusive {
		return nil
	}
	compareStarts := func(a, b plannedOperation) int { return a.latestStart.Compare(b.latestStart) }
	slices.SortFunc(others, compareStarts)
	operations := slices.SortedStableFunc(slices.Values(append(slices.Clone(others), planned)), compareStarts)
	busyUntil := planned.estimatedAt.Add(own.remainingTime)
	for _, affected := range operations {
		if planned.earliestStart.Sub(affected.latestStart) > budget || affected.earliestStart.Sub(planned.latestStart) > own.totalTime+independentGap {
			continue
		}
		delay := findExclusiveDelay(operations, affected, address, unit, busyUntil)
		if delay > budget && (affected.decisionID == planned.decisionID || delay > findExclusiveDelay(others, affected, address, unit, busyUntil)) {
			return fmt.Errorf("%s may run one command at a time; those that can coincide need %v, and the window leaves %v",
				cmp.Or(unit, address), delay.Round(time.Millisecond), budget.Round(time.Millisecond))
		}
	}
	return nil
}

// findExclusiveDelay returns the longest time to the last command of planned at address and unit. operations is in order of latestStart.
func findExclusiveDelay(operations []plannedOperation, planned plannedOperation, address, unit string, busyUntil time.Time) time.Duration {
	getWork := func(other plannedOperation) time.Duration {
		exclusive, _ := other.loads[address].sumExclusiveLoad(unit)
		return other.loads[address].busyTime + exclusive.totalTime
	}
	load := planned.loads[address]
	exclusive, _ := load.sumExclusiveLoad(unit)
	delay := load.responseTime + getWork(planned) - load.tailTime - exclusive.lastTime + max(findBacklogTime(operations, planned, getWork), busyUntil.Sub(planned.earliestStart))
	for _, later := range operations {
		if timeToStart := later.earliestStart.Sub(planned.latestStart); 0 < timeToStart && timeToStart < delay {
			delay += getWork(later)
		}
	}
	return delay
}

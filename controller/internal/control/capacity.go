package control

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// commandBudget is the planned time from execute_at to the last command. The stream ends the 2 s window after 1.8 s,
// and the rest is a margin for jitter.
const commandBudget = 1600 * time.Millisecond

// maxCoincidingOperations bounds the controller's own work in a window, which no device's time includes. It is under half of what
// a loaded host has managed (journal/bugs/controller/many-simultaneous-actions-lose-commands.md).
const maxCoincidingOperations = 256

// connectionLoad is what one operation needs of one connection.
type connectionLoad struct {
	// busyTime is that of all its requests. At least tailTime of it follows the sending of its last command.
	busyTime, tailTime time.Duration
	// responseTime is that of the slowest request, with the set-up of a connection if the server has a request limit.
	responseTime time.Duration
	// requestTime is the part of busyTime in which no other operation can use the connection.
	requestTime time.Duration
	// readTime is that of one check.
	readTime time.Duration
	// outputAddress is set for a shared output, and names its connection. otherWriteTime is what the operation's other commands need of that.
	outputAddress  string
	otherWriteTime time.Duration
	// heldRequestTime is the part of a shared output's requestTime in which the operation also uses outputAddress.
	heldRequestTime time.Duration
	// firstRepeatTimes has, by connection, the check that even the operation's first command repeats if another operation holds the output.
	firstRepeatTimes map[string]time.Duration
	// commands has the loads of the devices that get a command.
	commands []timing.Load
}

// plannedOperation is an operation that starts between two times of the station's wall clock.
type plannedOperation struct {
	decisionID                 string
	earliestStart, latestStart time.Time
	commitAt                   time.Time
	// estimatedAt is the station's time of loads. It is set only for admitOperation.
	estimatedAt time.Time
	// loads is by the address of the connection. A shared output counts as a connection of its own.
	loads map[string]connectionLoad
	// estimateLoads returns loads by the present response times. It may be nil.
	estimateLoads func() map[string]connectionLoad
	// estimateLatestLoads replaces estimateLoads in a plan whose added operation has usesLatestTimes. It may be nil.
	estimateLatestLoads func() map[string]connectionLoad
	usesLatestTimes     bool
	// readBackTime is how long after its start the operation may still poll a device that is travelling.
	readBackTime time.Duration
	// isFinished means that the operation has no command left to send.
	isFinished bool
}

func (s *switchgear) planOperation(decision client.Decision, action config.Action) plannedOperation {
	planned := plannedOperation{decisionID: decision.ID, commitAt: decision.CommitAt, earliestStart: decision.ExecuteAt, latestStart: decision.ExecuteAt}
	if decision.ExecutionMode == client.ExecutionEarliest && decision.Outcome != client.OutcomeGo {
		planned.earliestStart = decision.CommitAt
	}
	for _, name := range listEquipment(action) {
		planned.readBackTime = max(planned.readBackTime, windowClearance+s.devices[name].OperateTimeout)
	}
	planned.estimateLoads = func() map[string]connectionLoad { return s.estimateLoads(action) }
	planned.estimateLatestLoads = func() map[string]connectionLoad { return s.estimateLatestLoads(action) }
	planned.loads = planned.estimateLoads()
	return planned
}

func (s *switchgear) estimateLoads(action config.Action) map[string]connectionLoad {
	return s.sumDeviceLoads(action, equipment.Device.EstimateLoad)
}

func (s *switchgear) sumDeviceLoads(action config.Action, estimateLoad func(equipment.Device, string) timing.Load) map[string]connectionLoad {
	names := listEquipment(action)
	devices := make([]timing.Load, len(names))
	// requiredTimes are the reads that a command repeats after it has waited for a shared output, besides those of its own device.
	readTimes, requiredTimes, writeTimes := map[string]time.Duration{}, map[string]time.Duration{}, map[string]time.Duration{}
	var checkTime, requiredTime time.Duration
	for index, name := range names {
		device := estimateLoad(s.devices[name], action.Set[name])
		// Shared checks take at most two requests, and the plan counts the first as the one in progress at its start.
		if device.SharedRead != nil && slices.ContainsFunc(devices, func(other timing.Load) bool { return other.SharedRead == device.SharedRead }) {
			device.ReadTime = 0
		}
		devices[index] = device
		readTimes[device.Address] += device.ReadTime
		writeTimes[device.Address] += device.WriteTime
		if action.Set[name] == "" {
			requiredTimes[device.Address] += device.ReadTime
		}
		checkTime, requiredTime = max(checkTime, readTimes[device.Address]), max(requiredTime, requiredTimes[device.Address])
	}
	loads, repeatTimes := map[string]connectionLoad{}, map[string]time.Duration{}
	for _, device := range devices {
		load := loads[device.Address]
		load.busyTime, load.responseTime = load.busyTime+device.WriteTime, max(load.responseTime, device.ResponseTime+device.SetupTime)
		if load.tailTime == 0 || device.WriteTime > 0 && device.WriteTime < load.tailTime {
			load.tailTime = device.WriteTime
		}
		if device.WriteTime > 0 {
			load.commands = append(load.commands, device)
		}
		loads[device.Address] = load
		if device.SharedOutput == "" {
			continue
		}
		checkTimes := maps.Clone(requiredTimes)
		checkTimes[device.Address] += device.ReadTime
		output, isFound := loads[device.SharedOutput]
		holdTime := device.HoldTime + requiredTime
		loads[device.SharedOutput] = connectionLoad{
			busyTime: output.busyTime + holdTime, tailTime: min(cmp.Or(output.tailTime, holdTime), holdTime), outputAddress: device.Address,
			otherWriteTime: cmp.Or(output.otherWriteTime, writeTimes[device.Address]) - device.WriteTime, firstRepeatTimes: checkTimes,
			heldRequestTime: output.heldRequestTime + device.WriteTime + checkTimes[device.Address],
		}
		if isFound {
			for address, readTime := range checkTimes {
				repeatTimes[address] += readTime
			}
		}
	}
	delete(loads, "") // Simulated devices have no connection.
	// A command waits for the reads on every connection.
	for address, load := range loads {
		load.readTime = readTimes[address]
		load.requestTime = load.busyTime + repeatTimes[address] + readTimes[address]
		load.busyTime += repeatTimes[address] + checkTime
		loads[address] = load
	}
	return loads
}

// operationSchedule holds the operations to which the controller has agreed. It is safe for concurrent use.
type operationSchedule struct {
	mutex      sync.Mutex
	operations map[string]plannedOperation
	// readBacks has, by decision ID, the estimateLoads of each operation that is running, also once it is finished or released.
	readBacks map[string]func() map[string]connectionLoad
}

// admitOperation adds or replaces planned, unless it or an operation that can coincide with it would send a command later than
// budget after its start. listHolders returns the decisions whose operations are still needed.
func (s *operationSchedule) admitOperation(planned plannedOperation, budget time.Duration, listHolders func() []string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deleteReleased(listHolders())
	previous, isAdmitted := s.operations[planned.decisionID]
	if !isAdmitted && s.countCoinciding(planned) >= maxCoincidingOperations {
		return fmt.Errorf("the controller has %d other actions in that window, which is its limit", maxCoincidingOperations)
	}
	if !previous.isFinished {
		delete(s.operations, planned.decisionID)
	}
	operations := s.listOperations(planned.earliestStart, planned.latestStart, planned)
	for _, address := range slices.Sorted(maps.Keys(planned.loads)) {
		if delay := findLongestDelay(operations, planned.decisionID, address); delay > budget {
			return newCapacityError(address, delay, budget)
		}
	}
	if err := cmp.Or(checkSeriesDelays(operations, planned, budget), s.checkExclusiveDelays(planned, budget), s.checkSlowerReads(previous, planned, budget)); err != nil {
		return err
	}
	s.storeOperation(planned)
	return nil
}

// countCoinciding returns the number of unfinished operations that can start within commandBudget of planned. It requires the mutex.
func (s *operationSchedule) countCoinciding(planned plannedOperation) (count int) {
	for _, other := range s.operations {
		if !other.isFinished && other.earliestStart.Sub(planned.latestStart) < commandBudget && planned.earliestStart.Sub(other.latestStart) < commandBudget {
			count++
		}
	}
	return count
}

func newCapacityError(address string, delay, budget time.Duration) error {
	return fmt.Errorf("the requests to %s that can coincide need %v, and the window leaves %v", address, delay.Round(time.Millisecond), budget.Round(time.Millisecond))
}

// independentGap is a time between two starts after which the earlier operation cannot delay the later one.
const independentGap = 2 * windowClearance

// listOperations returns those of the stored operations and added that can share a busy period with a start between from and until,
// with present loads, in order of earliestStart. Each holder near its commit_at calls it each second, so the others must cost little. It requires the mutex.
func (s *operationSchedule) listOperations(from, until time.Time, added ...plannedOperation) (operations []plannedOperation) {
	usesLatestTimes := slices.ContainsFunc(added, func(planned plannedOperation) bool { return planned.usesLatestTimes })
	all := make([]*plannedOperation, 0, len(added)+len(s.operations))
	for _, planned := range slices.AppendSeq(added, maps.Values(s.operations)) {
		if !planned.isFinished {
			all = append(all, &planned)
		}
	}
	slices.SortFunc(all, func(a, b *plannedOperation) int { return a.earliestStart.Compare(b.earliestStart) })
	for end := 0; end < len(all); {
		start := end
		latestStart := all[start].latestStart
		for end++; end < len(all) && all[end].earliestStart.Sub(latestStart) < independentGap; end++ {
			if all[end].latestStart.After(latestStart) {
				latestStart = all[end].latestStart
			}
		}
		if all[start].earliestStart.Sub(until) >= independentGap || from.Sub(latestStart) >= independentGap {
			continue
		}
		for _, planned := range all[start:end] {
			if usesLatestTimes && planned.estimateLatestLoads != nil {
				planned.loads = planned.estimateLatestLoads()
			} else if planned.estimateLoads != nil {
				planned.loads = planned.estimateLoads()
			}
			operations = append(operations, *planned)
		}
	}
	addContendedChecks(operations)
	var readBacks []map[string]connectionLoad
	for _, estimateLoads := range s.readBacks {
		readBacks = append(readBacks, estimateLoads())
	}
	raiseBlockingTimes(operations, all, readBacks)
	return operations
}

// addContendedChecks adds the firstRepeatTimes of each shared output that another operation may hold to the loads of the connections.
func addContendedChecks(operations []plannedOperation) {
	for index, planned := range operations {
		for output, load := range planned.loads {
			isContending := func(other plannedOperation) bool {
				return other.decisionID != planned.decisionID && other.loads[output].busyTime > 0 &&
					other.earliestStart.Sub(planned.latestStart) < commandBudget && planned.earliestStart.Sub(other.latestStart) < windowClearance
			}
			if load.outputAddress == "" || !slices.ContainsFunc(operations, isContending) {
				continue
			}
			loads := maps.Clone(operations[index].loads)
			for address, readTime := range load.firstRepeatTimes {
				if connection, isFound := loads[address]; isFound {
					connection.busyTime, connection.requestTime = connection.busyTime+readTime, connection.requestTime+readTime
					loads[address] = connection
				}
			}
			operations[index].loads = loads
		}
	}
}

// markFinished frees the connections of an operation that has no command left to send.
func (s *operationSchedule) markFinished(decisionID string) {
	s.commitOperation(plannedOperation{decisionID: decisionID, isFinished: true})
}

// commitOperation adds or replaces an operation that can no longer be refused.
func (s *operationSchedule) commitOperation(planned plannedOperation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.storeOperation(planned)
}

// windowClearance covers the longest request before a window, and the window with the ends of its pulses.
const windowClearance = 2500 * time.Millisecond

// hasOperation reports whether a stored operation matches.
func (s *operationSchedule) hasOperation(matches func(plannedOperation) bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, planned := range s.operations {
		if matches(planned) {
			return true
		}
	}
	return false
}

// hasWindowNear reports whether an unfinished operation on address starts within leadTime after stationTime, or has started within windowClearance before it.
func (s *operationSchedule) hasWindowNear(stationTime time.Time, address string, leadTime time.Duration) bool {
	return s.hasOperation(func(planned plannedOperation) bool {
		timeToStart := planned.latestStart.Sub(stationTime)
		return -windowClearance < timeToStart && timeToStart < leadTime && planned.loads[address].busyTime > 0
	})
}

// mayStartSoon reports whether an unfinished operation on address can start, or have started, within windowClearance of stationTime.
func (s *operationSchedule) mayStartSoon(stationTime time.Time, address string) bool {
	return s.hasOperation(func(planned plannedOperation) bool { return planned.mayStartSoon(stationTime, address) })
}

func (p *plannedOperation) mayStartSoon(stationTime time.Time, address string) bool {
	return p.earliestStart.Sub(stationTime) < windowClearance && stationTime.Sub(p.latestStart) < windowClearance && p.loads[address].busyTime > 0
}

// hasRoomForTimeout reports whether each of those operations keeps commandBudget if a request holds address for timeout from its start.
func (s *operationSchedule) hasRoomForTimeout(stationTime time.Time, address string, timeout time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	operations := s.listOperations(stationTime, stationTime)
	return !slices.ContainsFunc(operations, func(planned plannedOperation) bool {
		return planned.mayStartSoon(stationTime, address) && findLongestDelay(operations, planned.decisionID, address)+timeout > commandBudget
	})
}

// hasCommitNear reports whether a decision on address reaches its commit_at within leadTime after stationTime.
func (s *operationSchedule) hasCommitNear(stationTime time.Time, address string, leadTime time.Duration) bool {
	return s.hasOperation(func(planned plannedOperation) bool {
		timeToCommit := planned.commitAt.Sub(stationTime)
		return 0 < timeToCommit && timeToCommit < leadTime && planned.loads[address].busyTime > 0
	})
}

// canAffordTimeout reports whether every operation on address keeps commandBudget if a request holds it from stationTime for timeout.
func (s *operationSchedule) canAffordTimeout(stationTime time.Time, address string, timeout time.Duration) bool {
	if !s.hasWindowNear(stationTime, address, timeout) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	operations := s.listOperations(stationTime, stationTime.Add(timeout))
	return !slices.ContainsFunc(operations, func(planned plannedOperation) bool {
		timeToStart := planned.latestStart.Sub(stationTime)
		isNear := -windowClearance < timeToStart && timeToStart < timeout && planned.loads[address].busyTime > 0
		return isNear && findLongestDelay(operations, planned.decisionID, address)+timeout-timeToStart > commandBudget
	})
}

// retainHolders forgets the decisions that hold no interlock, and so will not execute: tests, and those that have ended.
// It must follow each addition, which may have overlapped the release.
func (s *operationSchedule) retainHolders(listHolders func() []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deleteReleased(listHolders())
}

func (s *operationSchedule) deleteReleased(holders []string) {
	isHolder := make(map[string]bool, len(holders))
	for _, id := range holders {
		isHolder[id] = true
	}
	maps.DeleteFunc(s.operations, func(id string, _ plannedOperation) bool { return !isHolder[id] })
}

func (s *operationSchedule) storeOperation(planned plannedOperation) {
	if s.operations == nil {
		s.operations = map[string]plannedOperation{}
	}
	if !s.operations[planned.decisionID].isFinished {
		s.operations[planned.decisionID] = planned
	}
}

// findLongestDelay returns the longest time to a command in any busy period of the connection that includes the operation of
// decisionID: the most work that can start within a period, less its length. operations is in order of earliestStart.
func findLongestDelay(operations []plannedOperation, decisionID, address string) (longest time.Duration) {
	for _, first := range operations {
		var busyTime, blockingTime time.Duration
		tailTime, isIncluded := time.Duration(math.MaxInt64), false
		for _, next := range operations {
			load, usesConnection := next.loads[address]
			if !usesConnection || next.latestStart.Before(first.latestStart) {
				continue
			}
			// One background request may be in progress when the period starts.
			busyTime, blockingTime, tailTime = busyTime+load.busyTime, max(blockingTime, load.responseTime), min(tailTime, load.tailTime)
			if isIncluded = isIncluded || next.decisionID == decisionID; isIncluded {
				longest = max(longest, blockingTime+busyTime-tailTime-max(next.earliestStart.Sub(first.latestStart), 0))
			}
		}
	}
	return longest
}

package control

import (
	"maps"
	"slices"
	"time"
)

// minBlockingIncrease ignores the jitter among units of one speed.
const minBlockingIncrease = 20 * time.Millisecond

// trackReadBack makes the units of a running operation count in raiseBlockingTimes, until stop is called.
func (s *operationSchedule) trackReadBack(decisionID string, estimateLoads func() map[string]connectionLoad) (stop func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readBacks == nil {
		s.readBacks = map[string]func() map[string]connectionLoad{}
	}
	s.readBacks[decisionID] = estimateLoads
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.readBacks, decisionID)
	}
}

// raiseBlockingTimes gives each load the responseTime of the slowest unit that may be read when its operation starts.
// Every holder is checked each second, and read back after its commands, and a unit that answers in its usual time is not preempted.
func raiseBlockingTimes(operations []plannedOperation, readBacks []map[string]connectionLoad) {
	original := slices.Clone(operations)
	for index, planned := range original {
		loads := maps.Clone(planned.loads)
		for address, load := range loads {
			for _, other := range original {
				if planned.earliestStart.Sub(other.latestStart) < max(deadDeviceTime, other.readBackTime) {
					load.responseTime = max(load.responseTime, other.loads[address].responseTime)
				}
			}
			for _, other := range readBacks {
				load.responseTime = max(load.responseTime, other[address].responseTime)
			}
			loads[address] = load
		}
		operations[index].loads = loads
	}
}

// checkBlockedOperations refuses an added operation whose slow reads would make another one late, whatever their times.
// before and after are the schedule without and with it.
func checkBlockedOperations(before, after []plannedOperation, budget time.Duration) error {
	earlierLoads := map[string]map[string]connectionLoad{}
	for _, planned := range before {
		earlierLoads[planned.decisionID] = planned.loads
	}
	for _, affected := range after {
		for _, address := range slices.Sorted(maps.Keys(earlierLoads[affected.decisionID])) {
			if affected.loads[address].responseTime < earlierLoads[affected.decisionID][address].responseTime+minBlockingIncrease {
				continue
			}
			if delay := findLongestDelay(after, affected.decisionID, address); delay > budget {
				return newCapacityError(address, delay, budget)
			}
		}
	}
	return nil
}

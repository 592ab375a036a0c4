package control

import (
	"cmp"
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
func raiseBlockingTimes(operations []plannedOperation, holders []*plannedOperation, readBacks []map[string]connectionLoad) {
	type reader struct {
		responseTime time.Duration
		lastReadAt   time.Time
	}
	// The readers of each address, slowest first.
	readers := map[string][]reader{}
	for index, planned := range operations {
		loads := maps.Clone(planned.loads)
		for address, load := range loads {
			if readers[address] == nil {
				for _, holder := range holders {
					readers[address] = append(readers[address], reader{holder.loads[address].responseTime, holder.latestStart.Add(max(deadDeviceTime, holder.readBackTime))})
				}
				slices.SortFunc(readers[address], func(a, b reader) int { return cmp.Compare(b.responseTime, a.responseTime) })
			}
			if slowest := slices.IndexFunc(readers[address], func(r reader) bool { return planned.earliestStart.Before(r.lastReadAt) }); slowest >= 0 {
				load.responseTime = max(load.responseTime, readers[address][slowest].responseTime)
			}
			for _, other := range readBacks {
				load.responseTime = max(load.responseTime, other[address].responseTime)
			}
			loads[address] = load
		}
		operations[index].loads = loads
	}
}

// refreshOperation replaces the stored operation by planned with no planning, and reports whether it did. It leaves to admitOperation
// one that is not stored, or that brings slower reads, which can delay the others whatever its own time.
func (s *operationSchedule) refreshOperation(planned plannedOperation) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, isStored := s.operations[planned.decisionID]
	for address, load := range planned.loads {
		if load.responseTime >= previous.loads[address].responseTime+minBlockingIncrease {
			return false
		}
	}
	if isStored {
		s.storeOperation(planned)
	}
	return isStored
}

// checkSlowerReads calls checkBlockedOperations wherever planned, which replaces previous, brings slower reads. It requires the mutex.
func (s *operationSchedule) checkSlowerReads(previous, planned plannedOperation, budget time.Duration) error {
	isChecked := map[string]bool{}
	for address, load := range planned.loads {
		if load.responseTime < previous.loads[address].responseTime+minBlockingIncrease {
			continue
		}
		for id, affected := range s.operations {
			if own, usesConnection := affected.loads[address]; !usesConnection || isChecked[id] || load.responseTime < own.responseTime+minBlockingIncrease {
				continue
			}
			after := s.listOperations(affected.earliestStart, affected.latestStart, planned)
			if err := checkBlockedOperations(s.listOperations(affected.earliestStart, affected.latestStart), after, budget); err != nil {
				return err
			}
			for _, checked := range after {
				isChecked[checked.decisionID] = true
			}
		}
	}
	return nil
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

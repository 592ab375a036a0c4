package control

import (
	"maps"
	"slices"
	"time"
)

// checkSeriesDelays covers what findLongestDelay, which sees one connection, cannot: an operation that waits at one connection
// for its reads, and then at another, or at a shared output, for its commands. operations includes planned.
func checkSeriesDelays(operations []plannedOperation, planned plannedOperation, budget time.Duration) error {
	operations = slices.SortedStableFunc(slices.Values(operations), func(a, b plannedOperation) int { return a.latestStart.Compare(b.latestStart) })
	others := slices.DeleteFunc(slices.Clone(operations), func(other plannedOperation) bool { return other.decisionID == planned.decisionID })
	for _, affected := range operations {
		if len(affected.loads) < 2 || affected.earliestStart.Sub(planned.latestStart) >= independentGap || planned.earliestStart.Sub(affected.latestStart) >= independentGap {
			continue
		}
		for _, address := range slices.Sorted(maps.Keys(affected.loads)) {
			delay := findSeriesDelay(operations, affected, address)
			// An operation that would be late even without planned refuses it only if planned adds to that.
			if delay > budget && (affected.decisionID == planned.decisionID || delay > findSeriesDelay(others, affected, address)) {
				return newCapacityError(address, delay, budget)
			}
		}
	}
	return nil
}

// findSeriesDelay returns the longest time to the last command of planned at address. operations is in order of latestStart.
func findSeriesDelay(operations []plannedOperation, planned plannedOperation, address string) time.Duration {
	load := planned.loads[address]
	if load.tailTime == 0 {
		return 0 // It has no command there.
	}
	ownQueueTime := findQueueTime(operations, planned, address)
	delay := load.responseTime + load.busyTime - load.tailTime + load.otherWriteTime + ownQueueTime
	// The reads on all connections are concurrent, so only the longest wait counts. A shared output is also behind its own connection.
	var readWait time.Duration
	for other, otherLoad := range planned.loads {
		if other == load.outputAddress {
			// The requests that an operation sends while it holds the output are part of both queues, and count only once.
			delay += otherLoad.responseTime + min(findQueueTime(operations, planned, other), findBacklogTime(operations, planned, func(earlier plannedOperation) time.Duration {
				output := earlier.loads[address]
				return output.requestTime + max(earlier.loads[other].requestTime-output.heldRequestTime, 0)
			})-ownQueueTime)
		} else if other != address && otherLoad.outputAddress == "" {
			wait := findQueueTime(operations, planned, other)
			if load.outputAddress == "" {
				// Both connections serve the operations in one order, so an operation that uses both at once counts only once.
				wait = min(wait, findBacklogTime(operations, planned, func(earlier plannedOperation) time.Duration {
					return max(earlier.loads[address].busyTime, earlier.loads[other].busyTime)
				})-ownQueueTime)
			}
			readWait = max(readWait, wait)
		}
	}
	delay += readWait
	// An operation that starts meanwhile uses each connection while planned waits elsewhere.
	for _, later := range operations {
		if timeToStart := later.earliestStart.Sub(planned.latestStart); 0 < timeToStart && timeToStart < delay {
			delay += max(later.loads[address].requestTime, later.loads[load.outputAddress].requestTime)
		}
	}
	return delay
}

// findQueueTime returns the most work of other operations that address can have left when planned starts.
func findQueueTime(operations []plannedOperation, planned plannedOperation, address string) time.Duration {
	return findBacklogTime(operations, planned, func(other plannedOperation) time.Duration { return other.loads[address].requestTime })
}

// findBacklogTime is findQueueTime for the work that getWork gives each operation.
func findBacklogTime(operations []plannedOperation, planned plannedOperation, getWork func(plannedOperation) time.Duration) (queueTime time.Duration) {
	var lastGap time.Duration
	for _, other := range operations {
		if other.decisionID == planned.decisionID || other.earliestStart.After(planned.latestStart) {
			continue
		}
		gap := max(planned.earliestStart.Sub(other.latestStart), 0)
		queueTime = max(queueTime-max(lastGap-gap, 0), 0) + getWork(other)
		lastGap = gap
	}
	return max(queueTime-lastGap, 0)
}

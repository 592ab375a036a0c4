package control

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// The windows of a stream of orders can each fit, and still leave too little of a connection for the orders' last checks.
// This file refuses such an order at its vote, since it would be cancelled just before commit_at.

const (
	// lastCheckRounds is the planned reads of an order outside its window, in rounds: its last check, and a share
	// for the reads that it finds in progress. With 3, streams that complete are vetoed (journal/bugs/controller/dense-stream-is-admitted-then-cancelled.md).
	lastCheckRounds = 1.5
	// streamHorizon is how far from its own execution an order is compared with the others.
	streamHorizon = time.Minute
)

// checkLastChecks refuses the stored operation of decisionID if it adds to the last checks that have no time before their commit_at.
func (s *operationSchedule) checkLastChecks(decisionID string, stationTime time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := s.operations[decisionID]
	for _, address := range slices.Sorted(maps.Keys(added.loads)) {
		var others []plannedOperation
		for id, planned := range s.operations {
			if id != decisionID && planned.loads[address].readTime > 0 && planned.latestStart.Sub(added.latestStart).Abs() < streamHorizon {
				others = append(others, planned)
			}
		}
		if countLateChecks(append(slices.Clone(others), added), address, stationTime) > countLateChecks(others, address, stationTime) {
			return fmt.Errorf("the windows of other decisions leave %s no time for the checks before commit_at", address)
		}
	}
	return nil
}

// hasWindowBeforeCommit reports whether a window on a connection of the decision can overlap the time for its last check.
func (s *operationSchedule) hasWindowBeforeCommit(decisionID string) bool {
	s.mutex.Lock()
	own := s.operations[decisionID]
	s.mutex.Unlock()
	for address := range own.loads {
		if s.hasWindowNear(own.commitAt.Add(-overdueCheckLead), address, overdueCheckLead) {
			return true
		}
	}
	return false
}

// countLateChecks serves the last checks in order of commit_at, in the time that the windows leave on address.
func countLateChecks(operations []plannedOperation, address string, stationTime time.Time) (lateCount int) {
	type period struct{ start, end time.Time }
	var busyPeriods []period
	slices.SortFunc(operations, func(a, b plannedOperation) int { return a.latestStart.Compare(b.latestStart) })
	for _, planned := range operations {
		start := planned.latestStart
		if count := len(busyPeriods); count > 0 && busyPeriods[count-1].end.After(start) {
			start = busyPeriods[count-1].end
		}
		busyPeriods = append(busyPeriods, period{start, start.Add(planned.loads[address].requestTime + 2*equipment.BackgroundDelay)})
	}
	// getFreeTime returns the time without windows from stationTime until end.
	getFreeTime := func(end time.Time) time.Duration {
		freeTime := end.Sub(stationTime)
		for _, busy := range busyPeriods {
			freeTime -= min(max(end.Sub(busy.start), 0), busy.end.Sub(busy.start))
		}
		return freeTime
	}
	slices.SortFunc(operations, func(a, b plannedOperation) int { return a.commitAt.Compare(b.commitAt) })
	servedUntil := getFreeTime(stationTime)
	for _, planned := range operations {
		// The vote's own check counts for a commit_at that is this near.
		if planned.commitAt.Sub(stationTime) < maxCheckAge {
			continue
		}
		readTime, startsAt := planned.loads[address].readTime, max(servedUntil, getFreeTime(planned.commitAt.Add(-maxCheckAge)))
		if startsAt+readTime > getFreeTime(planned.commitAt.Add(-cancellationMargin)) {
			lateCount++
		} else {
			servedUntil = startsAt + time.Duration(lastCheckRounds*float64(readTime))
		}
	}
	return lateCount
}

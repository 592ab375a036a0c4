package sim

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// stepsPerWorker is the work in one window that pays for waking one more goroutine.
const stepsPerWorker = 100

// scheduler is a conservative parallel discrete-event scheduler. Every datagram crosses two links,
// each in at least the lookahead L. In a window from T to E <= T+2L, each shard runs
//
//  1. its downlink up to E-L, which yields every delivery before E;
//  2. its stations up to E, which cannot affect each other inside the window;
//  3. its uplink up to E+L, which is all that step 1 of the next window needs.
//
// So a window needs one barrier, and a station handles all its events of the window consecutively. A backup link
// belongs to another shard than its station, so with backup links each of the three steps needs a barrier.
type scheduler struct {
	lookahead time.Duration
	now       time.Duration
	// nextWindowAt is a time before which nothing needs to run.
	nextWindowAt time.Duration
	// shardsByLoad has the shards with the most steps first, so that a hot shard does not start last.
	shardsByLoad []*shard
	stepCount    int
	actions      clock.Queue[func()]
	// runnable orders stations during a serial window, which ends at serialEnd. Entries may be outdated.
	runnable  clock.Queue[*station]
	serialEnd time.Duration
}

// advanceTo processes everything before end.
func (s *Simulation) advanceTo(ctx context.Context, end time.Duration) error {
	// The caller may have scheduled events since the previous window.
	s.nextWindowAt = s.now
	defer s.flushEntries()
	defer s.collectEntries()
	for s.now < end {
		if err := ctx.Err(); err != nil {
			return err
		}
		start := min(max(s.now, min(s.nextWindowAt, s.actions.GetNextTime())), end)
		windowEnd := min(start+2*s.lookahead, end)
		if s.config.Hooks.isEmpty() && s.actions.GetNextTime() >= windowEnd {
			s.runParallelWindow(windowEnd)
		} else {
			s.runSerialWindow(windowEnd)
		}
		s.now, s.nextWindowAt, s.stepCount = windowEnd, end, 0
		s.collectEntries()
		for _, sh := range s.shards {
			if sh.err != nil {
				return sh.err
			}
			s.nextWindowAt = min(s.nextWindowAt, sh.nextWindowAt)
			s.stepCount += sh.stepCount
		}
	}
	return nil
}

func (s *Simulation) runParallelWindow(end time.Duration) {
	if s.world.CountLinks() == len(s.stations) {
		s.runOnAllShards((*shard).runWindow, end, s.flushEntries)
		return
	}
	s.runOnAllShards((*shard).runDownlink, end, func() {})
	s.runOnAllShards((*shard).runStations, end, s.flushEntries)
	s.runOnAllShards((*shard).runUplink, end, func() {})
}

// runOnAllShards calls run for each shard in parallel, and runMeanwhile once on the caller's goroutine.
func (s *Simulation) runOnAllShards(run func(*shard, time.Duration), end time.Duration, runMeanwhile func()) {
	var claimedCount atomic.Int32
	runShards := func() {
		for {
			index := int(claimedCount.Add(1)) - 1
			if index >= len(s.shardsByLoad) {
				return
			}
			run(s.shardsByLoad[index], end)
		}
	}
	workerCount := min(s.config.Workers, len(s.shards))
	if s.now > 0 { // The first window has no previous step count, and creates every engine.
		workerCount = min(workerCount, 1+s.stepCount/stepsPerWorker)
	}
	if workerCount > 1 {
		slices.SortFunc(s.shardsByLoad, func(a, b *shard) int { return b.stepCount - a.stepCount })
	}
	var workers sync.WaitGroup
	for range workerCount - 1 {
		workers.Go(runShards)
	}
	runMeanwhile()
	runShards()
	workers.Wait()
}

// runSerialWindow interleaves stations and actions in order of time. Without hooks or actions, its
// result equals that of runParallelWindow.
func (s *Simulation) runSerialWindow(end time.Duration) {
	s.flushEntries()
	s.serialEnd = end
	for _, sh := range s.shards {
		sh.runDownlink(end)
	}
	for _, sh := range s.shards {
		sh.stepCount = 0
		sh.scheduleBackupDeliveries()
	}
	for _, st := range s.stations {
		s.enqueueStation(st)
	}
	for {
		actionAt, stationAt := s.actions.GetNextTime(), s.runnable.GetNextTime()
		if min(actionAt, stationAt) >= end {
			break
		}
		s.now = min(actionAt, stationAt)
		if actionAt <= stationAt {
			_, action := s.actions.Pop()
			action()
		} else if _, st := s.runnable.Pop(); st.getNextTime() == s.now {
			st.step()
			s.enqueueStation(st)
		}
	}
	s.serialEnd = 0
	for _, sh := range s.shards {
		sh.runUplink(end)
	}
}

// enqueueStation must follow any change to a station's next event during a serial window.
func (s *Simulation) enqueueStation(st *station) {
	if at := st.getNextTime(); at < s.serialEnd {
		s.runnable.PushOrdered(at, uint64(st.index), st)
	}
}

// collectEntries sets the shards' new history entries aside for flushEntries, which then runs
// concurrently with the next window.
func (s *Simulation) collectEntries() {
	for _, sh := range s.shards {
		if len(sh.collectedEntries) == 0 {
			sh.entries, sh.collectedEntries = sh.collectedEntries, sh.entries
		}
	}
}

func (s *Simulation) flushEntries() {
	if !s.isStarted {
		return // The header comes first.
	}
	for _, sh := range s.shards {
		for index := range sh.collectedEntries {
			s.config.Sink.Append(&sh.collectedEntries[index])
		}
		sh.collectedEntries = sh.collectedEntries[:0]
	}
}

// PanicError is a panic in a station's step. The error that wraps it names the seed, station and time.
type PanicError struct {
	Cause any
	Stack string
}

func (e *PanicError) Error() string { return fmt.Sprintf("panic: %v", e.Cause) }

// runStation runs a station up to end.
func (sh *shard) runStation(st *station, end time.Duration) {
	defer func() {
		if cause := recover(); cause != nil {
			st.fail(&PanicError{cause, string(debug.Stack())})
		}
	}()
	for st.getNextTime() < end {
		st.step()
	}
}

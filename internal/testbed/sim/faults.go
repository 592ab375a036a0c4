package sim

import (
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// faultState is the sum of the process faults on a station. Faults overlap, so each kind is a count.
type faultState struct {
	killCount, pauseCount, diskStallCount, diskFullCount int
	hangCount, disconnectCount, switchFailureCount       int
	clockOffset                                          time.Duration
	// drainFault is an index into Simulation.faults while isDraining.
	isDraining bool
	drainFault int
	// isAwaitingReady means that an eventPollReady is scheduled.
	isAwaitingReady bool
	socketBuffer    []*packet
	// snapshots holds the copies for stale disks, by fault index.
	snapshots map[int]*disk
}

// isLiftedAtEnd reports whether a fault could keep a station from answering the final queries.
func isLiftedAtEnd(kind scenario.FaultKind) bool {
	return !kind.IsNetwork() && kind != scenario.FaultClockSkew
}

// countFault adds a fault with sign 1, and removes it with -1. A drain counts as a kill from the station's exit.
func (f *faultState) countFault(fault *scenario.Fault, sign int) {
	switch fault.Kind {
	case scenario.FaultKill, scenario.FaultDrain:
		f.killCount += sign
	case scenario.FaultPause:
		f.pauseCount += sign
	case scenario.FaultDiskStall:
		f.diskStallCount += sign
	case scenario.FaultDiskFull:
		f.diskFullCount += sign
	case scenario.FaultClockSkew:
		f.clockOffset += time.Duration(sign) * fault.Offset
	case scenario.FaultSwitchFailure:
		f.switchFailureCount += sign
	case scenario.FaultControllerOutage:
		if fault.Mode == history.OutageHang {
			f.hangCount += sign
		} else {
			f.disconnectCount += sign
		}
	}
}

func (st *station) takeSnapshot(faultIndex int) {
	if st.snapshots == nil {
		st.snapshots = map[int]*disk{}
	}
	st.snapshots[faultIndex] = st.disk.makeCopy()
}

func (st *station) startFault(faultIndex int) {
	fault := st.sim.faults[faultIndex]
	if st.sim.isFinishing && isLiftedAtEnd(fault.Kind) {
		return
	}
	if fault.Kind != scenario.FaultDrain {
		st.countFault(&fault, 1)
	}
	switch fault.Kind {
	case scenario.FaultControllerOutage:
		if fault.Mode == history.OutageHang && st.hangCount == 1 {
			st.controller.overdueAt = st.now + client.HeartbeatTimeout
			st.schedule(st.controller.overdueAt, event{kind: eventHeartbeatTimeout})
		}
		st.controller.updateConnection()
	case scenario.FaultKill:
		st.stop()
		switch fault.Disk {
		case scenario.DiskEmpty:
			st.replaceDisk(newDisk())
		case scenario.DiskStale:
			st.replaceDisk(st.snapshots[faultIndex])
			delete(st.snapshots, faultIndex)
		}
	case scenario.FaultPause:
		st.wakeAt = clock.Never
	case scenario.FaultDrain:
		if st.engine != nil && !st.isDraining {
			st.isDraining, st.drainFault = true, faultIndex
			if st.isRunning() {
				st.engine.Drain(st.readClock())
			}
		}
	}
}

func (st *station) endFault(faultIndex int) {
	fault := st.sim.faults[faultIndex]
	if st.sim.isFinishing && isLiftedAtEnd(fault.Kind) {
		return
	}
	st.countFault(&fault, -1)
	st.resume()
}

func (st *station) liftFaults() {
	st.killCount, st.pauseCount, st.diskStallCount, st.diskFullCount = 0, 0, 0, 0
	st.hangCount, st.disconnectCount, st.switchFailureCount = 0, 0, 0
	st.resume()
}

// resume continues whatever the remaining faults no longer block.
func (st *station) resume() {
	if st.diskStallCount == 0 && st.batch != nil && !st.hasSyncResult {
		st.scheduleSync()
	}
	if st.engine == nil && st.killCount == 0 && st.pauseCount == 0 {
		st.restart()
	}
	if !st.isRunning() {
		return
	}
	if st.hasSyncResult {
		st.reportSync()
	}
	if st.isDraining {
		st.engine.Drain(st.readClock())
	}
	for _, p := range st.socketBuffer {
		st.receive(p)
	}
	st.socketBuffer = nil
	st.controller.resume()
}

// stop ends the process. A write that was not synced lands or is lost, with equal probability.
func (st *station) stop() {
	if st.batch != nil && !st.hasSyncResult && st.syncErr == nil && st.machineRandom.IntN(2) == 0 {
		if err := st.disk.applyBatch(st.batch); err != nil {
			st.fail(err)
		}
	}
	st.batchNumber++
	st.engine, st.wakeAt, st.batch, st.hasSyncResult = nil, clock.Never, nil, false
	st.isDraining, st.socketBuffer, st.read = false, nil, nil
	st.controller.abortCalls()
}

func (st *station) exitDrained() {
	st.stop()
	if st.sim.isFinishing {
		st.schedule(st.now, event{kind: eventLiftFaults})
		return
	}
	st.killCount++
	st.schedule(st.now+st.sim.faults[st.drainFault].For, event{kind: eventFaultEnd, index: st.drainFault})
}

func (st *station) restart() {
	st.record(history.Entry{Kind: history.KindRestart})
	st.start()
	st.controller.queryAll(st.now)
	if !st.isAwaitingReady {
		st.pollReady()
	}
}

func (st *station) pollReady() {
	if st.isAwaitingReady = !st.readStatus(st.now).Ready; st.isAwaitingReady {
		st.schedule(st.now+pollInterval, event{kind: eventPollReady})
		return
	}
	st.record(history.Entry{Kind: history.KindReady})
}

// replaceDisk records what the current disk holds, since a split counts a lost disk by its contents.
func (st *station) replaceDisk(replacement *disk) {
	st.recordDisk()
	st.disk = replacement
	st.centre.discardDatabase()
}

// RecordDisk adds what a station's disk holds at the time at to the history.
func (s *Simulation) RecordDisk(at time.Duration, station int) {
	s.Schedule(at, func() {
		st := s.stations[station]
		st.now = s.now
		st.recordDisk()
	})
}

func (st *station) recordDisk() {
	err := st.disk.ScanRecords(decision.ID{}, func(record decision.Record) bool {
		st.record(history.Entry{Kind: history.KindDisk, Decision: record.Spec.ID, View: history.View{Status: history.GetDiskStatus(&record)}})
		return true
	})
	if err != nil {
		st.fail(fmt.Errorf("read the disk: %w", err))
	}
	st.record(history.Entry{Kind: history.KindDiskRead})
}

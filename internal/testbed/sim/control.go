package sim

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Now returns the current time.
func (s *Simulation) Now() time.Duration { return s.now }

// GetLoadStart returns the time at which the load started. It is valid after Start.
func (s *Simulation) GetLoadStart() time.Duration { return s.loadStart }

// GetFleet returns the fleet that the stations start with.
func (s *Simulation) GetFleet() *fleet.Fleet { return s.fleet }

// Schedule runs action at the time at, or as soon as possible if that has passed. It runs between the
// steps of stations, on one goroutine, and may do what a hook may. Run does not wait for it.
func (s *Simulation) Schedule(at time.Duration, action func()) {
	s.actions.Push(max(at, s.now), action)
}

// Call schedules call on a station's engine, followed by Advance. e is nil if the station is down or
// paused. The history omits these calls; the scripted controller still records the events they cause,
// confirms executions, and leaves votes to the caller unless the action is a scripted decision's.
func (s *Simulation) Call(at time.Duration, station int, call func(now clock.Now, e Engine)) {
	s.Schedule(at, func() {
		st := s.stations[station]
		st.now = s.now
		if !st.isRunning() {
			call(st.readClock(), nil)
			return
		}
		call(st.readClock(), st.engine)
		st.advance()
		s.enqueueStation(st)
	})
}

// ApplyFault adds a fault of any kind that starts at fault.At, or now if that has passed. A process
// fault follows the step in progress. The copy for a stale disk is taken halfway from now to the kill.
// Towers run up to one link delay ahead of stations, so for an exact cut use Hooks.OnDeliver.
func (s *Simulation) ApplyFault(fault scenario.Fault) {
	fault.At = max(fault.At, s.now)
	if fault.Kind.IsNetwork() {
		s.network.AddFault(fault)
	}
	s.scheduleFault(fault)
}

// Kill crashes a station after the step in progress, and restarts it after downtime.
func (s *Simulation) Kill(station int, downtime time.Duration, disk scenario.Disk) {
	s.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultKill, For: downtime, Disk: disk}, Stations: []int{station}})
}

// PauseMachine pauses a station for duration and stops both of its clocks meanwhile, as a hypervisor can.
func (s *Simulation) PauseMachine(station int, duration time.Duration) {
	s.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultPause, For: duration}, Stations: []int{station}})
	s.Schedule(s.now+duration/2, func() {
		st := s.stations[station]
		st.startedAt, st.clockOffset = st.startedAt+duration, st.clockOffset-duration
	})
}

// ReadRecord returns what is durable on a station's disk.
func (s *Simulation) ReadRecord(station int, id decision.ID) (record decision.Record, found bool) {
	record, found, err := s.stations[station].disk.FindRecord(id)
	if err != nil {
		panic(err) // Only a defect of the engine or of the encoding makes a stored record unreadable.
	}
	return record, found
}

// scheduleFault arranges a fault's history entry and, for a process fault, its stations' events.
func (s *Simulation) scheduleFault(fault scenario.Fault) {
	s.unrecordedFaults.Push(fault.At, fault)
	if fault.Kind.IsNetwork() {
		return
	}
	index := len(s.faults)
	s.faults = append(s.faults, fault)
	for _, target := range fault.Stations {
		st := s.stations[target]
		if fault.Disk == scenario.DiskStale {
			st.schedule((s.now+fault.At)/2, event{kind: eventSnapshot, index: index})
		}
		st.schedule(fault.At, event{kind: eventFaultStart, index: index})
		if fault.Kind != scenario.FaultDrain {
			st.schedule(fault.GetEnd(), event{kind: eventFaultEnd, index: index})
		}
		s.enqueueStation(st)
	}
}

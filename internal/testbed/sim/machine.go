package sim

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// EndBoot gives the station's next process a new boot ID and a new monotonic clock. Otherwise only the process restarts.
func (s *Simulation) EndBoot(station int) { s.stations[station].isBooted = false }

// RebootMachine is Kill on a kept disk, with EndBoot.
func (s *Simulation) RebootMachine(station int, downtime time.Duration) {
	s.EndBoot(station)
	s.Kill(station, downtime, scenario.DiskKeep)
}

// AdvanceOscillator adds gain to a station's monotonic clock alone, as the drift of a fast oscillator does.
func (s *Simulation) AdvanceOscillator(station int, gain time.Duration) {
	s.stations[station].startedAt -= gain
}

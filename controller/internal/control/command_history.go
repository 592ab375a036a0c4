package control

import (
	"os"
	"path/filepath"

	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// With these files an operator states that the measured write times, or the failures of commands, no longer apply.
const (
	resetWriteTimesName = "reset_write_times"
	resetCommandsName   = "reset_failed_commands"
)

// storeCommandHistory puts what commands have shown into the state, since only a GO permits another one.
func (c *controller) storeCommandHistory() {
	c.file.update(func(s *state) {
		s.WriteTimes, s.CommandFailures = c.switchgear.exportWriteTimes(), c.switchgear.failures.exportAll()
	})
}

func (s *switchgear) importCommandHistory(saved *state) {
	s.importWriteTimes(saved.WriteTimes)
	s.failures.replaceAll(saved.CommandFailures)
}

func (s *switchgear) exportWriteTimes() timing.WriteTimes {
	times := timing.WriteTimes{}
	for _, device := range s.devices {
		device.Times.ExportWriteTimes(times)
	}
	return times
}

// importWriteTimes replaces all measurements.
func (s *switchgear) importWriteTimes(times timing.WriteTimes) {
	for _, device := range s.devices {
		device.Times.ImportWriteTimes(times)
	}
}

// resetHistoryOnRequest leaves the write of the state to its caller.
func (c *controller) resetHistoryOnRequest() {
	for name, reset := range map[string]func(){
		resetWriteTimesName: func() { c.switchgear.importWriteTimes(nil) },
		resetCommandsName:   c.switchgear.failures.clearFailures,
	} {
		path := filepath.Join(filepath.Dir(c.file.path), name)
		if _, err := os.Lstat(path); err != nil {
			continue
		}
		// A file that cannot be deleted would discard every later observation too.
		if err := os.Remove(path); err != nil {
			c.logger.Warn("cannot reset the history of commands", "file", name, "error", err)
			continue
		}
		reset()
		c.storeCommandHistory()
		c.logger.Info("history of commands reset by an operator", "file", name)
	}
}

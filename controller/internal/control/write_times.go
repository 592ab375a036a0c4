package control

import (
	"os"
	"path/filepath"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// resetWriteTimesName is the file with which an operator states that the measured write times no longer apply.
const resetWriteTimesName = "reset_write_times"

// storeWriteTimes puts the present measurements into the state, since only a GO permits another one.
func (c *controller) storeWriteTimes() {
	c.file.update(func(s *state) { s.WriteTimes = c.switchgear.exportWriteTimes() })
}

func (s *switchgear) exportWriteTimes() equipment.WriteTimes {
	times := equipment.WriteTimes{}
	for _, device := range s.devices {
		device.ExportWriteTimes(times)
	}
	return times
}

// importWriteTimes replaces all measurements.
func (s *switchgear) importWriteTimes(times equipment.WriteTimes) {
	for _, device := range s.devices {
		device.ImportWriteTimes(times)
	}
}

// resetWriteTimesOnRequest leaves the write of the state to its caller.
func (c *controller) resetWriteTimesOnRequest() {
	path := filepath.Join(filepath.Dir(c.file.path), resetWriteTimesName)
	if _, err := os.Lstat(path); err != nil {
		return
	}
	// A file that cannot be deleted would discard every later measurement too.
	if err := os.Remove(path); err != nil {
		c.logger.Warn("cannot reset the write times", "error", err)
		return
	}
	c.switchgear.importWriteTimes(nil)
	c.storeWriteTimes()
	c.logger.Info("write times reset by an operator")
}

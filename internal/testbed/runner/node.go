package runner

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// stallPollInterval is how often a stalled sync checks whether the fault has ended.
	stallPollInterval = 10 * time.Millisecond
	// memoryTimerSlack spares a station two context switches for each sync. They are those of the runtime's monitor thread,
	// whose job is to notice a sync that blocks, and none does in memory. See journal/decisions/saturated-machine.md.
	memoryTimerSlack = 100 * time.Millisecond
)

// RunNode is the main function of a station's process. It runs the production daemon with a clock
// and a file system that obey the station's slot in the fault table.
func RunNode(configPath, faultTablePath string, station int) error {
	daemon.TuneRuntime()
	signals := daemon.NotifySignals()
	config, err := daemon.LoadConfig(configPath)
	if err != nil {
		return err
	}
	table, err := openFaultTable(faultTablePath, station+1)
	if err != nil {
		return err
	}
	slot := &table.slots[station]
	options := daemon.Options{
		Signals: signals,
		Clock:   slot.readClock,
		OnSync:  func(duration time.Duration) { slot.syncTime.Add(int64(duration)) },
		FS:      errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(slot.injectDiskFault)),
	}
	if slot.hasInstantSyncs.Load() {
		// The start has short sleeps, which the slack would prolong.
		options.OnListening = func(_, _ netip.AddrPort) { daemon.SetTimerSlack(memoryTimerSlack) }
	}
	// The daemon handles SIGTERM itself, by draining.
	return daemon.Run(context.Background(), config, options)
}

func (s *faultSlot) readClock() clock.Now {
	now := daemon.ReadSystemClock()
	now.Wall = now.Wall.Add(time.Duration(s.clockOffset.Load()))
	return now
}

// injectDiskFault runs before each file operation. It blocks, prolongs and counts syncs, and fails writes.
func (s *faultSlot) injectDiskFault(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
		for s.diskStallCount.Load() > 0 {
			time.Sleep(stallPollInterval)
		}
		if mean := time.Duration(s.addedSyncTime.Load()); mean > 0 {
			time.Sleep(scenario.ComputeSyncTime(mean, rand.ExpFloat64()))
		}
		s.syncCount.Add(1)
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if s.diskFullCount.Load() > 0 {
			return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
	}
	return nil
}

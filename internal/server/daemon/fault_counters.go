package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/durable"
)

// faultCountSaveInterval spaces the writes during a series of faults, and the attempts on a faulty disk.
const faultCountSaveInterval = time.Second

// faultCounts count the faults that no record shows, and of which a single one raises an alert.
type faultCounts struct {
	RefusedLevels       uint64 `json:"refused_levels"`
	UnrecordedConflicts uint64 `json:"unrecorded_conflicts"`
}

// faultCounters keeps faultCounts across restarts, so that a crash before the next scrape loses no alert. It is safe for concurrent use.
type faultCounters struct {
	mutex  sync.Mutex
	counts faultCounts
	// unsaved has room for one signal that the file is behind.
	unsaved chan struct{}
}

func (c *Config) getFaultCountFile() string { return filepath.Join(c.DataDirectory, "faults.json") }

func (f *faultCounters) getCounts() faultCounts {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.counts
}

// addCounts does not wait for the disk.
func (f *faultCounters) addCounts(added faultCounts) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.counts.RefusedLevels += added.RefusedLevels
	f.counts.UnrecordedConflicts += added.UnrecordedConflicts
	select {
	case f.unsaved <- struct{}{}:
	default:
	}
}

// loadCounts must precede every other use.
func (f *faultCounters) loadCounts(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(content, &f.counts)
}

// startFaultCounters must precede the first input and the first scrape. It saves each change at once, until stop.
func (d *daemon) startFaultCounters(workers *sync.WaitGroup) (stop func()) {
	counters, path := &d.driver.metrics.faults, d.config.getFaultCountFile()
	if err := counters.loadCounts(path); err != nil {
		d.logger.Warn("the counts of refused levels and unrecorded conflicting results start again", "path", path, "error", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	savedCounts := counters.getCounts()
	workers.Go(func() {
		for isStopped := false; !isStopped; {
			signals, intervalEnd := counters.unsaved, (<-chan time.Time)(nil)
			isStopped = ctx.Err() != nil
			if counts := counters.getCounts(); counts != savedCounts {
				content, _ := json.Marshal(counts) // It holds only numbers.
				// After a fault the path may no longer lead to the data directory.
				if d.driver.store.GetFailure() == nil && durable.ReplaceFile(path, content, 0o644) == nil {
					savedCounts = counts
				}
				signals, intervalEnd = nil, time.After(faultCountSaveInterval)
			}
			select {
			case <-ctx.Done():
			case <-signals:
			case <-intervalEnd:
			}
		}
	})
	return cancel
}

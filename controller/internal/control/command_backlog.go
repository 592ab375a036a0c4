package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// commandMargin is the part of a window that commandBudget leaves for jitter.
const commandMargin = 200 * time.Millisecond

// backlogEntry is the first check and the first command of one device in an open window.
type backlogEntry struct {
	device equipment.Device
	// target is empty if the device is only checked.
	target    string
	expiresAt time.Time
	// isChecked requires the mutex of the commandBacklog.
	isChecked bool
	// removed is closed when the entry leaves the commandBacklog.
	removed chan struct{}
}

// commandBacklog holds the requests that open windows have yet to send. It omits repeats, which have no time
// in the schedule and may be waiting for the end of a pulse. It is safe for concurrent use.
type commandBacklog struct {
	mutex   sync.Mutex
	entries []*backlogEntry
}

func (b *commandBacklog) addEntry(device equipment.Device, target string, expiresAt time.Time) *backlogEntry {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry := &backlogEntry{device: device, target: target, expiresAt: expiresAt, removed: make(chan struct{})}
	b.entries = append(b.entries, entry)
	return entry
}

func (b *commandBacklog) markChecked(entry *backlogEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry.isChecked = true
}

// removeEntry does nothing for nil, or for an entry that has been removed.
func (b *commandBacklog) removeEntry(entry *backlogEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index := slices.Index(b.entries, entry); index >= 0 {
		b.entries = slices.Delete(b.entries, index, index+1)
		close(entry.removed)
	}
}

// listEndangeredEntries returns the commands on address that would leave less than commandMargin of their window
// if another request took requestTime first.
func (b *commandBacklog) listEndangeredEntries(address string, requestTime time.Duration) (endangered []*backlogEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The connection serves the windows in this order, and the reads of each before its commands.
	entries := slices.SortedStableFunc(slices.Values(b.entries), func(a, b *backlogEntry) int { return a.expiresAt.Compare(b.expiresAt) })
	loads, freeAt := make([]timing.Load, len(entries)), time.Now().Add(requestTime)
	for index, entry := range entries {
		loads[index] = entry.device.EstimateLoad(entry.target)
	}
	for start, end := 0, 0; start < len(entries); start = end {
		var commands []*backlogEntry
		var lastCommandTime time.Duration
		for ; end < len(entries) && entries[end].expiresAt.Equal(entries[start].expiresAt); end++ {
			if loads[end].Address != address {
				continue
			}
			if !entries[end].isChecked {
				freeAt = freeAt.Add(loads[end].ReadTime)
			}
			if entries[end].target != "" {
				freeAt, lastCommandTime, commands = freeAt.Add(loads[end].CommandTime), loads[end].CommandTime, append(commands, entries[end])
			}
		}
		if freeAt.Add(commandMargin - lastCommandTime).After(entries[start].expiresAt) {
			endangered = append(endangered, commands...)
		}
	}
	return endangered
}

// yieldToCommands delays the end of a pulse until the commands that it could cost their window have been sent, or for commandBudget.
// The schedule has time for both, so this waits only if requests are slower than planned.
func (b *commandBacklog) yieldToCommands(device *deviceOperation) {
	load := device.EstimateLoad(device.target)
	// The next command at a shared output needs this end first.
	if load.SharedOutput != "" {
		return
	}
	endangered := b.listEndangeredEntries(load.Address, max(load.CommandTime, load.WriteTime-load.CommandTime))
	if len(endangered) == 0 {
		return
	}
	device.logger.Warn("extending the pulse: requests are slower than planned, and other commands would miss their window")
	ctx, cancel := context.WithTimeout(context.Background(), commandBudget)
	defer cancel()
	for _, entry := range endangered {
		select {
		case <-entry.removed:
		case <-ctx.Done():
		}
	}
}

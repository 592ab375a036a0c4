package runner

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// faultSlot is the state of the faults that act inside one station's process. The counts are of
// faults in force, which may overlap.
type faultSlot struct {
	clockOffset    atomic.Int64
	diskStallCount atomic.Int32
	diskFullCount  atomic.Int32
	// addedSyncTime is the mean time by which each sync is prolonged.
	addedSyncTime atomic.Int64
	// hasInstantSyncs marks a field station whose data is in memory, and whose syncs are not prolonged.
	hasInstantSyncs atomic.Bool
	// syncCount and syncTime are written by the station.
	syncCount atomic.Uint64
	syncTime  atomic.Int64
}

// faultTable is a file of faultSlots, by station index, that the runner and its stations map into
// memory. A station reads it without a system call, and finds its faults there again after a restart.
type faultTable struct {
	memory []byte
	slots  []faultSlot
}

const faultSlotBytes = int(unsafe.Sizeof(faultSlot{}))

func createFaultTable(path string, stationCount int) (*faultTable, error) {
	if err := os.WriteFile(path, make([]byte, stationCount*faultSlotBytes), 0o600); err != nil {
		return nil, err
	}
	return openFaultTable(path, stationCount)
}

// openFaultTable maps the first stationCount slots.
func openFaultTable(path string, stationCount int) (*faultTable, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if slotCount := info.Size() / int64(faultSlotBytes); stationCount < 1 || int64(stationCount) > slotCount {
		return nil, fmt.Errorf("%s: station index %d is outside 0 to %d", path, stationCount-1, slotCount-1)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, stationCount*faultSlotBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return &faultTable{memory, unsafe.Slice((*faultSlot)(unsafe.Pointer(&memory[0])), stationCount)}, nil
}

func (t *faultTable) close() { _ = unix.Munmap(t.memory) }

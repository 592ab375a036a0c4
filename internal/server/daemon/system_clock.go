package daemon

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

var systemOscillator = newOscillatorClock(func() time.Duration { return readKernelClock(unix.CLOCK_MONOTONIC_RAW) }, readBootTime,
	func() time.Duration { return time.Duration(readMonotonicNanoseconds()) })

// ReadSystemClock reads the real clocks. All processes of one boot read the same Mono.
func ReadSystemClock() clock.Now { return readClockPair(time.Now, systemOscillator.readTime) }

// oscillatorClock is CLOCK_MONOTONIC_RAW plus the time in suspend. A time daemon slews every other clock, by up to a
// tenth. Without the time in suspend, a station would execute long after the window.
type oscillatorClock struct {
	readRaw, readBoot, readMonotonic func() time.Duration

	mutex         sync.Mutex
	suspendedTime time.Duration
}

func newOscillatorClock(readRaw, readBoot, readMonotonic func() time.Duration) *oscillatorClock {
	return &oscillatorClock{readRaw: readRaw, readBoot: readBoot, readMonotonic: readMonotonic}
}

func (c *oscillatorClock) readTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// In this order the time between the two readings only lowers the difference, so its maximum is the best estimate.
	sinceBoot := c.readBoot()
	c.suspendedTime = max(c.suspendedTime, sinceBoot-c.readMonotonic())
	return c.readRaw() + c.suspendedTime
}

// readMonotonicNanoseconds reads CLOCK_MONOTONIC without a system call. The time package hides its origin.
//
//go:linkname readMonotonicNanoseconds runtime.nanotime
func readMonotonicNanoseconds() int64

func readBootTime() time.Duration { return readKernelClock(unix.CLOCK_BOOTTIME) }

func readKernelClock(clockID uintptr) time.Duration {
	var value unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread. The call cannot fail or block.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&value)), 0)
	return time.Duration(value.Nano())
}

// readClockPair reads both clocks at the same moment. A preemption between the two would shift every
// deadline that is converted with the pair. The wall clock goes first, so that what error remains makes
// a timer late, never early.
func readClockPair(readWall func() time.Time, readMono func() time.Duration) clock.Now {
	const maxGap, maxAttempts = time.Millisecond, 4
	for attempt := 1; ; attempt++ {
		wall, mono := readWall(), readMono()
		if readWall().Sub(wall) < maxGap || attempt == maxAttempts {
			return clock.Now{Mono: mono, Wall: wall.Round(0)}
		}
	}
}

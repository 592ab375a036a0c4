package daemon

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// ReadSystemClock reads the real clocks. Mono is CLOCK_BOOTTIME: Go's own monotonic clock stops
// during a suspend, after which a station would execute long after the window.
func ReadSystemClock() clock.Now { return readClockPair(time.Now, readBootTime) }

func readBootTime() time.Duration {
	var sinceBoot unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread. The call cannot fail or block.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&sinceBoot)), 0)
	return time.Duration(sinceBoot.Nano())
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

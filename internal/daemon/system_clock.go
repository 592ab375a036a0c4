package daemon

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// ReadSystemClock reads the real clocks. Mono is CLOCK_BOOTTIME: Go's own monotonic clock stops
// during a suspend, after which a station would execute long after the window.
func ReadSystemClock() clock.Now {
	var sinceBoot unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread. The call cannot fail or block.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&sinceBoot)), 0)
	return clock.Now{Mono: time.Duration(sinceBoot.Nano()), Wall: time.Now().Round(0)}
}

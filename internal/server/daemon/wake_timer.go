package daemon

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// timerResolution is the step to which expiry times are rounded up, so that close ones share a wakeup.
const timerResolution = time.Millisecond

// maxExactDelay is the longest delay that the timer waits for in one step. A slew can prolong it by a tenth.
const maxExactDelay = 100 * time.Millisecond

// getTimerDelay returns the delay to set for an expiry in remaining. The kernel has no timer on an unslewed clock, so a
// long wait ends early by more than the fastest slew, and the caller sets the rest.
func getTimerDelay(remaining time.Duration) time.Duration {
	if remaining > maxExactDelay {
		remaining -= remaining / 8
	}
	// The bound keeps the seconds within 32 bits.
	return min(max(remaining, 1), day)
}

// wakeTimer is a timerfd. Unlike a Go timer it counts a suspend, and does not wake the runtime's
// monitor thread at each expiry.
type wakeTimer struct {
	file       *os.File
	raw        syscall.RawConn
	descriptor uintptr
	expiresAt  time.Duration
}

func newWakeTimer() (*wakeTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timer: %w", err)
	}
	timer := &wakeTimer{file: os.NewFile(uintptr(descriptor), "timer"), descriptor: uintptr(descriptor), expiresAt: clock.Never}
	if timer.raw, err = timer.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, timer.close())
	}
	return timer, nil
}

// setExpiry moves the timer to the monotonic time at. It is not safe for concurrent use, nor after close.
func (t *wakeTimer) setExpiry(now, at time.Duration) {
	var setting unix.ItimerSpec // The zero value stops the timer.
	if at != clock.Never {
		if at > now {
			at = (at + timerResolution - 1).Truncate(timerResolution)
		}
		setting.Value = unix.NsecToTimespec(int64(getTimerDelay(at - now)))
	}
	if at != t.expiresAt {
		t.expiresAt = at
		// It fails only for a bad descriptor or time.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
}

// markExpired makes the next setExpiry take effect whatever its time. That also resets the
// descriptor's expiry count, which therefore is never read.
func (t *wakeTimer) markExpired() { t.expiresAt = -1 }

// waitForExpiries calls handleExpiry once at first and then at each expiry, until it returns true or the timer closes.
func (t *wakeTimer) waitForExpiries(handleExpiry func() (isDone bool)) error {
	return t.raw.Read(func(uintptr) bool { return handleExpiry() })
}

func (t *wakeTimer) close() error { return t.file.Close() }

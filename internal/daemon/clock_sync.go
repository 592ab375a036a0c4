package daemon

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// unsynchronizedMaxError is the kernel's error bound for a clock that no time daemon has set.
	// The STA_UNSYNC flag would not do, because chrony leaves it set unless rtcsync is configured.
	unsynchronizedMaxError = 16 * time.Second
	// maxClockWaitUptime ends the wait, since a time server may be down after a blackout. It counts
	// from boot, so that a station that restarts later is not delayed again.
	maxClockWaitUptime = 3 * time.Minute
	clockPollInterval  = 200 * time.Millisecond
)

// WaitForClockSync returns nil once a time daemon has synchronized the system clock, and an error
// if none has by maxClockWaitUptime after boot.
func WaitForClockSync(ctx context.Context) error {
	return waitForClockSync(ctx, readClockMaxError, readBootTime)
}

func waitForClockSync(ctx context.Context, readMaxError func() (time.Duration, error), readUptime func() time.Duration) error {
	for {
		if maxError, err := readMaxError(); err != nil || maxError < unsynchronizedMaxError {
			return err
		}
		if uptime := readUptime(); uptime >= maxClockWaitUptime {
			return fmt.Errorf("no time daemon has synchronized the system clock, %v after boot", uptime.Round(time.Second))
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(clockPollInterval):
		}
	}
}

func readClockMaxError() (time.Duration, error) {
	var state unix.Timex // With no mode set, adjtimex only reads.
	if _, err := unix.Adjtimex(&state); err != nil {
		return 0, fmt.Errorf("read the state of the system clock: %w", err)
	}
	return time.Duration(state.Maxerror) * time.Microsecond, nil
}

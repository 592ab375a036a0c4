package daemon

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/station/engine"
)

const (
	// unsynchronizedMaxError is the kernel's error bound for a clock that no time daemon has set.
	// The STA_UNSYNC flag would not do, because chrony leaves it set unless rtcsync is configured.
	unsynchronizedMaxError = 16 * time.Second
	// ntpdStartError is the error that NTPsec before 1.2.5 sets at its start: 16 s, in the wrong unit.
	ntpdStartError = 16 * time.Microsecond
	// maxClockWaitUptime ends the wait, since a time server may be down after a blackout. It counts
	// from boot, so that a station that restarts later is not delayed again.
	maxClockWaitUptime = 3 * time.Minute
	clockPollInterval  = 200 * time.Millisecond
)

// WaitForClockSync returns nil once a time daemon has synchronized the system clock, and an error
// if none has by maxClockWaitUptime after boot.
func WaitForClockSync(ctx context.Context) error {
	return waitForClockSync(ctx, readClockState, readBootTime)
}

func waitForClockSync(ctx context.Context, readState func() (unix.Timex, error), readUptime func() time.Duration) error {
	for {
		if state, err := readState(); err != nil || isSynchronized(&state) {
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

func isSynchronized(state *unix.Timex) bool {
	maxError, estimatedError := time.Duration(state.Maxerror)*time.Microsecond, time.Duration(state.Esterror)*time.Microsecond
	// NTPsec's first measurement gives the kernel's loop an offset. chrony turns that loop off, and timesyncd estimates no error.
	isNTPsecStarting := state.Status&unix.STA_PLL != 0 && state.Offset == 0 && estimatedError == ntpdStartError
	// chrony's estimate includes the offset that it has yet to slew.
	isSlewing := estimatedError > engine.DefaultSettings().MaxClockError && estimatedError < unsynchronizedMaxError
	return maxError < unsynchronizedMaxError && !isNTPsecStarting && !isSlewing
}

func readClockState() (state unix.Timex, err error) {
	// With no mode set, adjtimex only reads.
	if _, err := unix.Adjtimex(&state); err != nil {
		return state, fmt.Errorf("read the state of the system clock: %w", err)
	}
	return state, nil
}

package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOscillatorClockIgnoresSlewAndCountsSuspend(t *testing.T) {
	var raw, slew, suspended, preemption time.Duration
	oscillator := newOscillatorClock(
		func() time.Duration { return raw },
		func() time.Duration { return raw + slew + suspended },
		func() time.Duration { raw += preemption; return raw + slew },
	)
	for _, slew = range []time.Duration{0, 4 * time.Second, -4 * time.Second} {
		raw += 2 * time.Minute
		require.Equal(t, raw, oscillator.readTime(), "time after a slew")
	}
	suspended = time.Hour
	require.Equal(t, raw+time.Hour, oscillator.readTime(), "time after a suspend")
	preemption = time.Second
	reading := oscillator.readTime()
	require.Equal(t, raw+time.Hour, reading, "time after a preemption between two readings")
}

func TestRuntimeClockIsKernelMonotonicClock(t *testing.T) {
	before, reading, after := readKernelClock(unix.CLOCK_MONOTONIC), time.Duration(readMonotonicNanoseconds()), readKernelClock(unix.CLOCK_MONOTONIC)
	if reading < before || reading > after {
		t.Fatalf("the runtime reads %v, expected %v to %v", reading, before, after)
	}
}

// The test reads each setting back from the kernel, and applies the slowest rate that adjtimex allows.
func TestTimerIsOnTimeWhileKernelClockIsSlewedBack(t *testing.T) {
	timer, err := newWakeTimer()
	require.NoError(t, err)
	defer timer.close()
	const dueAt = time.Minute
	var now time.Duration
	for now < dueAt {
		var setting unix.ItimerSpec
		timer.markExpired()
		timer.setExpiry(now, dueAt)
		require.NoError(t, unix.TimerfdGettime(int(timer.descriptor), &setting))
		now += max(time.Duration(setting.Value.Nano())*10/9, time.Millisecond)
	}
	if now > dueAt+maxExactDelay/5 {
		t.Fatalf("the timer expires %v late", now-dueAt)
	}
}

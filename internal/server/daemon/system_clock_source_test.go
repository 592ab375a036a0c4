package daemon

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The test only observes the oscillator's readings, so it changes no time that another goroutine reads.
func TestSystemClockReadsRawKernelClock(t *testing.T) {
	var readings []time.Duration
	systemOscillator.mutex.Lock()
	readRaw := systemOscillator.readRaw
	systemOscillator.readRaw = func() time.Duration {
		raw := readRaw()
		readings = append(readings, raw+systemOscillator.suspendedTime)
		return raw
	}
	systemOscillator.mutex.Unlock()
	now := ReadSystemClock()
	systemOscillator.mutex.Lock()
	systemOscillator.readRaw = readRaw
	systemOscillator.mutex.Unlock()
	if !slices.Contains(readings, now.Mono) {
		t.Errorf("Mono is %v, expected one of the oscillator's readings %v", now.Mono, readings)
	}
	// This distinguishes the kernel's clocks only on a host whose clock has been slewed.
	before, raw, after := readKernelClock(unix.CLOCK_MONOTONIC_RAW), readRaw(), readKernelClock(unix.CLOCK_MONOTONIC_RAW)
	if raw < before || raw > after {
		t.Errorf("readRaw returned %v, expected %v to %v", raw, before, after)
	}
}

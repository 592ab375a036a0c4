# A slewed clock switched early

**Found by.** An independent model's test of f96d07f.

**Symptom.** A member whose time daemon slewed its clock after GO switched 3.3 s before the others, with no alarm.

**Cause.** Timers used `CLOCK_BOOTTIME`, which a slew moves too. The wake timer had the twin: under a slow slew a one-minute wait ends seconds late.

**Fix.** The clock is `CLOCK_MONOTONIC_RAW` plus the time in suspend. A long wait ends an eighth early and is set again. The raw clock drifts, so
timers follow the wall clock's rate within 500 ppm before a claim, and 100 ppm after it. Without that, a simulated fast oscillator vetoed a decision that was an hour ahead.

**Wrong guess.** The time in suspend was first allowed to be negative. A test that shifts only `CLOCK_MONOTONIC` then kept a station unready.

**Cost.** One more system call for each reading of the clock, and a few more wakeups. Not measured.

**Tests.** `TestOscillatorClockIgnoresSlewAndCountsSuspend`, `TestTimerIsOnTimeWhileKernelClockIsSlewedBack`, `TestFastOscillatorExecutesOnTimeAfterAnHour`.
The first two fail with their fix removed, but passed with `ReadSystemClock` back on `CLOCK_BOOTTIME`. `TestSystemClockReadsRawKernelClock` fails then.
No Go test slews a real clock. The original case, on real processes with an emulated slew, passes.

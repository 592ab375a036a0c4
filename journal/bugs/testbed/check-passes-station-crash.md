# `check` passed a run in which a station crashed

**Found by.** An independent model's test of f96d07f.

**Symptom.** `run` failed and `check` passed the same history. A station that exited with status 0, unasked, failed neither.

**Cause.** A crash was recorded as an ordinary kill, and status 0 was always taken for the scenario's drain.

**Fix.** Version 4 of the history marks a crash, which breaks the rule `station_crashed`. During a run, status 0 is expected only after the scenario's own drain.

**Attempts and alternatives.** The first fix missed an exit while the hosts wait for their start time, which an independent model's test of 1f8f3af showed. That exit is recorded when the history begins (`TestExitBeforeTheLoadFailsTheRunAndItsHistory`).

**Cost.** Earlier histories cannot show a crash.

**Test.** `TestUnrequestedExitFailsTheRunAndItsHistory`, `TestCrashOfAStationIsAViolation`.

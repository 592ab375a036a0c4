# A stuck breaker's alarm was dropped as a repeat

**Found by.** An independent model's test of dbb088a.

**Symptom.** One member missed `execute` and then reported `switched`, which ended `failed`. Another then reported `failed`, and no listener saw it.

**Cause.** Each change to `failed` had the same event ID, by which listeners drop repeats.

**Fix.** If a member that missed `execute` is no longer in `failed_by`, stations, centres and the replay also emit one `failed` for each member that is. The rule reads only the record, so it outlasts a restart.

**Cost.** A listener that never saw the first alarm gets two events for the second.

**Test.** `TestFailureAfterAnEndedOneHasANewEventID`, at a station and at a centre.

# A short fault made the controller read every point separately for good

**Found by.** An independent model's test of 74edac2.

**Symptom.** A gateway answered exception 01 for 3 s, 21 s before the `execute_at` of six ties with GO. Each tie then needed seven requests in place of four, and two got no command.

**Cause.** One exception 01, 02 or 03 to a range marked the device as reading only single points, even if it refused those too. Nothing cleared the mark.

**Fix.** A range counts as refused only if its points are answered and it is then refused again. A read that is not urgent and is no vote's retries it after 1 s, and then at doubling intervals of up to a minute. The mark is per range, so a device that refuses only one keeps the others.

**Cost.** For a device that does refuse a range: one more request when that is found, and one at each retry.

**Test.** `TestTransientRefusalDoesNotSplitLaterReads`, `TestReadsAreSplitOnlyWhileTheirRangeIsRefused`.

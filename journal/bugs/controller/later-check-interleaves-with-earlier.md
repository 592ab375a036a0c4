# The repeated check of an unready bay cost a sound bay its command

**Found by.** An independent model's test of 74edac2.

**Symptom.** Two breakers on a 150 ms gateway had GO for one time, and one was switched to local control. The other, whose check takes six reads, got no command either.

**Cause.** A failed check is repeated with a later `DueAt`, which yields only to requests that are waiting. A device queues its reads one at a time, so the repeat took the connection between any two. The check of a later window could do the same.

**Fix.** After a check's request, a check that is due later waits for 1/32 of the difference, up to 10 ms, so the next read or the command arrives first. On real processes the sound breaker got its command after 1.14 s.

**Attempts and alternatives.** A fixed 10 ms was rejected: a hundred actions for one time that only read a fast server would lose 1 s. Checks that are due together need no order, since the plan counts them all.

**Cost.** Up to 3% of the time between two windows, when a check is followed by no request of its own.

**Test.** `TestLaterCheckDoesNotInterleaveWithTheRequestsOfAnEarlierOne`, `TestCheckWithNoSuccessorDelaysALaterOneByAFractionOfTheirDifference`.

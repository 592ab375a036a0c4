# `total_split_bound` omitted attempts

**Found by.** An independent model's test of f96d07f.

**Symptom.** It was 0.2 after five attempts at R = 10 that all named the first.

**Cause.** The sum followed only the chain of `retry_of`.

**Fix.** The initiator sums every attempt that it holds or that the check of the retry finds, apart from tests and refusals.

**Attempts and alternatives.** Refusing a retry that does not name the latest attempt would break documented requests. An attempt that opens at the same moment, or that only silent stations hold, is still not counted.

**Cost.** None beyond that check.

**Test.** `TestTotalSplitBoundIncludesAttemptsThatRetryOfSkips`.

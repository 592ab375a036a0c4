# A second cancellation within the clock margin misses a retry (open)

Found by an independent model's reading of the code, and shown on the virtual clock.

- **Symptom:** A station whose clock is 0.4 s ahead confirms a cancellation, and takes a retry 0.2 s later. After another 0.2 s a second cancellation succeeds at another member. The retry, whose initiator was cut off meanwhile, switches.
- **Cause:** A retry is normally dated twice `max_clock_error` before its request. It loses that margin if its node knows of a cancellation inside it, so that a retry right after `cancel` runs. The second cancellation then has an earlier time than the retry.
- **Tried:** Dating the retry with the latest cancellation that its station knows. That closes this case, but a legitimate retry right after a cancellation no longer switched (`TestRetryWithoutAReachableMemberRunsRightAfterACancellation`). Members can hold different times for one cancellation. It would also miss a second cancellation whose time is not after the first's.
- **Left to try:** Give each cancellation an ID, keep the margin always, and let a retry name the cancellations that it follows. That changes the invitation and the record. Or answer each cancellation only once the margin has passed, which takes up to 2 min.
- **Test:** `TestKnownIssueSecondCancellationWithinTheClockMarginMissesARetry`, in `internal/centre`.

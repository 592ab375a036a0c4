# A lost log goes unmarked if the clock is behind at the start

**Found by.** An independent model's test of ca74da5, on real processes.

**Symptom.** A station started without `log/`, 20 minutes after two decisions, with a clock that was an hour behind for 3 s. Once it was ready, its export lacked both and exited with 0. With a correct clock the export failed and named the range.

**Cause.** `saveLostLog` ends the range 9 minutes before the wall clock of the start, which no peer has confirmed, and saves nothing if the range is then empty. The new log removes the evidence of the loss.

**Fix.** The start also opens the gap of the [history check](../storage/export-at-replaced-disk-lacks-decisions.md), before it creates the log. That gap has no end until peers have confirmed the clock, also across a restart.

**Cost.** Until then the other nodes list later decisions too, and lists and exports date the start by the present clock.

**Tests.** `TestLostLogIsInTheHistoryGapAfterAStartWithASlowClock`, `TestHistoryCheckDoesNotTrustAnUnconfirmedClock`.

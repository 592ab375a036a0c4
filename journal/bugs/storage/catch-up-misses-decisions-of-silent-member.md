# After a lost log, an export silently lacks recent decisions whose other member is down

**Found by.** An independent model's test of ca74da5, on real processes.

**Symptom.** In a fleet without centres, a station started without `log/` while the other member of two recent decisions was down. It became ready, and its export lacked both and exited with 0.
If that member stays down for over 10 minutes, its return does not bring them back.

**Cause.** The range in `LOST_LOGS` leaves out the last 9 minutes, since the catch-up lists them. Nothing tells the history check that the catch-up is unfinished, or that it has given up on a station after `catchUpTimeout`.

**Fix.** The gap of the [history check](export-at-replaced-disk-lacks-decisions.md) reaches to the start, and stays open until every node has answered, also across restarts.
A node that lists a decision which the station lacks is asked for its recent decisions again, so they return however long it was down.

**Cost.** After a lost log, exports over that time fail for as long as any node of the fleet has not answered, even if it held nothing.

**Test.** `TestRecentDecisionOfASilentMemberIsReportedMissingUntilItReturns`.

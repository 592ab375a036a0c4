# A gateway that slows shortly before `commit_at` cancels nothing

**Found by.** An independent model's test of ca74da5.

**Symptom.** A gateway slowed from 55 to 120 ms a request. The controller did not cancel, and closed only 6 or 7 of an action's 8 breakers while the other member switched. That happened in all 38 cases in which the slowdown began 1.2 to 5 s before `commit_at`, in 2 of 4 at 5.5 to 6 s, and in none of 6 from 7 s. dbb088a missed it too below 3 s, but cancelled 16 of 18 cases from 3.1 s.

**Cause.** `cancelIfUnsafe` plans the window once, and never during its continuous checks. The estimate is a median that needs three slow samples, each of which took 1 s here. Since 24c1f32 no check starts between 4 and 3 s before `commit_at`, which costs a further sample.

A vote just before `commit_at` had the same fault: its one round of reads did not move the medians of earlier decisions. Ten of ten such actions lacked commands.

**Fix.** One more plan, at the last moment that leaves time to cancel, takes each read's latest response time. It trusts that sample only as far as the previous one, or the last three reads of the connection, were slow too. A vote near `commit_at` plans the same way.

**Attempts and alternatives.** Planning after each continuous check with the medians caught only slowdowns from 4 to 5 s before `commit_at`. The duration of the last whole check was rejected, since one outlier counts three times in a plan and would cancel sound orders. So was using the latest times in every plan: a burst of three slow responses at any of ten plans would then cancel.

**Result.** On real processes all 14 actions of the original case were cancelled, with slowdowns 1.2 to 5 s before `commit_at`. With leads from 0.4 to 2.65 s in steps of 0.25 s, on ten gateways, only the one at 0.4 s was missed, both for one large action and for six ties. A second run also missed the six ties at 0.65 s, when most of their twelve devices had no new reading.

**What no fix can cover.** A slowdown that has given two slow responses by the last plan looks the same as two outliers, after which every command fits. Cancelling both would cancel orders on every gateway with jitter. One that begins after the last plan has given none.

**Cost.** One plan more for each decision, and a slow burst at that moment can cancel an order that would have fitted. With six ties near the limit on each of ten gateways, uniform jitter of 25 to 75 ms cancelled none of 60. With 3% of responses 150 ms late, 3 of 60 ended NO-GO, against 2 before (one run each).

**Test.** `TestGatewayThatSlowsDuringTheLastChecksCancels`, `TestVoteAtCommitAtPlansWithItsOwnReads`, `TestLatestTimeFollowsASlowdownAndIgnoresOutliers`.

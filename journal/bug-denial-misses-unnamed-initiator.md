# Exit code 3 while the retry of a station that nobody had named went on to switch

Found by a model's search for twins of [the unknown added member](bug-denial-misses-retry-of-unknown-added-member.md), on the virtual clock.

- **Symptom:** A station opened a retry and was cut off, a read denied the action, and the retry switched. That station had been added by a `refused` retry, or by one of which the asked centre had no report yet.
- **Cause:** The denial round ran only if a known member was silent. No tag finds a refused attempt, and a member's answer to a centre names no added member.
- **Fix:** The round also runs when every known member has answered. It is then bounded by 1 s and cannot fail, because earlier versions do not answer it.
- **Cost:** One more round trip before each exit code 3 and each refusal of a retry, or 1 s with a member of an earlier version.
- **Open:** A centre that only observes cannot run that round (`TestKnownIssueObservingCentreMissesTheRetryOfAnUnnamedInitiator`). Left to try: members name such attempts to it, in a field that earlier centres ignore. The same holds if the round's messages are lost for its whole second.
- **Tests:** `unknown_initiator_test.go` in `internal/centre`.

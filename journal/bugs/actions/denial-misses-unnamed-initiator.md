# Exit code 3 while the retry of a station that nobody had named went on to switch

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by a model's search for twins of [the unknown added member](denial-misses-retry-of-unknown-added-member.md), on the virtual clock.

- **Symptom:** A station opened a retry and was cut off, a read denied the action, and the retry switched. That station had been added by a `refused` retry, or by one of which the asked centre had no report yet.
- **Cause:** The denial round ran only if a known member was silent. No tag finds a refused attempt, and a member's answer to a centre names no added member.
- **Fix:** The round also runs when every known member has answered. It is then bounded by 1 s and cannot fail, because earlier versions do not answer it.
- **Cost:** One more round trip before each exit code 3 and each refusal of a retry, or 1 s with a member of an earlier version.
- **A centre that only observes** cannot run that round, and still denied the action. Members now name to it the stations that any attempt has added, a refused one too, in a field that earlier centres ignore.
  It asks those until no further one is named, and answers `timeout` if one is silent. That costs a round trip if it knew of none of them. A member of an earlier version names nobody.
  Letting it run the round would be shorter, but would give its key the power to end retries.
- **A lost round** had no effect at an operating centre, which denied the action all the same. That centre now gets the names too, and needs a quorum for the round if a named station has not answered.
  By reading, a station has the same gap for an attempt that only a refusal has ended. It did not show on the virtual clock: with the reading station cut off at about 25 times in the first 0.2 s of the read, the answer was `timeout` or the retry ended.
- **Tests:** `unknown_initiator_test.go` in `internal/centre`.

# A delayed send switched after the refusal of its key

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** A send waited in a paused centre. Its caller sent the key again at a member, got `infeasible`, and the first send then switched. The same followed if the
earlier initiator lost its disk during the refusal's round.

**Cause.** The round only read. No member saved that a caller had been told that nothing switches.

**Fix.** A second round saves the refusal, and a later request must name it: see [saved refusals](../../decisions/saved-refusals.md). At least one member must have saved it on an intact disk.

**Cost.** A refusal of a caller's key takes two round trips and a sync. A program that reuses the key over HTTP must send `after_refusal`.

**Tests.** The searches with a delayed send, the scripts "a send from before a refusal opens nothing" and "a send that was on its way during a refusal opens nothing",
`TestProposeOverridesOnlyARefusalThatIsOlderThanItsStart` and `TestClientOverridesOnlyARefusalFromBeforeItsRequest`.

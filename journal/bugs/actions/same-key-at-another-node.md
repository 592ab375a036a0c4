# One request with one key switched again at another member, and at a centre

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of f96d07f. No fault was needed. A later test found that two keys with equal 47-bit digests counted as one.

**Cause.** A key's tag included its station, and only tags were compared.

**Fix.** Each decision with a key has a further tag, a digest of the key, action text and group. It follows from the spec, so it costs no bytes on the wire,
and the migration indexes it for stored records. The initiator's digest of the request now includes the key, so a colliding key is a conflict.
On real processes, two switched orders and a cancelled one of f96d07f were returned, and not reopened, at three stations and two centres after the upgrade.

An independent model then showed that another node took a different `execute_at` for a repeat, and missed the decision after a rename. It now compares the
terms that the spec has, and searches the possible initiators' tags: `TestEveryNodeDistinguishesARepeatFromOtherTerms`, `TestRepeatAtAnotherNodeSurvivesTheRenameOrRemovalOfItsInitiator`.

The spec lacks `vote_time` and other options, so those were still ignored. Another node now asks the initiator for its digest of the request, which costs such a repeat a round trip, or 1 s
if the initiator is silent: `TestRepeatAtAnotherNodeIsComparedInFull`. The digest in each invitation would need a new wire version.

**Equal digests.** A search of 36 million keys gave a colliding pair. With the same text and group, the second key got the first's GO at another node, although nothing had switched for it. The initiator's digest
has 64 more bits of the key, so that is now a conflict: `TestKeyWithTheDigestOfAnotherGetsNoOtherDecision`. A collision only adds links between attempts, so by reasoning it can stop a switch but not cause one.
With the initiator silent the false repeat remains, at about n/2^47 for a request after n with that text and group.

**Cost.** One more index entry and read for each decision, and a scan of the archive at the upgrade. These are unmeasured.

**Tests.** `TestSameKeyActionAndGroupAreOneActionAtEveryNode`, `TestKeysWithEqualIDSuffixesAreNoRepeat`. Two older tests sent one key, text and group from
several stations as distinct actions. They now vary the key or the group.

# Three wrong answers to repeats and retries

**Found by.** An independent model's reading of 5ae720cf. Each then failed as a script.

| Symptom | Cause | Fix | Script |
|---|---|---|---|
| After a test with a real request's key, the repeat of that request was a `conflict` | The node took the first decision of the key | It prefers a decision of the request's own action | "a test with the key of a real request does not hide that from its repeat" |
| A retry that named a further cancellation got the cancelled attempt as its repeat | No comparison had `after_cancellations` | The attempt must list them all. The stored digests are unchanged | "a retry that names a further cancellation is no repeat" |
| A retry's `cancel_time` was up to 4.5 s short | It counted from the ID, which precedes the round | The plan adds the round's time | "the time to cancel a retry counts from the end of its round" |

**Still open.** Only the initiator has the digest of the whole request. While it is silent, a request with another `ride_through`, `vote_time`, `priority` or `min_go` is answered with
the first decision, and opens nothing. A fix puts 8 more bytes into every proposal with a key, which changes the wire format. The test is
`TestKnownIssueRequestWithOtherTermsIsARepeatWhileTheInitiatorIsSilent`.

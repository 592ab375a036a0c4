# An export with `--member` at a centre lacks intact decisions before a damaged block

**Found by.** The author of the [fix for other exports](bug-damaged-block-at-centre-hides-intact-decisions.md).

**Symptom.** The export fails, and lacks the intact decisions of the batch of 256 that reaches the block. An export without `--member` has them.

**Cause.** `ListByMember` and `listSummaries` return no summary with an error.

**Not fixed.** The export does fail, so nothing is lost silently.

**Fix to try.** Return the summaries that precede the error. With several holders of the name, cut the batch at the earliest error.

**Test.** `TestKnownIssueExportByMemberLosesItsBatchAtADamagedBlock`.

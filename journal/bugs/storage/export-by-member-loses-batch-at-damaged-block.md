# An export with `--member` at a centre lacks intact decisions before a damaged block

**Found by.** The author of the [fix for other exports](../centre/damaged-block-at-centre-hides-intact-decisions.md).

**Symptom.** The export fails, and lacks the intact decisions of the batch of 256 that reaches the block. An export without `--member` has them.

**Cause.** `ListByMember` and `listSummaries` return no summary with an error.

**Fix.** Both return the summaries that precede the error. With several holders of the name, the batch ends at the last summary of a listing that has failed.

**Failed attempt.** With that alone the export still had no row. Any export whose rows fitted the 32 kB buffer answered a read error with an error status, which discarded them. It now sends them first.

**Cost.** None.

**Test.** `TestExportByMemberHasEveryDecisionBeforeADamagedBlock`.

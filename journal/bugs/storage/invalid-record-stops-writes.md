# One record that the store refused stopped all writes

**Found by.** An independent model's review of 5ae720cf. No input is known to produce such a record.

**Symptom.** From reading: the same batch returned every 250 ms, and the station stayed not ready until a restart.

**Cause.** A refused record counted as a disk error.

**Fix.** The store names the decision. Its entry is not written again, so it shows `unsaved` and reports nothing new, and the rest of the batch is repeated without it.

**What remains.** A refused state of an action still fails its batches.

**Tests.** `TestWriteNamesTheRecordThatItRefuses`, `TestRefusedRecordDoesNotStopOtherWrites`.

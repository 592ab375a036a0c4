# A crash took back what a station had shown

**Found by.** An independent model's test of f96d07f.

**Symptom.** A reported `go` was `pending` after kill -9. A later independent model saw `completed` and `failed` become `unconfirmed`, and `all_go` become `uncertain`.

**Cause.** GO was shown on hearing of level K+1 with only K on disk, which a restarted member must hide. The group and the confirmation were shown before their write too.

**Fix.** `engine/shown_facts.go` shows each once it is saved. GO needs no write from the time of execution on.

**What remains.** [An alarm on a stalled disk](execute-after-unsaved.md) is lost in a reboot, and a rebooted station may [not know that the deadline has passed](../../decisions/undetectable-faults.md).

**Cost.** `decided` and `completed` come one sync later. Not measured.

**Test.** `TestCrashJustAfterEventKeepsWhatItShowed`: 8 of 18 cases failed before. The later independent model's case waits for `completed` and `failed` during a 3 s sync. `completed` now rightly stays `pending`, so its set-up fails.
`TestCrashDuringStalledSyncNeverRevertsCompleted` has that stall, and alone fails if `completed` is shown
after a timeout. `TestCompletedFollowsStalledSync` and `TestStalledSyncDoesNotSuppressFailed` rule out showing nothing.

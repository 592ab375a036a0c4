# A crash took back what a station had shown

**Found by.** An independent model's test of f96d07f.

**Symptom.** A reported `go` was `pending` after kill -9. A later independent model saw `completed` and `failed` become `unconfirmed`, and `all_go` become `uncertain`.

**Cause.** GO was shown on hearing of level K+1 with only K on disk, which a restarted member must hide. The group and the confirmation were shown before their write too.

**Fix.** `engine/shown_facts.go` shows each once it is saved. GO needs no write from the time of execution on.

**What remains.** In each pair of runs the restarted station has the same disk and receives the same messages:

- A cut-off station crashes during a stalled sync, after it has shown another member's `failed` or before that result has arrived. Both show `unconfirmed` until a member answers
  (`TestKnownIssueCrashDuringStalledSyncLosesFailed`). Only withholding `failed` until its write avoids this, and a faulty disk would then silence the alarm. It waits 0.5 s.
- The write of level K reaches the disk of a cut-off station, which crashes at the time of execution and restarts inside the window. In one run the sync never returned, and the station has shown `unsaved`.
  In the other it returned, and the station must execute with its group. Both execute (`TestKnownIssueRestartExecutesAfterUnsaved`). Delaying `unsaved` until the window ends would leave no answer at the deadline.

**Cost.** `decided` and `completed` come one sync later. Not measured.

**Test.** `TestCrashJustAfterEventKeepsWhatItShowed`: 8 of 18 cases failed before. The later independent model's case waits for `completed` and `failed` during a 3 s sync. `completed` now rightly stays `pending`, so its set-up fails.
Run apart on real processes, its `completed` half passes and its `failed` half still fails, as above. `TestCrashDuringStalledSyncNeverRevertsCompleted` has that stall, and alone fails if `completed` is shown
after a timeout. `TestCompletedFollowsStalledSync` and `TestStalledSyncDoesNotSuppressFailed` rule out showing nothing.

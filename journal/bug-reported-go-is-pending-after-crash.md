# A crash took back what a station had shown

**Found by.** An independent model's test of f96d07f.

**Symptom.** A reported `go` was `pending` after kill -9. A later tester saw `completed` and `failed` become `unconfirmed`, and `all_go` become `uncertain`.

**Cause.** GO was shown on hearing of level K+1 with only K on disk, which a restarted member must hide. The group and the confirmation were shown before their write too.

**Fix.** `engine/shown_facts.go` shows each once it is saved. GO needs no write from the time of execution on.

**What remains.** `failed` is shown after 0.5 s without its write, since a faulty disk must not silence an alarm. A crash then leaves `unconfirmed` until a member answers.
A station whose write of level K stalls shows `unsaved`. If it restarts inside the window and finds K, it executes with its group: its disk equals that of a plain crash at K.

**Cost.** `decided` and `completed` come one sync later. Not measured.

**Test.** `TestCrashJustAfterEventKeepsWhatItShowed`: 8 of 18 cases failed before. The later tester's script waits for `completed` during a 3 s sync, so its set-up no longer completes.

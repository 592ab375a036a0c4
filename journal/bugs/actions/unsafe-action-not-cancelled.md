# An action that had become impossible was not cancelled

**Found by.** An independent model's test of f96d07f.

**Symptom.** Checks came every 7 s with 20 decisions, and never with the controller's clock ahead. A full disk or a lost `state.json` gave a partial switch.

**Cause.** Decisions were checked in turn, against the local wall clock, and only the equipment was checked. A failed write ended the process. `client.Interlocks` compared `vote_by` with the local clock too.

**Fix.** Each decision has its own check, which also writes the state file. Times come from the station's clock. A failed write cancels and leaves the process running. A missing file is rebuilt from the station's decisions before the controller connects.

**Attempts and alternatives.** The first fix ran beside a station of the previous release without ever checking again, since it could not read that station's clock. The controller now exits there.

**Cost.** A station must be upgraded before its controller. One or two writes of `state.json` a second while a decision is pending or scheduled. A first start waits for the station.

**Test.** `TestUnsafeActionIsCancelledWhileAnotherCheckIsBlocked`, `TestUnwritableStateFileCancelsAndRefuses`, `TestLostStateIsRebuiltFromTheStation`, `TestVoteOnHeldEquipment`.

# One execution with slow writes refused large actions until a restart

**Found by.** An independent model's test of 1f8f3af.

**Symptom.** On real processes, one breaker closed while writes took 420 ms. After they were fast again, an action on six breakers got a no.

**Cause.** Only a command replaced the time of a command, and the refusal prevented it.

**Fix, in part.** A write counts as the present read time plus the time by which writes exceeded the reads of their time. If the whole gateway was slow, fast reads now clear the refusal.

**A failed attempt.** 08fbbed measured the write again with no GO, [which was unsafe](write-without-go.md).

**Cost.** Equipment whose reads become faster while its writes do not is planned too fast, until its next commands.

**Test.** `TestFastReadsReplaceTheWriteTimeOfASlowGateway`, `TestFastCommandReplacesASlowWriteTime`, `TestSlowCommandsCountAlthoughReadsAreFast`.

**A way back.** Write times now outlast a restart, so that is none. A GO for a smaller action measures again, and moves nothing if it sets the present position. Where no such action exists,
the operator who has repaired the gateway creates `reset_write_times`. `--check` shows which actions the saved times refuse.
A write that waited for a bus which a dead unit held was a further source of such times, and is no longer a sample.
`TestCommandToADeviceInPositionEndsTheRefusal`, `TestOperatorResetsWriteTimesWithoutARestart`, `TestWaitForAHeldBusIsNoWriteTime`.

**What no fix can cover.** If only the writes were slow, as in the symptom, one slow execution and always slow writes look the same until the next one. Letting the time expire would give the second kind a partial switch after every pause, so the refusal stays until one of those two.

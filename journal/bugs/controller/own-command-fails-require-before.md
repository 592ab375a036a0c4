# `require_before` blocked the action's second command

**Found by.** An independent model's test of 5ae720cf, on real processes.

**Symptom.** With no fault, the first of two breakers energized the line, and the second never closed. The shipped example also let both ends close on a dead line.

**Cause.** The check before a repeat included what the first command changes.

**Fix.** Once one command may have been executed, a repeat omits `require_before` and the `ready` points of other switching devices. The example says that only one end closes.

**Test.** `TestIEC104SecondCommandIgnoresWhatTheFirstHasChanged`.

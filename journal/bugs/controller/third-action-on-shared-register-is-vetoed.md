# The third action on a shared command register is vetoed although it fits

**Found by.** An independent model's test of ca74da5, which confirmed an earlier one.

**Symptom.** Three actions for one `execute_at` each set one device of a shared command register, with a 200 ms pulse, and require another device on the same 60 ms gateway. One gets a no, because the plan needs 1.96 s. dbb088a switches all three, with the last command after 1.34 s.

**Cause.** `findSeriesDelay` adds the other actions' whole queue at the gateway to their queue at the register. Their commands, repeated checks and ends of pulses are part of both, so they count twice.

**Fix.** The wait is now at most the backlog of one queue, in which each other action counts with its hold of the register and its requests outside that hold. On real processes all three actions completed, with the last command after 1.16 s. In random plans with shared registers that were filled to their limit, all 581 actions with GO got each command inside the window.

**Attempts and alternatives.** Subtracting those requests from the gateway's own queue was rejected: it would drain too fast after an earlier action's hold has ended.

**Cost.** None known.

**Test.** `TestRequestsInsideTheHoldOfASharedOutputCountOnce`.

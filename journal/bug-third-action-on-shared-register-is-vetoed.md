# The third action on a shared command register is vetoed although it fits

**Found by.** An independent model's test of ca74da5, which confirmed an earlier one.

**Symptom.** Three actions for one `execute_at` each set one device of a shared command register, with a 200 ms pulse, and require another device on the same 60 ms gateway. One gets a no, because the plan needs 1.96 s. dbb088a switches all three, with the last command after 1.34 s.

**Cause.** `findSeriesDelay` adds the other actions' whole queue at the gateway to their queue at the register. Their commands, repeated checks and ends of pulses are part of both, so they count twice.

**Fix to try.** For an operation that uses the same output, add only the gateway's requests that lie outside its hold of that output. Operations that use the gateway alone must still count in full, as `TestWaitForAGatewayAddsToTheWaitForASharedOutput` requires.

**Test.** `TestKnownIssueThirdActionOnASharedRegisterIsVetoed`, which passes while the bug exists.

# A delayed yes approved a check from before an outage

**Found by.** An independent model's test of ea77f21.

**Symptom.** The API link failed for 7 s during the check for a vote, and the earthing switch closed. After the reconnection TCP delivered the yes, and the other member switched alone.

**Cause.** The station counted a yes by its arrival. The controller also ran no recheck while its first vote was in flight.

**Fix.** A yes names the station's uptime at the start of its check. The station saves it, but takes it as an approval only if the controller has not returned since. Rechecks start once the vote's check has passed.

**Cost.** One more request before each vote. An older station ignores the header.

**Test.** `TestYesApprovesOnlyIfItsCheckBeganAfterTheControllersReturn`, `TestRechecksStartWhileTheResponseToTheYesIsDelayed`.

**Alternatives.** A timeout at the client does not recall bytes from the kernel or a proxy.

# A member raised `unconfirmed` after `resolved`

**Found by.** An independent model's test of 74edac2, on real processes.

**Symptom.** A member was dead while its incident was resolved. On its return it emitted `resolved`, and then `unconfirmed` with an error in its log. No node listed that alarm, so nothing closed it for a controller.

**Cause.** The resolution arrived within the 1.5 s for which a restarted member waits for results. The event followed each change of the confirmation, although a resolved record has no such alarm.

**Fix.** After a resolution, that event is emitted only with its alarm. It costs nothing. `failed` and `missed` are still emitted, since they report what a member did.

**Test.** `TestRestartedMemberRaisesNoUnconfirmedAfterTheResolution`.

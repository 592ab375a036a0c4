# Decisions of a stolen centre key went on after its revocation

- **Found by:** a model's review of the limits that the manual of 5ae720cf stated.
- **Symptom:** A decision that the key had opened for later still switched, unless an operator found and cancelled it.
- **Cause:** A revision ended only the decisions with a revoked member, and no station knew which centre had asked.
- **Fix:** The initiator keeps the authenticated centre in memory, and withdraws as it does for a member's key. That equals a cut link and does not depend on the threshold.
- **Cost:** A routine replacement of a centre's key also ends the decisions that it has opened.
- **Tests:** `TestRevokedCentreKeyEndsTheDecisionsThatItHasOpened`.

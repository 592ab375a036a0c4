# An open dialog saved "not switched" over a newer `switched`

- **Found by** an independent model's test of f96d07f, as a lead.
- **Symptom.** A member's `switched` arrived while the dialog still said "No report". The final resolution entered it as not switched.
- **Cause.** That result raises no alarm, so the alarm numbers in the request did not show that the operator had missed it.
- **Fix.** The request lists those members in `unreported`, and the centre refuses it, in the same edit that would save it, if one has switched. The dialog then shows the new reports. A check in the page alone would miss a result that overtakes the request.
- **Cost.** One more confirmation in that case; unmeasured. `gonogo resolve` shows no state beforehand, and does not send the field.
- **Test.** `TestPageResolvesNothingOverANewerResult`.

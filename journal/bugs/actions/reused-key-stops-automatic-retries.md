# A retry's key that is reused at another station stops the automatic retries

> The mechanism of repeats, retries and cancellations in this entry has been replaced: see [actions at a station](../../decisions/station-actions.md).

Found by an independent model's test of 2b976d8, on real processes. It is the cost of [that fix](changed-automatic-retry-of-repeat-outlives-cancel.md).

- **Symptom:** A retry with a key was vetoed. Another retry of the action had a smaller group, the same key at another station, and `--attempts`. After a veto its automatic retry ended as `duplicate`, with no fault or cancellation. With a new key it had GO.
- **Cause:** `retriesLaterSend` compares only the key's digest, so it takes the other request for a repeat.
- **Fix to try:** Exempt the automatic retry if the member holds the caller's retry that it follows, and that has another action text or group.
- **Test:** `TestKnownIssueKeyReusedAtAnotherStationStopsAutomaticRetries` in `internal/centre`.

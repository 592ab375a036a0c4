# A repeat switched after `may_switch: false`

**Found by.** An independent model's test of 5ae720cf.

**Symptom.** The action of an attempt that a relay had refused as `busy` was denied. Its caller repeated the request, and that switched.

**Cause.** The read left the key free, so that an observer stops nobody, and still answered `false`.

**Fix.** It answers `true` and names the refused attempt, until the key has opened another or the action is cancelled. `propose --attempts` does not retry a `refused` attempt.

**Cost.** `get` exits with 13 in place of 3 for such an attempt.

**Tests.** The search no longer excuses refused attempts. The scripts "the members stop a send from before a refusal whose initiator has lost that" and "a cancellation ends the doubt about a refused attempt".

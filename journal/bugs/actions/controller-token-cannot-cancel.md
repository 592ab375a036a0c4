# A controller with the documented token could not cancel

**Found by.** A model's reading of f96d07f.

**Symptom.** The install steps give the controller the scope `control`, and a cancellation with it got 403. No recheck could then stop an unsafe action.

**Cause.** `cancel` needed `operate`. Every test of the controller used a token with all scopes, and the test of the scopes asserted the refusal.

**Fix.** At a station, `control` permits `cancel` too.

**Cost.** A `control` token, which could already veto, can now also withdraw a yes.

**Test.** `TestEachScopePermitsOnlyItsOperations`.

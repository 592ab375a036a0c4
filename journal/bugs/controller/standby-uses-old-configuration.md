# A standby switched by the configuration from before an edit

**Found by.** An independent model's test of f96d07f.

**Symptom.** After an edit and a restart the standby took the lock, and closed a breaker against the new `require`.

**Cause.** The file was loaded before the wait for the lock. So were the token and the certificates.

**Fix.** All three are loaded again once the lock is held. The controller exits if that fails. A recheck also cancels a decision whose action has gained a device since the vote, which a second test found to give a partial switch.

**Cost.** A standby cannot take over while the file is invalid.

**Test.** `TestStandbyTakesOverWithTheCurrentConfiguration`, `TestDeviceAddedAfterTheVoteCancels`.

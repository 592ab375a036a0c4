# A resolution never reached a member whose removal was undone

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** Its interlock stayed, and the centre showed nothing undelivered.
- **Cause:** A member that the fleet file lacked was stored as served.
- **Fix:** It stays undelivered, like a silent one. The API omits it from `undelivered` while it is removed.
- **Cost:** Retention keeps such a decision for as long as the member is gone.
- **Tests:** `TestResolutionReachesAMemberWhoseRemovalIsUndone`.

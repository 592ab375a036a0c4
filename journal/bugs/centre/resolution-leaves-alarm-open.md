# A resolution left alarms open

- **Found by:** an independent model's test of f96d07f.
- **Symptom:** `conflicting_result` stayed open at the other centre, and a member that lost its disk raised the alarm again for good.
- **Cause:** That alarm was only acknowledged locally. A member counted as served for ever.
- **Fix:** A resolution names the conflicts that it covers. A member counts as served only while its latest entry has every resolution.
- **Cost:** A delayed entry causes one more call.
- **Tests:** `TestResolutionClosesAConflictingResultAtTheOtherCentre`, `TestMemberThatHasLostAResolutionGetsItAgain`.

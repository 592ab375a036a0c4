# An observing centre showed a delivered resolution as undelivered for good

- **Found by:** `TestResolutionReachesEveryMemberAndCentre`, once faster calls had changed its timing.
- **Symptom:** A member that had just restarted stayed in `undelivered` at the centre that only observes.
- **Cause:** The member's replay had read the record before the resolution was written, and arrived after it. An entry without the resolution means that a disk may have lost it. An operating centre then sends it again; an observing one did nothing.
- **Fix:** An observing centre asks the member for its entry.
- **Cost:** One question a second for each member in contact that really lacks a resolution.
- **Tests:** `TestObservingCentreRepairsTheEffectOfAnEntryFromBeforeTheResolution`.

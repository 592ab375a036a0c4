# A `release` file freed an alarm that followed it

**Found by.** An independent model's test of dbb088a.

**Symptom.** The file was created while the controller was down. A decision then failed, and the restarted controller freed its interlock.

**Cause.** The request was dated by when the process first saw the file.

**Fix.** The file is dated by its modification time, but no earlier than the last round that found none. The first fix did so only at the start, and an independent model's test of 36c9022 showed the same with a paused controller.

**Cost.** An old file that is moved into place while the controller is down must be created again.

**Test.** `TestReleaseFromBeforeTheStartFreesOnlyEarlierAlarms`, `TestReleaseFromBetweenRoundsFreesOnlyEarlierAlarms`.

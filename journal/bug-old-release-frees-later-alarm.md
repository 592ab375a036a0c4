# A `release` file freed an alarm that followed it

**Found by.** An independent model's test of dbb088a.

**Symptom.** The file was created while the controller was down. A decision then failed, and the restarted controller freed its interlock.

**Cause.** The request was dated by when the process first saw the file.

**Fix.** A file that exists at the start is dated by its modification time.

**Cost.** An old file that is moved into place while the controller is down must be created again.

**Test.** `TestReleaseFromBeforeTheStartFreesOnlyEarlierAlarms`.

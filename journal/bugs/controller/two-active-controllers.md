# Deleting `controller.lock` gave two active controllers

**Found by.** An independent model's test of f96d07f.

**Symptom.** The standby took over beside the active process, and a command was sent twice.

**Cause.** It created and locked a new file.

**Fix.** The directory itself is locked too. A controller whose directory is replaced saves nothing and exits.

**Cost.** None known.

**Test.** `TestDeletedLockFileAdmitsNoSecondController`.

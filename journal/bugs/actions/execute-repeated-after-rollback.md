# A rollback inside the window repeated `execute`

**Found by.** The project's own documents admitted it, and an independent model listed it.

**Symptom.** A member that had switched and reported was restored from a snapshot inside the window, and issued `execute` again.

**Cause.** Its disk was that of a crash before the execution. It asked the members for the time, but not what they knew.

**Fix.** The answer to that request now says whether the member holds the asker's result, and `execute` is then withheld. Only answers inside the window have the flag, because an earlier build drops them.

**Also found.** The station then stayed `unconfirmed`, since it had all other results and never asked for its own. It now asks until one member has answered.

**What remains.** If no result has reached the member that answers first, the run [equals a crash](../../decisions/undetectable-faults.md).

**Cost.** One exchange after a restart with GO and no own result. **Test.** `TestRollbackInsideWindowDoesNotRepeatExecute`.

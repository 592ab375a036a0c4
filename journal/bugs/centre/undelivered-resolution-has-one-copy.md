# A resolution that had reached no member was lost with its centre's disk

**Found by.** A model's reading of the manual, then shown on the virtual clock.

**Symptom.** With every member cut off, `resolve` succeeded. After that centre had lost its disk, the incident was open again and the members kept their interlocks.

**Cause.** A resolution travelled only through the members.

**Fix.** While no member has it, the centre sends it to the other centre that can operate, before `resolve` returns and then every 30 s. That keeps it in memory, and offers it to the members too.
It drops a copy whose sender has another key by then, or may no longer operate. The message is the call that a member gets, which a centre of 0.5.0 rejects.

| Option | Verdict |
|---|---|
| The other centre stores it as its own | Its operator's differing finding would be refused as a second resolution, where it now raises `conflicting_resolution` |
| The other centre saves the copy apart | A new format, which matters only if that centre restarts between the loss and a member's return |
| `resolve` fails until a member has it | The incident of a destroyed group could never be resolved with success |

**Cost.** If no member answers and the other centre is down, `resolve` takes 2.4 s longer.

**Not covered.** A fleet with one centre that can operate, a second one that is down or out of reach, and its restart after the loss. An independent model's test showed that restart on real processes.

**Follow-up.** The same test restored the first centre from a backup, and resolved again. The second copy replaced the first, so no node got the first resolution, and the
contradiction between the two raised no alarm. Copies are now merged, and kept apart for each sender and key.

**Tests.** `TestUndeliveredResolutionOutlastsTheDiskOfOneCentre`, `TestCopyFromARestoredCentreKeepsTheEarlierCopy`, `TestKnownIssueUndeliveredResolutionIsLostWithTheOnlyCentresDisk`,
`TestKnownIssueRestartLosesTheCopyOfAResolution`.

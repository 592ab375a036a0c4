# A refilled centre lacked the note of the initiator's cancellation

**Found by.** An independent model's test of dbb088a, on real processes, with the initiator gone and the centre's disk replaced.

**Cause.** The initiator and the member that had refused each reported the note. If the initiator refused, that was one copy.

**Fix.** The first other member then reports it too.

**Cost.** One more copy of such a note for each centre.

**Test.** `TestTwoMembersReportANote`.

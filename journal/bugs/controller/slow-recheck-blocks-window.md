# The recheck of a slow unit cost other actions their commands

**Found by.** An independent model's test of dbb088a.

**Symptom.** With no fault, an order for ten minutes later required a unit that answers in 0.66 s. One of eight actions on the same 60 ms gateway got a yes and no command.

**Cause.** The plan allowed for one background request at the start of a window, but only as slow as those of the coinciding actions.

**Fix.** It is as slow as the slowest unit of any decision that can still be checked or read back then. A decision whose reads would make an admitted window late gets a no.

**Cost.** Fewer actions coincide while such a decision is open.

**Test.** `TestRecheckOfASlowUnitCountsInEveryEarlierWindow`. The first version forgot a unit once its command was sent, and so missed the read-back of a switch that travels for long: `TestReadBackOfASlowUnitCountsInLaterWindows`.

**Alternatives.** Deferring the recheck would leave its own decision unchecked near `commit_at`.

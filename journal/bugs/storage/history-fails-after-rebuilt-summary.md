# The alarm history could fail after a damaged summary was rebuilt

**Found by.** An independent model's reading of dbb088a. It was not shown on real processes.

**Cause.** The index of the history keeps each alarm's number, and a rebuilt summary can have fewer alarms. The API then indexed past their end.

**Fix.** The scan skips such an entry, as it does one of a deleted decision. It costs nothing.

**Test.** `TestHistorySkipsAnAlarmThatARebuiltSummaryLacks`.

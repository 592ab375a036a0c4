# A group switched early or late, with no alarm, although its clocks contradicted each other

**Found by.** An independent model's audit of 5ae720cf, in the scripts of `testdata/clocks/limits`.

**Symptom.** After a jump of one member's or one tower's clocks, a group with field relays followed it and switched 5 s early. After a pause of most towers whose
wall clocks stayed behind, a group with wired relays switched 5 s late. Neither raised an alarm.

**Cause.** The jump and the pause give every node the same events, so [no rule is on time in both](../../decisions/undetectable-faults.md#clocks). From that it was concluded that no alarm is true in both.
But `time_unverified` says only that the time cannot be shown, which is true in both, and the nodes can see that one of the two has happened.

**Fix.** An execution is not verified while the two kinds of clock disagree by more than twice `max_clock_error` (`Timers.isContradicted`). That is so if the timers have
followed a member to a time that a quorum of wall clocks denies, or if a relay has reported a pause that the timers ignored because no wall clock confirmed it.

**Cost.** The timely twin of each run raises the alarm too: two of the scripts. A jump of one tower's clocks thus raises it for every decision that is running at a wired relay.
No other test of clocks or pauses changed. An independent model's comparison of 296 simulated pauses and steps, with and without the rule, found one more case:
a tower with a field relay is paused, and its wall clocks are still behind at the execution. Its members then follow another tower's, and raise the alarm although they are on time.

**Not fixed.** The switch itself is still mistimed. A pause that no running node sees, and a late member that loses its disk before any exchange, leave no evidence at any node.

**Test.** `TestClockScripts/limits`. Its three mistimed runs had no alarm before.

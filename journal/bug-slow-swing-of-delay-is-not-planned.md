# Plans do not cover a delay that swings slowly

**Found by.** The simulated matrix for [smooth jitter](bug-smooth-jitter-passes-for-a-queue.md). 74edac2 has it too.

**Symptom.** A busy tower's delay swings between 0 and 25 to 200 ms every 16 s, with no loss. Of 40 decisions with the shortest deadline, 9 to 16 end NO-GO. With 50 ms every 4.2 s, 4 did.

**Cause.** From reading: a busy link has no undisturbed samples, so its estimate covers only its last eight round trips. A plan from a trough lacks the next peak. Most of these NO-GO remain if the shape of the delay never lowers the capacity,
but from about 200 ms a crossing the swing also passes for a queue.

**Fix to try.** Keep a link's peak for a minute once its delay has risen a second time. Keeping it after the first rise cost 10 points of GO rate after a fault had ended ([jitter that keeps order](bug-no-go-without-loss-from-wrong-estimates.md)).

**Test.** `TestKnownIssueSlowSwingOfDelayIsNotPlanned`.

# A restarted relay's first advert had no anomalies

**Found by.** A new test of a relay that returns while its deputy surveys the cell, on the virtual clock. 74edac2 has the bug too.

**Symptom.** With 100 ms between towers, the members' shortest deadline fell from 10.2 s to 4.8 s for about 0.6 s after their relay restarted. A decision that opened then ended NO-GO without loss.

**Cause.** The relay listed anomalies only if its conditions were already measured, so the update that completed the first measurement published none. That advert replaced the members' last one,
and the next announcement had to wait for two probe intervals.

**Fix.** That update takes the measured classes as its conditions first, and then lists the anomalies. No cost is known.

**Test.** `TestFirstAdvertOfARestartedRelayHasItsAnomalies`.

# Reports fell behind on a link with capacity to spare

**Found by.** An independent model's test of the fixes after 5ae720cf, on real processes.

**Symptom.** Nine stations on 10 Mbit/s admitted 104 test decisions a second, with no fault. The three with a `gonogo-controller` fell behind by about 0.7 s each second. Their state
point was invalid from 30 s on, and lists were incomplete from 90 s on.

**Cause.** A station sends at twice the rate of its new entries, by an estimate of their size that omits all texts but the action. Those stations' entries took about 110 bytes.

**Fix.** The rate is scaled by the estimated size of what the last full report has held, so the error of the estimate cancels out. The link's budget still limits it.

**Cost.** Those stations send about 19 reports a second in place of 8.5, and reported no backlog in a run of 35 s.

**Test.** `TestReportsKeepUpWithEntriesThatHaveLongTexts`.

# A relay's reference, widened by its pause, confirmed a wrong clock

**Found by.** A seeded test of 5ae720cf, which listed it as a known issue. It is what the [first fix](relay-pause-hides-wrong-clock.md) left.

**Symptom.** A decision that opened about 0.2 s after a wired relay's pause of 5 s let a member whose clock was 1.5 s fast execute 1.5 s early, with no alarm.
I found a twin: a clock that had been wrong, and known to be, since before the pause.

**Cause.** A clock counted as confirmed if no sample disproved it, however wide the samples were.

**Fix.** While every reference in use is one that its sender has widened for a pause, a clock must also agree with the last narrow one (`Estimator.IsHiddenByPause`).
Otherwise it is disputed, which delays claims and ends no decision. The first fix rejected the narrow interval as a *replacement*, since it is wrong if the member shared the pause.
As a second condition it can only withhold.

| Rejected | Why |
|---|---|
| A latch after the member's own step, until a narrow sample | It misses a clock that was wrong before, unless that sets it too, and a slow link might never release it |
| No claim while any reference is wide | It delays members whose clocks are right |

**Cost.** A member that shared the pause, and whose clock has been corrected, waits for the next narrow sample, for at most 15 s. With right clocks, all ten decisions of the test execute.

**Not covered.** A station whose very first sample arrives in those round trips has no narrow one.

**Test.** `TestWrongClockDoesNotExecuteJustAfterAWiredRelayPause`, of whose 20 runs with a wrong clock 5 executed before.

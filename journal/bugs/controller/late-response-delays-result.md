# A late response delayed a result in a dense stream

**Found by.** [An earlier test](dense-stream-is-admitted-then-cancelled.md#the-alarms-after-late-responses).

**Symptom.** False `unconfirmed`, and false alarms that a pulse had not ended.

**Cause.** A preempted request marks its unit as silent, and the next one waits for a gap between windows.

**Fix.** One preempted read-back is repeated as soon as the windows can afford its timeout. The end of a pulse yields 0.2 s later. Simulated, with 30 seeds of 50 orders 0.6 s apart, a 60 ms gateway, 2 s of travel and 4% of the responses 170 ms late: 15 of 1,491 decisions were `unconfirmed` before, 8 of 1,495 with the first change, and 3 of 1,499 with both. The 41 alarms on pulses became none.

**Attempts and alternatives.** The same repeat for the end of a pulse gained nothing. **Still open:** a unit that is preempted twice in a row counts as dead, and more attempts would risk other decisions' commands.

**Cost.** A unit that dies during its pulse holds a parallel server's connection 0.2 s longer.

**Test.** `TestOneLateResponseInADenseStreamDelaysNoResult`, and for the rest `TestKnownIssueLateResponsesInARowInADenseStreamRaiseUnconfirmed`.

# After an outage of over 10 s, the end of a pulse waited 30 s

**Found by.** A model's reading of ea77f21.

**Symptom.** With other executions less than 5 s apart, a coil stayed set for 30 s after its device was back.

**Cause.** Each window blocked a fixed 2.5 s on either side, whatever had failed.

**Fix.** A window ends with its last command and pulse. After 2.5 s of waiting, a gap of `request_timeout` is enough. A refused connection holds no bus, and defers nothing.

**Cost.** A gateway whose timeout exceeds `request_timeout` can hold its bus into the next window. Windows with no gap still defer the end for 30 s.

**Test.** `TestPulseEndAfterALongOutageUsesAGapBetweenWindows`.

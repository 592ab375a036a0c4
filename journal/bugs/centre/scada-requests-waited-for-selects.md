# A SCADA execute waited behind other selects, and switched after its master had gone

**Found by.** Independent models' tests of 5ae720cf, on real processes.

**Symptom.** After four selects for a dead group, an execute for a healthy one opened its decision once the master had given up and closed the connection. With no fault and a round trip of 200 ms,
78 of 200 simultaneous orders on one connection were refused, and the first execute was answered after 50 s.

**Cause.** A select asked the members on the library's only dispatcher. That goroutine also notices the end of the connection, and an execute's 10 s started when it got there.

**Fix.** The dispatcher only notes the arrival and queues the request by its address. Each address keeps its order, and the 10 s count from the arrival. Interrogations have a queue too, since they wait for the master's window.

**Cost.** Responses for different addresses can overtake each other. A connection can have 8,192 requests in progress, where it had 1,024 executes.

**Tests.** `TestExecuteThatHasWaitedPastItsTimeOpensNothing`, `TestSlowSelectDelaysNoOtherAddress`.

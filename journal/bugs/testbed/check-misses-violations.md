# `check` missed several broken promises

**Found by.** An independent model's test of f96d07f.

**Symptom.** It passed `no_go` after a crash with earliest execution, GO after a yes that was refused as `conflict`, and a loss-free NO-GO that a cancellation followed. It had no rule for a second switch or a false alarm, and any configured loss excused promise 2.

**Cause.** With no GO, the earliest close was the creation time. Only two error codes counted as refusals. A cancellation's time was ignored. The history did not say where datagrams were lost.

**Fix.** No member closes within one settle period. Every error that promises no effect is a refusal. Only a cancellation before the first NO-GO excuses it. `action_repeated` and `false_alarm` are new rules. The history lists the paths of lost datagrams. The tables of violations and of execution rules run with both kinds of execution.

**Attempts and alternatives.** Attributing each datagram to its decisions was rejected: the proxy cannot read it, and the report may not rest on the stations' claims.

**Cost.** A lost datagram of another decision on the same path still excuses a NO-GO.

**Test.** `TestViolationsAreCaught`, `TestExecutionRules`, `TestLossThatTheDecisionMayHaveMetExcusesNoGo`.

# A controller voted yes and sent no command

**Found by.** An independent model's test of f96d07f.

**Symptom.** With no fault: ten actions behind a 60 ms gateway, eight devices on 100 ms servers, 20 decisions with 30 ms syncs, dead devices of another bay, a server that closes after each response, or exception 06.

**Cause.** Everything shared the 2 s window in order of arrival: one request for each point, devices one after another, two syncs for each event, and endless read-back. The vote did not ask whether the work would fit. A command was never repeated.

**Fix.** Consecutive points are one request, and devices are read concurrently. A connection serves by urgency, and a read of a silent unit is aborted for an urgent request. State edits are in memory, and concurrent saves share a write. A command gets a new connection unless the server has been seen to keep one, and is repeated only when provably not executed. Each vote reserves measured time on its connections.

**Attempts and alternatives.** Ten actions on one 60 ms gateway need 38 requests before the last command, or 2.3 s, so they cannot all fit. Reading before `execute_at` would fit them, and was rejected: an earthing switch that closes in the last second would be missed. Postponing the ends of the pulses would triple their length, and still leave no margin.

**Cost.** Of those ten, six switch and four get a no, measured on real processes. Before, all ten switched at one member only. The other five loads switch in full.

**Test.** `TestVoteIsNoOnceTheGatewayHasNoTimeLeftInTheWindow`, `TestScheduleCountsOnlyOperationsThatCanCoincide`, `TestSilentDevicesDoNotDelayAnotherBay`, `TestOneWriteSavesAllEarlierEdits`, `TestServerThatClosesEachConnectionGetsTheWholePulse`, `TestCommandIsRepeatedOnlyIfProvablyNotExecuted`.

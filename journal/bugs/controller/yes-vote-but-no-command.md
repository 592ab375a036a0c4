# A controller voted yes and sent no command

**Found by.** An independent model's test of f96d07f.

**Symptom.** With no fault: ten actions behind a 60 ms gateway, eight devices on 100 ms servers, 20 decisions with 30 ms syncs, dead devices of another bay, a server that closes after each response, or exception 06.

**Cause.** Everything shared the 2 s window in order of arrival: one request for each point, devices one after another, two syncs for each event, and endless read-back. The vote did not ask whether the work would fit. A command was never repeated.

**Fix.** Consecutive points are one request, and devices are read concurrently. A connection serves by urgency, and a read of a silent unit is aborted for an urgent request. State edits are in memory, and concurrent saves share a write. A command gets a new connection unless the server has been seen to keep one, and is repeated only when provably not executed. Each vote reserves measured time on its connections.

**Attempts and alternatives.** Ten actions on one 60 ms gateway need 38 requests before the last command, or 2.3 s, so they cannot all fit. Reading before `execute_at` would fit them, and was rejected: an earthing switch that closes in the last second would be missed. Postponing the ends of the pulses would triple their length, and still leave no margin.

**Why ten cannot fit.** A bay needs two reads, since its breaker and its earthing switch are different units, then a command and the end of its pulse. The bus serves one request in 60 ms.
The window is 1.8 s, since a tenth of the 2 s is kept for a slewed clock. Two builds with no capacity check were run three times each, on real processes:

| Order | Requests before the tenth command | Bays switched | Pulses of 200 ms lasted |
|---|---|---|---|
| Pulses end on time | 20 reads, 9 commands, 8 or 9 ends: at least 2.22 s | 7, 7, 7 | 0.3 s |
| All ends after the last command | 20 reads, 9 commands: 1.74 s, with no time for `state.json`, the API or a request in progress | 9, 9, 9 | Up to 1.7 s, and 3.2 s in one run |

In the second order the ninth command arrived at 1.75 s. Only fewer reads after `execute` would fit ten, and each read that is dropped or made earlier is a position that the check no longer covers.
The seventh bay of the first order arrives at 1.72 to 1.78 s, which leaves no margin, so six are admitted.
Merging reads gains nothing here: each of the 20 devices is a unit of its own, and is read by one request already. Nor do two actions read the same device, since its interlock excludes that.

**Cost.** Of those ten, six switch and four get a no, measured on real processes. Before, all ten switched at one member only. The other five loads switch in full.

**Test.** `TestVoteIsNoOnceTheGatewayHasNoTimeLeftInTheWindow`, `TestScheduleCountsOnlyOperationsThatCanCoincide`, `TestSilentDevicesDoNotDelayAnotherBay`, `TestOneWriteSavesAllEarlierEdits`, `TestServerThatClosesEachConnectionGetsTheWholePulse`, `TestCommandIsRepeatedOnlyIfProvablyNotExecuted`.

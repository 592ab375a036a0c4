# A failed request skipped a check while the approval stood

**Found by.** An independent model's test of ea77f21.

**Symptom.** The station's certificate was renewed before `ca_file`. Heartbeats went on over old connections, and 7 of 12 unsafe actions switched at the other member.

**Cause.** A request that needed a new connection failed. That skipped the decision's check, or lost its cancellation.

**Fix.** These requests are repeated every 20 ms for the heartbeat timeout. They use the heartbeats' pool of connections, so they get through while those do.

**Cost.** More connection attempts while the station is down.

**Test.** `TestUnsafeActionIsCancelledAlthoughMostRequestsFail`.

**Alternatives.** Exiting at the first certificate error would miss the `execute` of decisions that have GO.

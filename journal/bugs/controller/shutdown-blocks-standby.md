# A graceful stop kept the standby out, and another bay did not switch

**Found by.** An independent model's test of 2f67561.

**Symptom.** On real processes, SIGTERM came while a sound motorised switch travelled. Another bay was due 2 s later, and switched at the other member only.

**Cause.** The stop [waited for the switch](shutdown-leaves-command-set.md) with the lock held, but had closed the event stream.

**Fix.** The signal takes effect only once no operation has a command to send or an output to reset. Until then the controller executes as before, but [lets no further decision commit](stopping-controller-votes-yes.md). An operation holds it for at most 7 s beyond `operate_timeout`, and all together for 40 s.

**Cost.** A controller that was told to stop can still execute until it exits. After a fatal error, or after those 40 s, the wait for a command with no pulse still runs with no stream.

**Test.** `TestStoppingControllerExecutesOtherDecisionsUntilItExits`.

**Alternatives.** Releasing the lock early would let two processes write to the equipment and to `state.json`.
